package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/core/cluster/topology"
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

func TestUnmarkedDataDirectoryIsIdentifiedByItsMap(t *testing.T) {
	_, settings := provisionCluster(t, t.TempDir())
	identity, err := checkClusterIdentity(settings)
	require.NoError(t, err)
	initial := topology.NewMap(testLayout.ListNodes(), 1)
	changeAddresses := func(ids ...topology.NodeID) *topology.Map {
		return initial.WithEditedNodes(ids, func(node *topology.Node) { node.PeerAddress += "0" })
	}
	require.NoError(t, identity.checkStoredMap(nil, initial))
	require.NoError(t, identity.checkStoredMap(changeAddresses("a/1", "b/1"), initial))
	require.ErrorContains(t, identity.checkStoredMap(changeAddresses("a/1", "b/1", "c/1"), initial), "belongs to another cluster")
}

func TestReinstalledClusterRefusesTheEarlierDataDirectory(t *testing.T) {
	directory, settings := provisionCluster(t, t.TempDir())
	identityPath := filepath.Join(settings.DataDirectory, identityFilePrefix+"0")
	checkAfterStartAt := func(offset time.Duration) error {
		require.NoError(t, os.WriteFile(identityPath, nil, 0o600))
		require.NoError(t, os.Chtimes(identityPath, time.Time{}, time.Now().Add(offset)))
		_, err := checkClusterIdentity(settings)
		return err
	}
	require.ErrorContains(t, checkAfterStartAt(time.Hour), "it has no cluster_id")
	require.NoError(t, os.WriteFile(filepath.Join(directory, config.BootstrapFileName), nil, 0o600))
	require.ErrorContains(t, checkAfterStartAt(-time.Hour), "it has no cluster_id")
	require.NoError(t, checkAfterStartAt(time.Hour), "an earlier release ran with this cluster's files")

	derivedIDs, err := config.DeriveClusterIDs(settings.Peer.CAFile)
	require.NoError(t, err)
	require.NoError(t, clusterIdentity{directory: settings.DataDirectory, configuredIDs: derivedIDs}.writeMarkers())
	require.ErrorContains(t, checkAfterStartAt(time.Hour), "it has cluster_id="+derivedIDs[0])
}
