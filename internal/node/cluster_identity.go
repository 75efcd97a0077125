package node

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/node/storage"
)

var plainShellWordPattern = regexp.MustCompile(`^[\w./-]+$`)

// clusterIdentity compares the cluster of a node's configuration with that of its data directory.
// Registers of another cluster would replace those with lower epochs on every acceptor.
type clusterIdentity struct {
	directory string
	// configuredIDs is the ID in config.ClusterIDFileName or, without that file, those of listDerivedIDs.
	configuredIDs []string
	// storedIDs is the IDs of the markers that the check has found.
	storedIDs []string
}

// checkClusterIdentity refuses a data directory that is marked for another cluster, or used and not marked. It writes nothing.
// knownIDs stand for its markers: if one is that of the configuration, the directory is not read.
func checkClusterIdentity(settings config.Node, knownIDs ...string) (clusterIdentity, error) {
	identity := clusterIdentity{directory: settings.DataDirectory}
	clusterID, err := config.ReadClusterID(filepath.Dir(settings.InitialMapFile))
	if err != nil {
		return identity, err
	}
	derivedIDs, err := listDerivedIDs(settings)
	if err != nil {
		return identity, err
	}
	identity.configuredIDs = derivedIDs
	if clusterID.Value != "" {
		identity.configuredIDs = []string{clusterID.Value}
	}
	isOwnID := func(id string) bool {
		return id == clusterID.Value || clusterID.GeneratedAt.IsZero() && slices.Contains(derivedIDs, id)
	}
	if slices.ContainsFunc(knownIDs, isOwnID) {
		return identity, nil
	}
	identity.storedIDs, err = config.ListClusterMarkers(settings.DataDirectory)
	if err != nil || slices.ContainsFunc(identity.storedIDs, isOwnID) {
		return identity, err
	}
	if len(identity.storedIDs) > 0 {
		return identity, identity.newRefusal(fmt.Sprintf("belongs to another cluster: it has cluster_id=%s, expected %s", identity.storedIDs[0], identity.configuredIDs[0]))
	}
	isUsed, err := isDirectoryUsed(settings.DataDirectory)
	if isUsed {
		err = identity.newRefusal("has data but no cluster ID")
	}
	return identity, err
}

// listDerivedIDs returns the IDs of the CAs, and then one for each signing key together with the initial map.
// An earlier release writes no marker, so only the latter outlast a rotation of the CA during a rollback.
func listDerivedIDs(settings config.Node) ([]string, error) {
	var layout config.Topology
	var keys auth.Keys
	clusterIDs, err := config.DeriveClusterIDs(settings.Peer.CAFile)
	err = cmp.Or(err, config.LoadFile(settings.InitialMapFile, &layout), config.LoadFile(settings.SigningKeysFile, &keys))
	if err != nil {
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

// isDirectoryUsed also looks for the stores, because a copy of a directory may have omitted its empty files.
func isDirectoryUsed(directory string) (bool, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !os.IsNotExist(err) {
		return false, fmt.Errorf("read data_directory: %w", err)
	}
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), identityFilePrefix) || storage.IsStoreDirectory(entry.Name())
	}), nil
}

// newRefusal ends with the shell command that adopts the directory.
func (c clusterIdentity) newRefusal(reason string) error {
	return fmt.Errorf("data_directory %s %s; start with an empty directory or, only if it is this cluster's, adopt it with: touch %s",
		c.directory, reason, quoteShellWord(c.getMarkerPath(c.configuredIDs[0])))
}

func quoteShellWord(text string) string {
	if plainShellWordPattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func (c clusterIdentity) getMarkerPath(clusterID string) string {
	return filepath.Join(c.directory, config.ClusterMarkerPrefix+clusterID)
}

// writeMarkers keeps earlier markers, so a directory follows a rotation of the CA.
func (c clusterIdentity) writeMarkers() error {
	err := os.MkdirAll(c.directory, 0o700)
	if err != nil {
		return fmt.Errorf("create data_directory: %w", err)
	}
	for _, clusterID := range c.configuredIDs {
		file, err := os.OpenFile(c.getMarkerPath(clusterID), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err == nil {
			err = file.Close()
		}
		if err != nil && !os.IsExist(err) { // The marker of an adoption may belong to another user.
			return fmt.Errorf("mark data_directory: %w", err)
		}
	}
	return nil
}

// refreshClusterMarkers precedes the first write of a start, and follows a reload of the credentials.
func (n *node) refreshClusterMarkers() error {
	identity, err := checkClusterIdentity(n.settings, n.clusterIDs...)
	if err != nil {
		return err
	}
	n.clusterIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.clusterIDs, identity.storedIDs, identity.configuredIDs))))
	return identity.writeMarkers()
}

// checkReloadedCluster needs no data directory for this cluster's files, so that a full or failed disk does not prevent a rotation.
func (n *node) checkReloadedCluster() error {
	_, err := checkClusterIdentity(n.settings, n.clusterIDs...)
	return err
}
