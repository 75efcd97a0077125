package node

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

var testLayout = &config.Topology{Nodes: []config.TopologyNode{{Name: "a/1", Host: "192.0.2.1"}, {Name: "b/1", Host: "192.0.2.2"}, {Name: "c/1", Host: "192.0.2.3"}}}

// provisionCluster returns a new cluster directory, and settings that use its files and dataDirectory.
func provisionCluster(t *testing.T, dataDirectory string) (string, config.Node) {
	directory := t.TempDir()
	require.NoError(t, provision.WriteCluster(directory, testLayout))
	settings := config.Node{DataDirectory: dataDirectory, InitialMapFile: filepath.Join(directory, config.InitialMapFileName)}
	settings.Peer.CAFile = filepath.Join(directory, config.CAFileName)
	settings.SigningKeysFile = filepath.Join(directory, config.SigningKeysFileName)
	return directory, settings
}

func markDataDirectory(settings config.Node) error {
	return (&node{settings: settings}).refreshClusterMarkers()
}

func readTestFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func TestClustersWithOneCAHaveDistinctIDs(t *testing.T) {
	_, own := provisionCluster(t, t.TempDir())
	_, other := provisionCluster(t, own.DataDirectory)
	other.Peer.CAFile = own.Peer.CAFile
	require.NoError(t, markDataDirectory(own))
	require.ErrorContains(t, markDataDirectory(other), "belongs to another cluster")
	require.NoError(t, markDataDirectory(own))
}

func TestClusterWithoutAnIDFileIsIdentifiedAcrossCARotations(t *testing.T) {
	for name, runsInit := range map[string]bool{"init adds the ID": true, "the ID stays absent": false} {
		t.Run(name, func(t *testing.T) {
			directory, own := provisionCluster(t, t.TempDir())
			otherDirectory, other := provisionCluster(t, own.DataDirectory)
			for _, path := range []string{directory, otherDirectory} {
				require.NoError(t, os.Remove(filepath.Join(path, config.ClusterIDFileName)))
				require.NoError(t, os.RemoveAll(filepath.Join(path, "nodes")))
			}
			require.NoError(t, markDataDirectory(own))
			require.ErrorContains(t, markDataDirectory(other), "belongs to another cluster")
			if runsInit {
				require.NoError(t, provision.WriteCluster(directory, testLayout))
			}
			oldCA, newCA := readTestFile(t, own.Peer.CAFile), readTestFile(t, other.Peer.CAFile)
			for _, authorities := range [][]byte{slices.Concat(oldCA, newCA), slices.Concat(newCA, oldCA), newCA} {
				require.NoError(t, os.WriteFile(own.Peer.CAFile, authorities, 0o600))
				require.NoError(t, markDataDirectory(own))
			}
		})
	}
}

func TestClusterWithoutAnIDFileIsIdentifiedAfterACARotationDuringARollback(t *testing.T) {
	directory, own := provisionCluster(t, t.TempDir())
	_, other := provisionCluster(t, own.DataDirectory)
	require.NoError(t, os.Remove(filepath.Join(directory, config.ClusterIDFileName)))
	require.NoError(t, markDataDirectory(own))
	own.Peer.CAFile = other.Peer.CAFile
	_, err := checkClusterIdentity(own)
	require.NoError(t, err)

	other.SigningKeysFile = own.SigningKeysFile
	require.ErrorContains(t, markDataDirectory(other), "belongs to another cluster", "it has the same keys and a generated ID")
	otherLayout := config.NewTopology(testLayout.ListNodes())
	otherLayout.Nodes[0].PeerAddress = "192.0.2.4:7000"
	require.NoError(t, provision.WriteYAML(own.InitialMapFile, otherLayout))
	require.ErrorContains(t, markDataDirectory(own), "belongs to another cluster", "it has the same keys and another address")
}

func TestUsedDirectoryWithoutAMarkerIsRefusedUntilItIsAdopted(t *testing.T) {
	testenv.RequireProgram(t, "sh")
	for _, hasIDFile := range []bool{true, false} {
		for _, entry := range []string{identityFilePrefix + "0", "registers", "index", "chunks-v1-0"} {
			directory, settings := provisionCluster(t, filepath.Join(t.TempDir(), "node's $data"))
			require.NoError(t, os.WriteFile(filepath.Join(directory, config.BootstrapFileName), nil, 0o600))
			if !hasIDFile {
				require.NoError(t, os.Remove(filepath.Join(directory, config.ClusterIDFileName)))
			}
			require.NoError(t, os.MkdirAll(filepath.Join(settings.DataDirectory, "lost+found"), 0o700))
			_, err := checkClusterIdentity(settings)
			require.NoError(t, err, "the directory is unused")

			require.NoError(t, os.Mkdir(filepath.Join(settings.DataDirectory, entry), 0o700))
			require.Error(t, markDataDirectory(settings), "has_id_file=%v, entry=%s", hasIDFile, entry)
			err = markDataDirectory(settings)
			require.ErrorContains(t, err, "has data but no cluster ID", "the first refusal must not mark the directory")
			_, command, _ := strings.Cut(err.Error(), "adopt it with: ")
			require.NoError(t, exec.Command("sh", "-c", command).Run())
			require.NoError(t, markDataDirectory(settings))
		}
	}
}

// A directory in place of the marker is not writable even for root.
func TestExistingMarkerNeedNotBeWritable(t *testing.T) {
	_, settings := provisionCluster(t, t.TempDir())
	identity, err := checkClusterIdentity(settings)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(identity.getMarkerPath(identity.configuredIDs[0]), 0o500))
	require.NoError(t, markDataDirectory(settings))
}

func TestReinstalledClusterRefusesTheEarlierDataDirectory(t *testing.T) {
	_, settings := provisionCluster(t, t.TempDir())
	derivedIDs, err := config.DeriveClusterIDs(settings.Peer.CAFile)
	require.NoError(t, err)
	require.NoError(t, clusterIdentity{directory: settings.DataDirectory, configuredIDs: derivedIDs}.writeMarkers())
	require.ErrorContains(t, markDataDirectory(settings), "it has cluster_id="+derivedIDs[0])
}

// A file in place of the directory is unreadable even for root.
func TestReloadChecksTheClusterWithoutTheDataDirectory(t *testing.T) {
	for _, hasIDFile := range []bool{true, false} {
		directory, own := provisionCluster(t, filepath.Join(t.TempDir(), "data"))
		_, other := provisionCluster(t, own.DataDirectory)
		if !hasIDFile {
			require.NoError(t, os.Remove(filepath.Join(directory, config.ClusterIDFileName)))
		}
		n := &node{settings: own}
		require.NoError(t, n.refreshClusterMarkers())
		require.NoError(t, os.RemoveAll(own.DataDirectory))
		require.NoError(t, os.WriteFile(own.DataDirectory, nil, 0o600))

		n.settings.Peer.CAFile = other.Peer.CAFile
		require.NoError(t, n.checkReloadedCluster(), "another CA, has_id_file=%v", hasIDFile)
		require.Error(t, n.refreshClusterMarkers())
		n.settings.SigningKeysFile = other.SigningKeysFile
		require.NoError(t, n.checkReloadedCluster(), "then other signing keys, has_id_file=%v", hasIDFile)
		n.settings = other
		require.Error(t, n.checkReloadedCluster(), "another cluster, has_id_file=%v", hasIDFile)
	}
}
