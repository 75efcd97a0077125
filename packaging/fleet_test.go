//go:build linux

package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// nodeNames[i] has the address 10.0.0.(i + 1). The order differs from that of the sites.
var nodeNames = []string{"ams/1", "mil/1", "sto/1", "ams/2"}

const connectClient = `export BATON_SERVER=https://10.0.0.1:7443,https://10.0.0.2:7443,https://10.0.0.3:7443 BATON_CA_FILE=clients.crt; `

// fleet has a container with systemd and sshd for each node.
type fleet struct {
	shell
	ansible string
	cgroup  string
}

// startFleet passes nspawnOptions to systemd-nspawn. Docker does not start at boot.
func startFleet(t *testing.T, ansible, nspawnOptions string) fleet {
	cgroup := "/sys/fs/cgroup/baton-test-" + rand.Text()
	f := fleet{newShell(t), ansible, cgroup}
	// The kernel refuses to mount cgroup2 directly on top of itself.
	f.run(`mount -t tmpfs run /run; mount -t tmpfs cover /sys/fs/cgroup; mount -t cgroup2 cgroup /sys/fs/cgroup; ssh-keygen -q -t ed25519 -N '' -f key
		ip link add bridge0 type bridge; ip address add 10.0.0.254/24 dev bridge0; ip link set bridge0 up`)
	t.Cleanup(func() { f.removeCgroup(cgroup) })
	f.writeFile("ssh_config", "User root\nIdentityFile key\nStrictHostKeyChecking no\nUserKnownHostsFile /dev/null\nLogLevel error\nConnectTimeout 60\n")
	// Ansible's timeout of 10 s would override ConnectTimeout, and also limits the start of each remote command.
	f.writeFile("ansible.cfg", "[defaults]\ntimeout = 60\nlocal_tmp = /run/ansible\nremote_tmp = /run/ansible\n[ssh_connection]\npipelining = true\ncontrol_path_dir = /run/ansible\nssh_common_args = -F ssh_config\n")
	topology := "nodes:\n"
	for index, name := range nodeNames {
		topology += fmt.Sprintf("  - {name: %s, region: %s, host: 10.0.0.%d}\n", name, name[:3], index+1)
		f.run(fmt.Sprintf(`ip netns add host%d; ip link add veth%[1]d master bridge0 up type veth peer eth0 netns host%[1]d
			ip -n host%[1]d address add 10.0.0.%[1]d/24 dev eth0; ip -n host%[1]d link set eth0 up; ip -n host%[1]d link set lo up`, index+1))
		f.start(fmt.Sprintf(`mkdir -p %s/%d; echo $$ >%[1]s/%[2]d/cgroup.procs
			SYSTEMD_NSPAWN_LOCK=0 exec systemd-nspawn --quiet --boot --directory "$%[3]s" --volatile=overlay --machine host%[2]d --register=no --keep-unit --console=pipe \
				--link-journal=no --network-namespace-path /run/netns/host%[2]d --bind-ro "$PWD/key.pub:/root/.ssh/authorized_keys" %[4]s`, cgroup, index+1, rootVariable, nspawnOptions))
	}
	f.writeFile("topology.yaml", topology)
	for index := range nodeNames {
		f.waitUntil(fmt.Sprintf("ssh -F ssh_config 10.0.0.%d systemctl is-active multi-user.target", index+1))
	}
	return f
}

func (f fleet) removeCgroup(path string) {
	f.run(fmt.Sprintf(`echo 1 >%s/cgroup.kill
		while grep -q 'populated 1' %[1]s/cgroup.events; do sleep 0.1; done; find %[1]s -depth -type d -delete`, path))
}

func (f fleet) runRemotely(hostIndex int, script string) string {
	f.t.Helper()
	return f.run(fmt.Sprintf("ssh -F ssh_config 10.0.0.%d sh -e <<'END'\n%s\nEND", hostIndex+1, script))
}

func (f fleet) runPlaybook(arguments string) {
	f.t.Helper()
	f.run(f.ansible + " deploy/ansible/" + arguments)
}

