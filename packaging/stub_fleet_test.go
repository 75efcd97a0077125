//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stubHosts[i] is the host of nodeNames[i].
var stubHosts = []string{"127.0.0.11", "127.0.0.12", "127.0.0.13", "127.0.0.14"}

func getStubSite(host string) string {
	for index, other := range stubHosts {
		if other == host {
			return filepath.Dir(nodeNames[index])
		}
	}
	panic("unknown host " + host)
}

// buildStubTools returns a directory with the release, the packages 0.4.deb and 0.5.deb of testdata/stubnode, and
// the layer of a stub host's root filesystem that has systemctl and the real executable.
func buildStubTools(t *testing.T) string {
	s := newShell(t)
	source, err := os.Getwd()
	require.NoError(t, err)
	s.environment = []string{"SOURCE=" + source}
	s.run(`cp -r "$SOURCE"/testdata/ssh "$SOURCE"/testdata/callback_plugins .; install -D baton layer/opt/baton; install -D -t layer/usr/local/sbin "$SOURCE/testdata/systemctl"`)
	for _, version := range []string{"0.4", "0.5"} {
		s.run(fmt.Sprintf(`mkdir -p %[1]s/docs %[1]s/deploy; cp deploy/baton.service deploy/60-baton.conf %[1]s/deploy; cp CHANGELOG.md %[1]s
			CGO_ENABLED=0 go build -C "$SOURCE" -buildvcs=false -ldflags '-s -X main.release=%[1]s' -o "$PWD/%[1]s/baton" ./testdata/stubnode`, version))
		stub := release{directory: filepath.Join(s.directory, version), version: version, architecture: runtime.GOARCH, committedAt: time.Unix(1, 0)}
		require.NoError(t, stub.writeDebianPackage(stub.directory+".deb"))
	}
	return s.directory
}

// stubFleet has a chroot for each node, with the real dpkg and configuration check, and the stubs of testdata/ for
// SSH, systemd and the node. It starts in a fraction of a second, and only a playbook changes its state.
type stubFleet struct {
	shell
	ansible string
}

// startStubFleet starts empty hosts, or those of a snapshot.
func startStubFleet(t *testing.T, toolsDirectory, ansible, snapshot string) stubFleet {
	f := stubFleet{newEmptyShell(t), ansible}
	f.environment = []string{"PATH=" + toolsDirectory + ":" + os.Getenv("PATH"), "TOOLS=" + toolsDirectory, "SNAPSHOT=" + snapshot, "HOSTS=" + strings.Join(stubHosts, " ")}
	topology := "nodes:\n"
	for index, name := range nodeNames {
		topology += fmt.Sprintf("  - {name: %s, region: %s, host: %s}\n", name, name[:3], stubHosts[index])
	}
	f.writeFile("topology.yaml", topology)
	f.writeFile("ansible.cfg", fmt.Sprintf("[defaults]\ntimeout = 300\nremote_user = root\nlocal_tmp = /run/ansible\nremote_tmp = /run/ansible\ninterpreter_python = /usr/bin/python3\n"+
		"callback_plugins = %s/callback_plugins\n[ssh_connection]\npipelining = true\ntransfer_method = piped\nssh_args =\n", toolsDirectory))
	f.run(`ip link set lo up; mount -t tmpfs run /run; mkdir layers shared; mount -t tmpfs layers layers
		touch shared/events shared/nodes.log; chmod 666 shared/*; ln -s "$TOOLS/0.5.deb" baton.deb
		for host in $HOSTS; do
			mkdir -p hosts/$host layers/$host layers/work-$host
			test -z "$SNAPSHOT" || cp -a "$SNAPSHOT/$host" layers/
			mount -t overlay -o "lowerdir=$TOOLS/layer:$` + rootVariable + `,upperdir=layers/$host,workdir=layers/work-$host" overlay hosts/$host
			mkdir -p hosts/$host/shared; mount --bind shared hosts/$host/shared; mount --bind /proc hosts/$host/proc; mount --bind /dev hosts/$host/dev
			ssh $host 'systemctl boot'
		done
		if [ -n "$SNAPSHOT" ]; then cp -a "$SNAPSHOT/cluster" .; else mkdir cluster; echo 'data_directory: /var/lib/baton' >cluster/baton.yaml; fi`)
	return f
}

