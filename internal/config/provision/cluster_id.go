package provision

import (
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"
	"time"

	"github.com/covey-live/baton/internal/config"
)

// createClusterID restores a missing ID from a node's directory, and otherwise gets one from newID.
func createClusterID(directory string, newID func(directory string) (config.ClusterID, error)) error {
	clusterID, err := config.ReadClusterID(directory)
	if clusterID.Value != "" || err != nil {
		return err
	}
	if copies := listNodeFiles(directory, config.ClusterIDFileName); len(copies) > 0 {
		clusterID, err = config.ReadClusterID(filepath.Dir(copies[0]))
	} else {
		clusterID, err = newID(directory)
	}
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(directory, config.ClusterIDFileName), clusterID.Encode(), os.O_SYNC)
}

func generateClusterID(string) (config.ClusterID, error) {
	data := make([]byte, config.ClusterIDBytes)
	_, err := rand.Read(data)
	return config.ClusterID{Value: hex.EncodeToString(data), GeneratedAt: time.Now()}, err
}

// deriveClusterID gives a cluster of an earlier release the ID that its nodes derive from the CA.
func deriveClusterID(directory string) (config.ClusterID, error) {
	derivedIDs, err := config.DeriveClusterIDs(filepath.Join(directory, config.CAFileName))
	if err != nil {
		return config.ClusterID{}, err
	}
	return config.ClusterID{Value: derivedIDs[0]}, nil
}
