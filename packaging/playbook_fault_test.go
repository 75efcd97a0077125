//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// playbookScenario says what a playbook starts from and must achieve.
type playbookScenario struct {
	playbook    string
	startsEmpty bool
	// checkResult gets the run with the fault, which may be empty, and the complete one.
	checkResult func(f stubFleet, first, second playbookRun)
}

var playbookScenarios = []playbookScenario{
	{playbook: "check.yaml", checkResult: func(f stubFleet, _, second playbookRun) {
		require.Subset(f.t, listHosts("ready", second.tasks...), stubHosts)
	}},
	{playbook: "install.yaml", startsEmpty: true, checkResult: func(f stubFleet, first, second playbookRun) {
		require.ElementsMatch(f.t, stubHosts, listHosts("bootstrap", slices.Concat(first.tasks, second.tasks)...), "each node bootstraps once")
		require.Empty(f.t, f.run("find cluster hosts/*/etc/baton -name bootstrap"))
	}},
	{playbook: "distribute.yaml", checkResult: func(f stubFleet, _, _ playbookRun) {
		for index, host := range stubHosts {
			f.run(fmt.Sprintf("diff -r -x '.*' cluster/nodes/%s hosts/%s/etc/baton; cmp hosts/%[2]s/etc/baton/node.crt hosts/%[2]s/run/loaded.crt", nodeNames[index], host))
		}
	}},
	{playbook: "restart.yaml", checkResult: func(f stubFleet, _, second playbookRun) {
		require.ElementsMatch(f.t, stubHosts, listHosts("stop", second.tasks...))
	}},
	{playbook: "upgrade.yaml", checkResult: func(f stubFleet, first, second playbookRun) {
		for _, host := range listHosts("stop", first.tasks...) {
			require.NotContains(f.t, listHosts("stop", second.tasks...), host, "the second run skips an upgraded node")
		}
		f.runOnEveryHost(`test /proc/$(systemctl show)/exe -ef /usr/bin/baton; baton version | grep -F 0.5; /var/backups/baton/baton version | grep -F 0.4
			test -s /var/backups/baton/baton.service; test ! -e /etc/systemd/system/baton.service`)
	}},
}

// checkRestarts requires that a task stops only one site, and that all other nodes were ready in the task before.
func checkRestarts(t *testing.T, run playbookRun) {
	for index, current := range run.tasks {
		for _, stopped := range listHosts("stop", current) {
			for _, host := range stubHosts {
				if getStubSite(host) != getStubSite(stopped) {
					require.Contains(t, listHosts("ready", run.tasks[index-1]), host, "before the stop of %s\n%s", stopped, run.output)
					require.NotContains(t, listHosts("stop", current), host, "with the stop of %s\n%s", stopped, run.output)
				}
			}
		}
	}
}

// finishJob runs the playbook without a fault.
func (s playbookScenario) finishJob(f stubFleet, first playbookRun) playbookRun {
	second := f.requireSuccess(s.playbook)
	checkRestarts(f.t, second)
	s.checkResult(f, first, second)
	f.runOnEveryHost(`systemctl check-start; test "$(systemctl show)" != 0; test ! -e /var/cache/baton-files`)
	return second
}

// checkFault powers off host before the task taskIndex or, if host is empty, interrupts the playbook there.
func (s playbookScenario) checkFault(f stubFleet, taskIndex int, host string) {
	first := f.runPlaybook(s.playbook, fmt.Sprint("FAULT_TASK_INDEX=", taskIndex), "FAULT_HOST="+host)
	require.Greater(f.t, len(first.tasks), taskIndex, "%s", first.output)
	checkRestarts(f.t, first)
	require.Empty(f.t, listHosts("stop", first.tasks[taskIndex+1:]...), "nodes that were stopped after the task with the fault\n%s", first.output)
	if host == "" {
		require.Error(f.t, first.err, "%s", first.output)
		require.Len(f.t, first.tasks, taskIndex+1, "%s", first.output)
	} else {
		// Only the last task of install.yaml contacts no host.
		if !s.startsEmpty || len(listHosts("refused", first.tasks...)) > 0 {
			require.Error(f.t, first.err, "%s", first.output)
		}
		f.run(fmt.Sprintf("rm shared/down-%s; ssh %[1]s 'systemctl boot'", host))
	}
	if s.startsEmpty {
		f.runOnEveryHost("test ! -L /etc/systemd/system/multi-user.target.wants/baton.service || systemctl check-start")
	} else {
		f.runOnEveryHost("systemctl check-start")
	}
	s.finishJob(f, first)
}