// takeSnapshot powers off the hosts, and returns a directory with their disks and cluster/.
func (f stubFleet) takeSnapshot() string {
	f.runOnEveryHost("systemctl power-off")
	f.run(`mkdir snapshot; cp -a cluster snapshot/; for host in $HOSTS; do cp -a layers/$host snapshot/; done`)
	return filepath.Join(f.directory, "snapshot")
}

func (f stubFleet) runOnHost(host, script string) string {
	f.t.Helper()
	return f.run(fmt.Sprintf("ssh %s 'sh -e' <<'END'\n%s\nEND", host, script))
}

func (f stubFleet) runOnEveryHost(script string) {
	f.t.Helper()
	for _, host := range stubHosts {
		f.runOnHost(host, script)
	}
}

// event is a line of shared/events other than the start of a task.
type event struct{ kind, host string }

// task has the events between its start and that of the next task.
type task struct {
	isRemote bool
	events   []event
}

type playbookRun struct {
	output string
	err    error
	tasks  []task
}

// runPlaybook applies environment, whose elements are NAME=VALUE, to ansible-playbook.
func (f stubFleet) runPlaybook(arguments string, environment ...string) (run playbookRun) {
	command := f.createCommand(fmt.Sprintf(`: >shared/events; exec %s -e baton_ready_timeout=120 "$TOOLS"/deploy/ansible/%s </dev/null`, f.ansible, arguments))
	command.Env = append(command.Env, environment...)
	output, err := command.CombinedOutput()
	run.output, run.err = string(output), err
	events, err := os.ReadFile(filepath.Join(f.directory, "shared/events"))
	require.NoError(f.t, err)
	for line := range strings.Lines(string(events)) {
		if kind, value, _ := strings.Cut(strings.TrimSpace(line), " "); kind == "task" {
			run.tasks = append(run.tasks, task{isRemote: value == "remote"})
		} else {
			last := &run.tasks[len(run.tasks)-1]
			last.events = append(last.events, event{kind, value})
		}
	}
	return run
}

func (f stubFleet) requireSuccess(arguments string) playbookRun {
	f.t.Helper()
	run := f.runPlaybook(arguments)
	if run.err != nil {
		require.NoError(f.t, run.err, "%s%s", run.output, f.run("cat shared/nodes.log"))
	}
	return run
}

// listHosts returns the host of each event of that kind.
func listHosts(kind string, tasks ...task) (hosts []string) {
	for _, task := range tasks {
		for _, event := range task.events {
			if event.kind == kind {
				hosts = append(hosts, event.host)
			}
		}
	}
	return hosts
}

// createInstalledSnapshot returns a cluster of 0.4. Its first node has the files of 0.2, and its second the manual installation of 0.3.
func createInstalledSnapshot(t *testing.T, toolsDirectory string) string {
	f := startStubFleet(t, toolsDirectory, os.Getenv(oldestAnsibleVariable), "")
	f.requireSuccess(`install.yaml -e baton_package="$TOOLS/0.4.deb"`)
	f.runOnHost(stubHosts[0], "mv /etc/baton /etc/linked; mkdir /etc/baton; cp -Lp /etc/linked/* /etc/baton; rm -r /etc/linked /etc/baton/cluster-id")
	f.runOnHost(stubHosts[1], `cp /usr/bin/baton /usr/local/bin/; sed 's,=baton ,=/usr/local/bin/baton ,' /lib/systemd/system/baton.service >/etc/systemd/system/baton.service
		dpkg --purge baton; systemctl enable baton`)
	return f.takeSnapshot()
}
