//go:build linux

package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlaybooksRefuseWithoutAChange(t *testing.T) {
	toolsDirectory := buildStubTools(t)
	installed := createInstalledSnapshot(t, toolsDirectory)
	const (
		createOtherCluster = "baton init --topology topology.yaml --directory other"
		renameNode         = "sed -i s,ams/2,ams/3, topology.yaml"
		listState          = "for host in $HOSTS; do ssh $host 'cat /etc/baton/*; systemctl show; baton version' || true; done"
	)
	runWithEachAnsible(t, func(t *testing.T, ansible string) {
		for name, test := range map[string]struct{ setup, arguments, expected string }{
			"unknown node":             {"", "upgrade.yaml -e baton_skip=ams/1,sto/2", "baton_skip has 'sto/2'"},
			"space in a list":          {"", "upgrade.yaml -e 'baton_skip=ams/1 sto/1'", "no space in a value"},
			"every site skipped":       {"", "check.yaml -e baton_skip=ams,mil,sto", "leaves no node"},
			"misspelled name":          {"", "upgrade.yaml -e baton_skp=sto", "unknown variables baton_skp"},
			"misspelled prefix":        {"", "upgrade.yaml -e skip=sto", "unknown variables skip"},
			"skip in an inventory":     {`printf '[baton]\n[baton:vars]\nbaton_skip=sto\n' >inventory`, "upgrade.yaml -i inventory", "baton_directory with -e"},
			"misspelled in inventory":  {`printf '[baton]\n[baton:vars]\nbaton_skp=sto\n' >inventory`, "upgrade.yaml -i inventory", "unknown variables baton_skp"},
			"skipped inventory host":   {`printf '[baton]\n127.0.0.13\n' >inventory`, "restart.yaml -i inventory -e baton_skip=sto", "Use no inventory"},
			"earlier release":          {`cp "$TOOLS/0.5/baton" hosts/127.0.0.13/usr/local/bin/`, `upgrade.yaml -e baton_package="$TOOLS/0.4.deb"`, "is an earlier release"},
			"limit without localhost":  {"", "install.yaml --limit 127.0.0.11", "use baton_skip"},
			"check mode":               {"", "check.yaml --check", "use baton_skip"},
			"shared host":              {"sed -i s/127.0.0.14/127.0.0.11/ topology.yaml", "restart.yaml", "the same host"},
			"missing directory":        {"", "distribute.yaml -e baton_directory=other", "has no initial-map.yaml"},
			"other cluster":            {createOtherCluster, "distribute.yaml -e baton_directory=other", "has another cluster-id"},
			"other cluster without ID": {createOtherCluster, "install.yaml -e baton_directory=other -e baton_skip=mil,sto,ams/2", "has another CA"},
			"other initial map":        {"sed -i '/^min_release/d' cluster/initial-map.yaml", "install.yaml", "has another initial-map.yaml"},
			"reused machine":           {renameNode, "install.yaml", "has the files of node ams/2, expected ams/3"},
			"restart of another node":  {renameNode, "restart.yaml", "has the files of node ams/2, expected ams/3"},
			"host without a node":      {"ssh 127.0.0.13 'systemctl power-off; rm -r /etc/baton'", "upgrade.yaml", "This host has no node"},
			"running without files":    {"ssh 127.0.0.13 'until grep -q 0D00007F:1D13 /proc/net/tcp; do sleep 0.01; done; rm -r /etc/baton'", "install.yaml", "/etc/baton has no node.crt"},
			"invalid configuration":    {"echo 'client: {key_file: missing.key}' >>cluster/baton.yaml", "distribute.yaml", "missing.key"},
			"node that is not ready":   {"echo 'cannot reach a quorum' >shared/not-ready-reason", "restart.yaml -e baton_ready_timeout=0", "is not ready"},
			"check of full disks":      {"echo 'no write quorum' >shared/not-ready-reason", "check.yaml -e baton_ready_timeout=0", "is not ready"},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				f := startStubFleet(t, toolsDirectory, ansible, installed)
				f.run(test.setup)
				expectedState := f.run(listState)
				run := f.runPlaybook(test.arguments)
				require.Error(t, run.err, "%s", run.output)
				require.Contains(t, run.output, test.expected)
				require.Equal(t, expectedState, f.run(listState))
			})
		}
		t.Run("full disks do not stop a restart, and a skipped site is left out", func(t *testing.T) {
			t.Parallel()
			f := startStubFleet(t, toolsDirectory, ansible, installed)
			f.run("echo 'no write quorum' >shared/not-ready-reason")
			require.Equal(t, stubHosts[1:3], listHosts("stop", f.requireSuccess("restart.yaml -e baton_skip=ams").tasks...))
		})
		t.Run("a stopped node does not start on another data directory", func(t *testing.T) {
			t.Parallel()
			f := startStubFleet(t, toolsDirectory, ansible, installed)
			f.runOnHost(stubHosts[0], "systemctl power-off; sed -i s,/var/lib/baton,/var/lib/baton/other, /etc/baton/baton.yaml")
			run := f.runPlaybook("upgrade.yaml")
			require.Contains(t, run.output, "no node has used data_directory=/var/lib/baton/other")
			require.Empty(t, listHosts("stop", run.tasks...))
		})
		// Each script runs after mil/1 has passed the check before the first site, which still waits for sto/1.
		for name, test := range map[string]struct{ script, expected string }{
			"a node stops during the check": {"ssh 127.0.0.12 'systemctl power-off'", "is not ready"},
			"a later run starts":            {"! " + ansible + ` "$TOOLS"/deploy/ansible/restart.yaml -e baton_ready_timeout=0`, "another run"},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				f := startStubFleet(t, toolsDirectory, ansible, installed)
				f.runOnHost(stubHosts[2], "systemctl power-off")
				f.start("PYTHONUNBUFFERED=1 " + ansible + ` "$TOOLS"/deploy/ansible/upgrade.yaml >upgrade.log 2>&1 || touch failed; touch finished`)
				f.waitUntil(`sed -n '/Check every node before/,$p' upgrade.log | grep -F 'ok: [127.0.0.12]'`)
				f.run(test.script + " || exit 1; ssh 127.0.0.13 'systemctl start'")
				f.waitUntil("test -e finished")
				require.NotContains(t, f.run("cat shared/events"), "stop")
				require.Contains(t, f.run("cat upgrade.log; test -e failed"), test.expected)
			})
		}
		t.Run("a reused machine is installed once its files are deleted", func(t *testing.T) {
			t.Parallel()
			f := startStubFleet(t, toolsDirectory, ansible, installed)
			f.run(renameNode + "; ssh 127.0.0.14 'systemctl power-off; rm -r /etc/baton'")
			f.requireSuccess("install.yaml")
			require.Subset(t, listHosts("ready", f.requireSuccess("check.yaml").tasks...), stubHosts)
		})
	})
	t.Run("a failed disk does not prevent a rotation", func(t *testing.T) {
		f := startStubFleet(t, toolsDirectory, os.Getenv(oldestAnsibleVariable), installed)
		// The disk of mil/1 fails. The new configuration of sto/1 names a disk that has failed.
		f.waitUntil("grep -q 0C00007F:1D13 /proc/net/tcp") // mil/1 has started.
		f.run(`for path in hosts/127.0.0.12/var/lib/baton hosts/127.0.0.13/mnt; do mount -t tmpfs -o ro disk $path; done
			mkdir -p cluster/overrides; echo 'data_directory: /mnt' >cluster/overrides/sto.yaml; cp hosts/127.0.0.13/etc/baton/node.crt earlier.crt`)
		run := f.runPlaybook("distribute.yaml")
		require.Error(t, run.err, "%s", run.output)
		require.Contains(t, run.output, "/mnt is not a writable directory")
		f.run("cmp cluster/nodes/mil/1/node.crt hosts/127.0.0.12/run/loaded.crt; cmp earlier.crt hosts/127.0.0.13/etc/baton/node.crt")
	})
	t.Run("install-files refuses another cluster", func(t *testing.T) {
		f := startStubFleet(t, toolsDirectory, "", installed)
		expectedState := f.run(listState)
		f.run(createOtherCluster + `; cp -r other/nodes/ams/1 "$TOOLS/deploy/install-files" shared/`)
		require.Contains(t, f.runOnHost(stubHosts[0], "! /shared/install-files /shared/1"), "belongs to another cluster")
		require.Contains(t, f.runOnHost(stubHosts[2], "! /shared/install-files /shared/1"), "has another cluster-id")
		require.Equal(t, expectedState, f.run(listState))
	})
}