// It is not parallel with the tests of real nodes, since it uses every CPU.
func TestPlaybooksSurviveAnInterruptionOrALostHostAtEveryTask(t *testing.T) {
	toolsDirectory := buildStubTools(t)
	installed := createInstalledSnapshot(t, toolsDirectory)
	runWithEachAnsible(t, func(t *testing.T, ansible string) {
		for _, scenario := range playbookScenarios {
			startFleet := func(t *testing.T) stubFleet {
				t.Parallel()
				if scenario.startsEmpty {
					return startStubFleet(t, toolsDirectory, ansible, "")
				}
				return startStubFleet(t, toolsDirectory, ansible, installed)
			}
			t.Run(scenario.playbook, func(t *testing.T) {
				tasks := scenario.finishJob(startFleet(t), playbookRun{}).tasks
				require.True(t, tasks[len(tasks)-1].isRemote)
				for index, task := range tasks {
					t.Run(fmt.Sprint("interrupt_before_task_", index), func(t *testing.T) { scenario.checkFault(startFleet(t), index, "") })
					if !task.isRemote { // A loss here equals one before the first remote task.
						continue
					}
					for _, host := range stubHosts {
						t.Run(fmt.Sprintf("lose_%s_before_task_%d", host, index), func(t *testing.T) { scenario.checkFault(startFleet(t), index, host) })
					}
				}
			})
		}
	})
}

// A shell that is killed before each of its commands stands for a host that fails within a task.
func TestHostScriptsSurviveAKillAtEveryCommand(t *testing.T) {
	toolsDirectory := buildStubTools(t)
	installed := createInstalledSnapshot(t, toolsDirectory)
	for name, test := range map[string]struct{ host, setup, script, check string }{
		"plain files":         {host: stubHosts[0], script: "/tmp/deploy/install-files /tmp/files", check: "diff -r -x '.*' /tmp/files /etc/baton"},
		"linked files":        {host: stubHosts[2], script: "/tmp/deploy/install-files /tmp/files", check: "diff -r -x '.*' /tmp/files /etc/baton"},
		"manual installation": {stubHosts[1], checkPackage, installPackage, checkBackup + "; grep -F =/usr/local/bin/baton /var/backups/baton/baton.service"},
		"package":             {stubHosts[2], checkPackage, installPackage, checkBackup},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for commandCount, isKilled := 1, true; isKilled; commandCount++ {
				isKilled = false
				t.Run(fmt.Sprint("command_", commandCount), func(t *testing.T) {
					f := startStubFleet(t, toolsDirectory, os.Getenv(oldestAnsibleVariable), installed)
					f.run(fmt.Sprintf(`baton init --topology topology.yaml --directory cluster; root=hosts/%s
						cp -r cluster/nodes/%s $root/tmp/files; cp -r "$TOOLS/deploy" $root/tmp/; cp baton.deb $root/var/cache/`, test.host, nodeNames[slices.Index(stubHosts, test.host)]))
					// Only the commands that may change a file count.
					f.runOnHost(test.host, fmt.Sprintf(`%s
						cat >/tmp/kill.sh <<'KILL'
count=0; set -T; trap 'case $BASH_COMMAND in chgrp*|chmod*|cp*|dpkg*|find*|install*|ln*|mkdir*|mv*|rm*|sync*|systemctl*) ((++count < %d)) || { touch /tmp/killed; kill -KILL $$; }; esac' DEBUG
KILL
						BASH_ENV=/tmp/kill.sh bash %s || test -e /tmp/killed
						systemctl check-start`, test.setup, commandCount, test.script))
					isKilled = f.runOnHost(test.host, "test ! -e /tmp/killed || echo killed") != ""
					require.True(t, isKilled || commandCount > 5, "the script ran only %d commands", commandCount-1)
					f.runOnHost(test.host, fmt.Sprintf("sh %s; systemctl check-start; %s", test.script, test.check))
				})
			}
		})
	}
}

const (
	checkPackage   = "sh /tmp/deploy/ansible/files/check-package.sh"
	installPackage = "/tmp/deploy/ansible/files/install-package.sh"
	checkBackup    = "baton version | grep -F 0.5; /var/backups/baton/baton version | grep -F 0.4"
)
