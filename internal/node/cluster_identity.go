package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// clusterIdentity compares the cluster of a node's configuration with that of its data directory.
// Registers of another cluster would replace those with lower epochs on every acceptor.
type clusterIdentity struct {
	directory string
	// configuredIDs is the ID in config.ClusterIDFileName or, without that file, those of the CAs.
	configuredIDs []string
	// isMarked is false for a directory that is empty, or that only earlier releases have used.
	isMarked bool
}

// checkClusterIdentity refuses a data directory that is marked for another cluster. It writes nothing.
func checkClusterIdentity(settings config.Node) (clusterIdentity, error) {
	identity := clusterIdentity{directory: settings.DataDirectory}
	clusterID, err := config.ReadClusterID(filepath.Dir(settings.InitialMapFile))
	if err != nil {
		return identity, err
	}
	derivedIDs, err := config.DeriveClusterIDs(settings.Peer.CAFile)
	if err != nil {
		return identity, err
	}
	if identity.configuredIDs = derivedIDs; clusterID != "" {
		identity.configuredIDs = []string{clusterID}
	}
	storedIDs, err := listClusterMarkers(settings.DataDirectory)
	isOwnID := func(id string) bool { return id == clusterID || slices.Contains(derivedIDs, id) }
	if identity.isMarked = len(storedIDs) > 0; identity.isMarked && !slices.ContainsFunc(storedIDs, isOwnID) {
		return identity, identity.newMismatchError(fmt.Sprintf("it has cluster_id=%s, expected %s", storedIDs[0], identity.configuredIDs[0]))
	}
	return identity, err
}

func listClusterMarkers(directory string) (clusterIDs []string, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !os.IsNotExist(err) {
		return nil, fmt.Errorf("read data_directory: %w", err)
	}
	for _, entry := range entries {
		if id, hasPrefix := strings.CutPrefix(entry.Name(), config.ClusterMarkerPrefix); hasPrefix && config.IsClusterID(id) {
			clusterIDs = append(clusterIDs, id)
		}
	}
	return clusterIDs, nil
}

// checkStoredMap identifies an unmarked directory by the addresses in its map, which may be nil.
func (c clusterIdentity) checkStoredMap(stored, initial *topology.Map) error {
	hasStoredAddress := func(node topology.Node) bool {
		storedNode, _ := stored.FindNode(node.ID)
		return storedNode.PeerAddress == node.PeerAddress
	}
	if c.isMarked || stored == nil || slices.ContainsFunc(initial.Nodes, hasStoredAddress) {
		return nil
	}
	return c.newMismatchError("its map has no peer_address of initial_map_file")
}

func (c clusterIdentity) newMismatchError(evidence string) error {
	return fmt.Errorf("data_directory %s belongs to another cluster: %s; start with an empty one or, only if it is this cluster's, create the empty file %s",
		c.directory, evidence, c.getMarkerPath(c.configuredIDs[0]))
}

func (c clusterIdentity) getMarkerPath(clusterID string) string {
	return filepath.Join(c.directory, config.ClusterMarkerPrefix+clusterID)
}

// writeMarkers keeps earlier markers, so a directory follows a rotation of the CA.
func (c clusterIdentity) writeMarkers() error {
	for _, clusterID := range c.configuredIDs {
		if err := os.WriteFile(c.getMarkerPath(clusterID), nil, 0o600); err != nil {
			return fmt.Errorf("mark data_directory: %w", err)
		}
	}
	return nil
}

// refreshClusterMarkers follows a reload of the credentials.
func (n *node) refreshClusterMarkers() error {
	identity, err := checkClusterIdentity(n.settings)
	if err != nil {
		return err
	}
	return identity.writeMarkers()
}
