package provision

import (
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
)

func createCluster(t *testing.T) *config.Topology {
	t.Chdir(t.TempDir())
	layout := &config.Topology{ClientHostnames: []string{"ingest.example"}, Nodes: []config.TopologyNode{
		{Name: "ams/1", PeerAddress: "192.0.2.1:7100", ClientURL: "https://ams.example"},
		{Name: "mil/1", Host: "192.0.2.2"},
		{Name: "sto/1", Host: "192.0.2.3"},
	}}
	require.NoError(t, WriteCluster(".", layout))
	return layout
}

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func TestNodeDirectoryIsAProductionConfiguration(t *testing.T) {
	createCluster(t)
	settings, err := config.LoadNode("nodes/ams/1/baton.yaml")
	require.NoError(t, err)
	require.Equal(t, []string{":7100", ":443", "/var/lib/baton"}, []string{settings.Peer.Listen, settings.Client.Listen, settings.DataDirectory})
	require.False(t, settings.Client.PlainHTTP)
	require.Zero(t, settings.Debug)
	require.NoFileExists(t, filepath.Join("nodes/ams/1", caKeyFileName))

	credentials, err := auth.ParsePeerCredentials(readFile(t, settings.Peer.CAFile), auth.KeyPair{Certificate: readFile(t, settings.Client.CertificateFile), Key: readFile(t, settings.Client.KeyFile)})
	require.NoError(t, err)
	for hostname, expected := range map[string]bool{"ams.example": true, "ingest.example": true, "192.0.2.2": false} {
		_, err := credentials.Certificate.Leaf.Verify(x509.VerifyOptions{Roots: credentials.Authorities, DNSName: hostname})
		require.Equal(t, expected, err == nil, hostname)
	}
	for _, path := range []string{caKeyFileName, settings.Peer.KeyFile, settings.SigningKeysFile} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode(), path)
	}
}

func TestSecondRunOnlyRenewsCertificatesAndAddsNodes(t *testing.T) {
	layout := createCluster(t)
	require.NoError(t, WriteFile("nodes/ams/1/baton.yaml", []byte("log_level: debug")))
	preserved := map[string][]byte{}
	for _, path := range []string{"ca.crt", "ca.key", "signing-keys.yaml", "initial-map.yaml", "nodes/ams/1/baton.yaml"} {
		preserved[path] = readFile(t, path)
	}
	oldCertificate := readFile(t, "nodes/ams/1/node.crt")

	layout.Nodes = append(layout.Nodes, config.TopologyNode{Name: "mad/1", Host: "192.0.2.4"})
	require.NoError(t, WriteCluster(".", layout))
	for path, expected := range preserved {
		require.Equal(t, expected, readFile(t, path), path)
	}
	require.NotEqual(t, oldCertificate, readFile(t, "nodes/ams/1/node.crt"))
	require.Equal(t, preserved["initial-map.yaml"], readFile(t, "nodes/mad/1/initial-map.yaml"))
}

func TestOnlyANewClusterStartsAtTheCurrentRelease(t *testing.T) {
	layout := createCluster(t)
	loadMinRelease := func() topology.Release {
		var initial config.Topology
		require.NoError(t, config.LoadFile("nodes/ams/1/initial-map.yaml", &initial))
		return initial.BuildInitialMap().GetMinRelease()
	}
	require.Equal(t, topology.CurrentRelease, loadMinRelease())
	require.NoError(t, WriteYAML(config.InitialMapFileName, config.NewTopology(layout.ListNodes()))) // As release 3 wrote it.
	layout.MinRelease = topology.CurrentRelease
	require.NoError(t, WriteCluster(".", layout))
	require.Equal(t, topology.Release3, loadMinRelease())
}

func TestMissingSecretIsNotRegenerated(t *testing.T) {
	for _, name := range []string{caKeyFileName, config.SigningKeysFileName} {
		layout := createCluster(t)
		require.NoError(t, os.Remove(name))
		require.ErrorContains(t, WriteCluster(".", layout), name)
	}
}

func TestClusterIDIsNeverReplaced(t *testing.T) {
	for _, name := range []string{config.ClusterIDFileName, config.InitialMapFileName} {
		layout := createCluster(t)
		expected := readFile(t, config.ClusterIDFileName)
		require.NoError(t, os.Remove(name))
		require.NoError(t, WriteCluster(".", layout))
		require.Equal(t, expected, readFile(t, "nodes/ams/1/"+config.ClusterIDFileName), name)
	}
}

func TestOnlyANewClusterGetsBootstrapFiles(t *testing.T) {
	layout := createCluster(t)
	require.Len(t, listNodeFiles(".", config.BootstrapFileName), 3)
	require.NoError(t, RemoveBootstrapFiles("."))
	require.NoError(t, WriteCluster(".", layout))
	require.Empty(t, listNodeFiles(".", config.BootstrapFileName))
}

func TestTopologyCannotChangeANodeOfTheInitialMap(t *testing.T) {
	layout := createCluster(t)
	layout.Nodes[2].Name = "lis/1"
	added, omitted, err := CompareInitialMap(".", layout)
	require.NoError(t, err)
	require.Equal(t, "[lis/1] [sto/1]", fmt.Sprint(added, omitted))

	layout.Nodes[1].Region = "south"
	require.ErrorContains(t, WriteCluster(".", layout), `node mil/1 has region="mil"`)
	require.NoError(t, os.Remove(config.InitialMapFileName))
	require.NoError(t, WriteCluster(".", layout))
	require.Contains(t, string(readFile(t, "nodes/ams/1/initial-map.yaml")), "south")
}
