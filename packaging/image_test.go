//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesRunFromTheUnpackedImage(t *testing.T) {
	s := newShell(t)
	s.writeFile("topology.yaml", `nodes:
  - {name: a/1, region: a, peer_address: "10.0.1.1:7001", client_url: "https://10.0.1.1:7441"}
  - {name: b/1, region: b, peer_address: "10.0.1.1:7002", client_url: "https://10.0.1.1:7442"}
  - {name: c/1, region: c, peer_address: "10.0.1.1:7003", client_url: "https://10.0.1.1:7443"}
`)
	s.run(`ip link set lo up; ip address replace 10.0.1.1/32 dev lo; baton init --topology topology.yaml --directory cluster; mkdir image; tar -C image -xf "$RELEASE.oci.tar"`)
	for _, site := range []string{"a", "b", "c"} {
		s.run(fmt.Sprintf(`umoci unpack --image "image:$(umoci list --layout image)" %s; cp cluster/nodes/%[1]s/1/* %[1]s/rootfs/etc/baton
			mv %[1]s/rootfs/etc/baton/bootstrap %[1]s/rootfs/var/lib/baton; chown -R %d %[1]s/rootfs/etc/baton`, site, userID))
		var bundle struct {
			Process struct {
				User      struct{ UID, GID int }
				Args, Env []string
			}
		}
		require.NoError(t, json.Unmarshal([]byte(s.run("cat "+site+"/config.json")), &bundle))
		process := bundle.Process
		require.Equal(t, userID, process.User.UID)
		s.start(fmt.Sprintf(`mkdir %s/rootfs/proc; exec unshare --pid --fork --mount-proc=%[1]s/rootfs/proc \
			env -i %[2]s "$(command -v chroot)" --userspec %[3]d:%[4]d %[1]s/rootfs %[5]s`,
			site, strings.Join(process.Env, " "), process.User.UID, process.User.GID, strings.Join(process.Args, " ")))
	}
	const connect = `export BATON_SERVER=https://10.0.1.1:7441 BATON_CA_FILE=cluster/ca.crt BATON_TOKEN=$(baton token --stream '*' --action admin); `
	s.run(connect + "echo hello | timeout 120 baton publish check 2>publish.log")
	require.Equal(t, "hello\n", s.run(connect+"baton read check 2>read.log"))
	require.Greater(t, strings.Count(s.run("cat a/rootfs/etc/ssl/certs/ca-certificates.crt"), "BEGIN CERTIFICATE"), 50)
	require.NotEmpty(t, s.run("ls a/rootfs/var/lib/baton"))
	require.NoFileExists(t, s.directory+"/a/rootfs/var/lib/baton/bootstrap")
}
