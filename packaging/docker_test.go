//go:build linux

package main

import (
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManualCommandsRunNodesInDocker(t *testing.T) {
	t.Parallel()
	f := startFleet(t, "", "--capability=all --system-call-filter='add_key keyctl bpf'")
	var descriptorLimit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptorLimit))
	version := strings.TrimSuffix(strings.TrimPrefix(filepath.Base(releasePath), "baton-"), "-linux-"+runtime.GOARCH)
	// A container cannot exceed the descriptor limit of this process.
	placeholders := strings.NewReplacer("VERSION", version, "amd64", runtime.GOARCH, "nofile=1048576", fmt.Sprint("nofile=", min(1048576, descriptorLimit.Max)))
	commands := f.readManualCommands("Run in a container")
	f.run("baton init --topology topology.yaml --directory cluster; cp cluster/ca.crt clients.crt; baton token --stream '*' --action admin >token")
	for index, name := range nodeNames {
		// A nested Docker has neither overlay2 nor a network of its own.
		f.runRemotely(index, `mkdir -p /etc/docker; echo '{"storage-driver": "vfs", "iptables": false, "bridge": "none", "ip-forward": false, "ip-masq": false}' >/etc/docker/daemon.json
			systemctl start docker`)
		f.run(fmt.Sprintf(`scp -F ssh_config "$RELEASE.oci.tar" 10.0.0.%d:; scp -r -F ssh_config cluster/nodes/%s 10.0.0.%[1]d:/etc/baton`, index+1, name))
		f.runRemotely(index, placeholders.Replace(commands[0]))
	}
	for index := range nodeNames {
		f.waitUntilReady(index)
	}
	f.run(connectClient + "echo hello | baton publish --token-file token check")
	require.Contains(t, f.run(`curl -fsS --cacert clients.crt -H "Authorization: Bearer $(cat token)" https://10.0.0.1:7443/metrics`), "\nbaton_restart_witness 1\n")

	f.run(`baton init --topology topology.yaml --directory cluster; scp -r -F ssh_config cluster/nodes/ams/1 10.0.0.1:baton-config; scp -F ssh_config deploy/install-files 10.0.0.1:`)
	f.runRemotely(0, commands[1])
	f.waitUntil("ssh -F ssh_config 10.0.0.1 docker logs baton 2>&1 | grep 'keys and certificates reloaded'")
	require.Equal(t, f.run("cat cluster/nodes/ams/1/node.crt"), f.runRemotely(0, "cat /etc/baton/node.crt"))

	f.runRemotely(0, "kill -KILL $(docker inspect --format '{{.State.Pid}}' baton)")
	f.waitUntil(`test "$(ssh -F ssh_config 10.0.0.1 docker inspect --format '{{.RestartCount}}' baton)" = 1`)
	f.waitUntilReady(0)
	require.Equal(t, "hello\n", f.run(connectClient+"baton read --server https://10.0.0.1:7443 --token-file token check 2>read.log"))
}