func (f fleet) requirePlaybookFailure(arguments, expectedOutput string) {
	f.t.Helper()
	require.Contains(f.t, f.run("! "+f.ansible+" deploy/ansible/"+arguments), expectedOutput)
}

// readManualCommands returns the blocks of shell commands that follow a heading of docs/operations.md.
func (f fleet) readManualCommands(heading string) (blocks []string) {
	_, section, found := strings.Cut(f.run("cat docs/operations.md"), "# "+heading+"\n")
	require.True(f.t, found, "heading %q", heading)
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// runManualCommands runs the first block after a heading for one node. A container cannot load kernel settings.
func (f fleet) runManualCommands(heading string, hostIndex int) {
	f.t.Helper()
	f.run(connectClient + strings.NewReplacer("ams1.example.com", fmt.Sprint("10.0.0.", hostIndex+1), "ams/1", nodeNames[hostIndex],
		"ssh ", "ssh -F ssh_config ", "scp ", "scp -F ssh_config ", "\nsysctl ", "\n: ").Replace(f.readManualCommands(heading)[0]))
}

func (f fleet) waitUntilReady(hostIndex int) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("curl -fsSk -m 10 https://10.0.0.%d:7443/readyz", hostIndex+1))
}

// listStartTimes returns when each node's process started, in microseconds since the boot of the machine.
func (f fleet) listStartTimes() (times []int) {
	for index := range nodeNames {
		var startTime int
		_, err := fmt.Sscan(f.runRemotely(index, "systemctl show --value --property ExecMainStartTimestampMonotonic baton"), &startTime)
		require.NoError(f.t, err)
		times = append(times, startTime)
	}
	return times
}

// startPublisher sends 800 kbps. finish returns what it has sent, once that is acked.
func (f fleet) startPublisher(stream string) (finish func() []byte) {
	var sent, output bytes.Buffer
	command := f.createCommand(connectClient + "exec baton publish --token-file token " + stream)
	command.Stderr = &output
	input, err := command.StdinPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, command.Start())
	stop, result := make(chan struct{}), make(chan error, 1)
	go func() {
		var err error
		for isRunning := true; isRunning && err == nil; {
			_, err = io.CopyN(io.MultiWriter(&sent, input), rand.Reader, 10_000)
			select {
			case <-stop:
				isRunning = false
			case <-time.After(100 * time.Millisecond):
			}
		}
		result <- err
	}()
	return func() []byte {
		close(stop)
		writeErr := <-result
		input.Close()
		require.NoError(f.t, command.Wait(), "%s", &output)
		require.NoError(f.t, writeErr)
		return sent.Bytes()
	}
}

func TestPlaybooksInstallUpgradeAndRotateUnderLoad(t *testing.T) {
	t.Parallel()
	runWithEachAnsible(t, testInstallUpgradeAndRotate)
}

