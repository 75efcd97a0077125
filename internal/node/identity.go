package node

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const identityFilePrefix = "identity-"

func formatIdentity(self topology.NodeID, initialMap *topology.Map) string {
	digest := sha256.New()
	fmt.Fprintf(digest, "%q", self)
	for _, member := range initialMap.Nodes {
		fmt.Fprintf(digest, "%q%q", member.ID, member.Region)
	}
	return fmt.Sprintf("%s%x", identityFilePrefix, digest.Sum(nil)[:8])
}

func claimDataDirectory(directory string, self topology.NodeID, initialMap *topology.Map) error {
	err := os.MkdirAll(directory, 0o700)
	if err != nil {
		return fmt.Errorf("create data_directory: %w", err)
	}
	err = checkDataDirectory(directory, self, initialMap)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, formatIdentity(self, initialMap)), nil, 0o600)
}

// checkDataDirectory refuses a directory that another node wrote, or that was written under an
// initial map that assigns shards differently: two such maps have quorums that do not intersect.
// The identity is the name of an empty file, so a crash cannot leave a partial one.
func checkDataDirectory(directory string, self topology.NodeID, initialMap *topology.Map) error {
	expectedName := formatIdentity(self, initialMap)
	entries, err := os.ReadDir(directory)
	if err != nil && !os.IsNotExist(err) {
		return fmt.Errorf("read data_directory: %w", err)
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), identityFilePrefix) && entry.Name() != expectedName {
			return fmt.Errorf("data_directory %s was not written by node %s with this initial_map_file: check the certificate, and restore the original initial map", directory, self)
		}
	}
	return nil
}
