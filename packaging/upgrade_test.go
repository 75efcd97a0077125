//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// getRunningRelease returns the release of the node's process, such as 0.4.
func (f fleet) getRunningRelease(hostIndex int) string {
	return f.runRemotely(hostIndex, `/proc/$(systemctl show --value --property MainPID baton)/exe version | cut -d ' ' -f 3 | tr -d '\n'`)
}

func (f fleet) getMinRelease() int {
	var status struct {
		MinRelease int `json:"min_release"`
	}
	require.NoError(f.t, json.Unmarshal([]byte(f.run(connectClient+"baton status --json 2>status.log")), &status))
	return status.MinRelease
}

func TestUpgradeFromRelease4RollsBackAndStopsAtADeadHost(t *testing.T) {
	t.Parallel()
	runWithEachAnsible(t, func(t *testing.T, ansible string) {
		f := startFleet(t, ansible, "")
		f.run(`cp "$RELEASE.deb" baton.deb; mkdir previous cluster; cp -r CHANGELOG.md deploy docs previous/; cp "$` + previousVariable + `" previous/baton
			echo 'load_balancers: {proxy_protocol: [127.0.0.1]}' >cluster/baton.yaml`)
		previous := release{directory: filepath.Join(f.directory, "previous"), version: "0.4", architecture: runtime.GOARCH, committedAt: time.Unix(1, 0)}
		require.NoError(t, previous.writeDebianPackage(previous.directory+".deb"))
		f.run(`PATH=$PWD/previous:$PATH ` + ansible + ` -e baton_package=previous.deb deploy/ansible/install.yaml deploy/ansible/check.yaml; cp cluster/ca.crt clients.crt`)
		f.environment = []string{"BATON_TOKEN=" + f.run(`baton token --stream '*' --action admin | tr -d '\n'`)}

		// One node has no package, and is upgraded by hand, first to another build of the release.
		f.runRemotely(1, `cp /usr/bin/baton /usr/local/bin/; cp /lib/systemd/system/baton.service /etc/systemd/system/; systemctl reenable baton`)
		for range 2 {
			f.runManualCommands("Restart or upgrade", 1)
			f.runRemotely(1, "echo | cat /usr/local/bin/baton - >other; install other /usr/local/bin/baton")
		}
		f.runPlaybook("upgrade.yaml -e baton_skip=sto")
		for _, hostIndex := range []int{0, 1} {
			require.Equal(t, "0.5", f.getRunningRelease(hostIndex))
			f.runManualCommands("Roll back", hostIndex)
			f.waitUntilReady(hostIndex)
			require.Equal(t, "0.4", f.getRunningRelease(hostIndex))
		}
		require.Equal(t, 4, f.getMinRelease())

		f.runPlaybook("upgrade.yaml")
		f.waitUntil(connectClient + "baton status --server https://10.0.0.1:7443 | grep 'minimum release  *5'")
		f.runRemotely(0, "install /var/backups/baton/baton /usr/local/bin/; systemctl restart baton") // A rollback after the raise.
		f.runPlaybook("upgrade.yaml")
		require.Equal(t, "0.5", f.getRunningRelease(0))

		// The last node of the first site never stops, so its host loses power during the restart.
		const readStartTime = "systemctl show --value --property ExecMainStartTimestampMonotonic baton"
		startedAt := f.runRemotely(1, readStartTime) + f.runRemotely(2, readStartTime)
		f.runRemotely(3, `mkdir /etc/systemd/system/baton.service.d
			printf '[Service]\nTimeoutStopSec=infinity\nExecStop=/bin/sleep infinity\n' >/etc/systemd/system/baton.service.d/hang.conf`)
		f.start(ansible + " deploy/ansible/restart.yaml >restart.log 2>&1 || echo 'the playbook failed' >>restart.log; touch finished")
		f.waitUntil("ssh -F ssh_config 10.0.0.4 systemctl is-active baton | grep deactivating")
		f.removeCgroup(fmt.Sprint(f.cgroup, "/4"))
		f.waitUntil("test -e finished")
		require.Contains(t, f.run("cat restart.log"), "the playbook failed")
		require.Equal(t, startedAt, f.runRemotely(1, readStartTime)+f.runRemotely(2, readStartTime), "no further site restarts")
	})
}