func testInstallUpgradeAndRotate(t *testing.T, ansible string) {
	f := startFleet(t, ansible, "")
	f.run(`cp "$RELEASE.deb" baton.deb`)
	f.runPlaybook("install.yaml")
	f.runPlaybook("check.yaml -e baton_ready_timeout=60")
	require.Empty(t, f.run("find cluster -name bootstrap"))
	// The next CA exists already, so that the publisher trusts both.
	const issueToken = "baton token --stream '*' --action admin >next-token; mv next-token token"
	f.run("baton init --topology cluster/initial-map.yaml --directory new; cp cluster/ca.crt old.crt; cat old.crt new/ca.crt >clients.crt; " + issueToken + "; cp token old-token")
	finishPublisher := f.startPublisher("news")

	// One node is installed as release 3 documents it.
	f.runRemotely(1, `cp /usr/bin/baton /usr/local/bin/; cp /lib/systemd/system/baton.service /etc/systemd/system/; systemctl reenable baton`)
	f.run(`dpkg-deb --raw-extract baton.deb next; sed -i 's/^Version: .*/&.1/' next/DEBIAN/control; dpkg-deb -Znone --build next next.deb`)
	installedAt := f.listStartTimes()
	f.runRemotely(2, "echo 'unknown_key: 1' >>/etc/baton/baton.yaml")
	f.requirePlaybookFailure("upgrade.yaml -e baton_package=next.deb", "unknown_key")
	f.runPlaybook("install.yaml")
	for _, playbook := range []string{"install.yaml", "distribute.yaml"} {
		f.requirePlaybookFailure(playbook+" -e baton_directory=missing", "has another cluster-id")
	}
	require.Equal(t, f.run("cat cluster/ca.crt"), f.runRemotely(0, "cat /etc/baton/ca.crt"))

	f.runPlaybook("distribute.yaml")
	for _, playbook := range []string{"restart.yaml", "upgrade.yaml"} { // The hosts are ams/2 and mil/1.
		f.requirePlaybookFailure(playbook+" -e baton_package=next.deb --limit localhost,10.0.0.4,10.0.0.2", "use baton_skip")
	}
	require.Equal(t, installedAt, f.listStartTimes(), "neither a failed check nor a second installation restarts a node")

	f.runPlaybook("upgrade.yaml -e baton_package=next.deb")
	upgradedAt := f.listStartTimes()
	require.IsIncreasing(t, []int{installedAt[0], max(upgradedAt[0], upgradedAt[3]), upgradedAt[1], upgradedAt[2]}, "the order of the sites")
	require.Greater(t, min(upgradedAt[0], upgradedAt[3]), installedAt[3])
	require.Equal(t, "/usr/bin/baton\n/lib/systemd/system/baton.service\nmanual.service\n", f.runRemotely(1,
		`readlink /proc/$(systemctl show --value --property MainPID baton)/exe /etc/systemd/system/multi-user.target.wants/baton.service; ls /var/backups/baton`))
	f.runPlaybook("upgrade.yaml -e baton_package=next.deb")
	require.Equal(t, upgradedAt, f.listStartTimes(), "a second upgrade restarts no node")

	// The steps of docs/operations.md for the signing key and the CA.
	oldKeyID := strings.TrimSpace(f.run(`sed -n 's/^active[a-z_]*: *//p' cluster/signing-keys.yaml`))
	for _, step := range []string{
		"baton token key add >key-id; cat old.crt new/ca.crt >cluster/ca.crt",
		`baton token key activate "$(cat key-id)"; cat new/ca.crt old.crt >cluster/ca.crt; cp new/ca.key cluster/`,
		issueToken + "; baton token key retire " + oldKeyID + "; cp new/ca.crt cluster/",
	} {
		f.run(step)
		f.runPlaybook("distribute.yaml")
	}
	f.runManualCommands("Rotate credentials", 0)
	require.Equal(t, f.run("cat cluster/nodes/ams/1/node.crt"), f.runRemotely(0, "cat /etc/baton/node.crt"))
	require.Equal(t, upgradedAt, f.listStartTimes(), "a rotation restarts no node")
	f.runPlaybook("restart.yaml")
	require.Greater(t, f.listStartTimes()[0], upgradedAt[2])

	sent := finishPublisher()
	f.run("cp new/ca.crt clients.crt")
	require.Contains(t, f.run(connectClient+"! baton status --token-file old-token"), "is retired")
	require.True(t, string(sent) == f.run(connectClient+"baton read --token-file token news 2>read.log"), "the stream differs from its input")

	restartedAt := f.listStartTimes()
	f.run("echo 'data_directory: /var/lib/baton/other' >cluster/baton.yaml")
	f.runPlaybook("distribute.yaml")
	f.requirePlaybookFailure("restart.yaml", "the running node does not use data_directory=/var/lib/baton/other")
	require.Equal(t, restartedAt, f.listStartTimes(), "no node starts on an empty directory")

	require.Equal(t, "inactive\n", f.runRemotely(0, "dpkg --purge baton >/dev/null 2>&1; test -s /etc/baton/node.key; test -n \"$(ls /var/lib/baton)\"; systemctl is-active baton || true"))
}
