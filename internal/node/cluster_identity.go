package node

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// clusterIdentity compares the cluster of a node's configuration with that of its data directory.
// Registers of another cluster would replace those with lower epochs on every acceptor.
type clusterIdentity struct {
	directory string
	// configuredIDs is the ID in config.ClusterIDFileName or, without that file, those of listDerivedIDs.
	configuredIDs []string
	// isMarked is false for a directory that is empty, or that only earlier releases have used.
	isMarked bool
	// isUnused is set if no node has started on the directory.
	isUnused bool
}

// checkClusterIdentity refuses a data directory that is marked for another cluster. It writes nothing.
func checkClusterIdentity(settings config.Node) (clusterIdentity, error) {
	identity := clusterIdentity{directory: settings.DataDirectory}
	clusterID, err := config.ReadClusterID(filepath.Dir(settings.InitialMapFile))
	if err != nil {
		return identity, err
	}
	derivedIDs, err := listDerivedIDs(settings)
	if err != nil {
		return identity, err
	}
	if identity.configuredIDs = derivedIDs; clusterID.Value != "" {
		identity.configuredIDs = []string{clusterID.Value}
	}
	storedIDs, startedAt, err := inspectDataDirectory(settings.DataDirectory)
	identity.isMarked, identity.isUnused = len(storedIDs) > 0, startedAt.IsZero()
	isDerived := clusterID.GeneratedAt.IsZero()
	isOwnID := func(id string) bool { return id == clusterID.Value || isDerived && slices.Contains(derivedIDs, id) }
	// An earlier release that runs with this cluster's files leaves the bootstrap file, and marks nothing.
	mayLackMarker := isDerived || identity.isUnused || hasBootstrapFile(settings) && startedAt.After(clusterID.GeneratedAt)
	switch {
	case identity.isMarked && !slices.ContainsFunc(storedIDs, isOwnID):
		err = identity.newMismatchError(fmt.Sprintf("it has cluster_id=%s, expected %s", storedIDs[0], identity.configuredIDs[0]))
	case !identity.isMarked && !mayLackMarker:
		err = identity.newMismatchError("it has no cluster_id, expected " + clusterID.Value)
	}
	return identity, err
}

// listDerivedIDs returns the IDs of the CAs, and then one for each signing key together with the initial map.
// An earlier release writes no marker, so only the latter outlast a rotation of the CA during a rollback.
func listDerivedIDs(settings config.Node) ([]string, error) {
	var layout config.Topology
	var keys auth.Keys
	clusterIDs, err := config.DeriveClusterIDs(settings.Peer.CAFile)
	if err := cmp.Or(err, config.LoadFile(settings.InitialMapFile, &layout), config.LoadFile(settings.SigningKeysFile, &keys)); err != nil {
		return nil, err
	}
	for _, secret := range slices.AppendSeq(slices.Collect(maps.Values(keys.Secrets)), maps.Values(keys.RetiredSecrets)) {
		digest := sha256.New()
		for _, member := range layout.ListNodes() {
			fmt.Fprintf(digest, "%q%q", member.ID, member.PeerAddress)
		}
		fmt.Fprintf(digest, "%q", secret)
		clusterIDs = append(clusterIDs, fmt.Sprintf("%x", digest.Sum(nil)[:config.ClusterIDBytes]))
	}
	return clusterIDs, nil
}

// inspectDataDirectory returns the IDs of the markers in directory, and the time of its last start, if any.
func inspectDataDirectory(directory string) (clusterIDs []string, startedAt time.Time, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !os.IsNotExist(err) {
		return nil, startedAt, fmt.Errorf("read data_directory: %w", err)
	}
	for _, entry := range entries {
		if id, hasPrefix := strings.CutPrefix(entry.Name(), config.ClusterMarkerPrefix); hasPrefix && config.IsClusterID(id) {
			clusterIDs = append(clusterIDs, id)
		} else if strings.HasPrefix(entry.Name(), identityFilePrefix) {
			info, err := entry.Info()
			if err != nil {
				return nil, startedAt, err
			}
			startedAt = info.ModTime()
		}
	}
	return clusterIDs, startedAt, nil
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
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return fmt.Errorf("create data_directory: %w", err)
	}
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
