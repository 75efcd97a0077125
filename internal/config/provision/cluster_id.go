package provision

import (
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"

	"github.com/covey-live/baton/internal/config"
)

func generateClusterID() string {
	data := make([]byte, config.ClusterIDBytes)
	_, _ = rand.Read(data) // It never fails.
	return hex.EncodeToString(data)
}

func writeClusterID(directory, clusterID string) error {
	return replaceFile(filepath.Join(directory, config.ClusterIDFileName), []byte(clusterID+"\n"), os.O_SYNC)
}

// deriveMissingClusterID gives a cluster of an earlier release the ID that its nodes derive from the CA.
func deriveMissingClusterID(directory string) error {
	if clusterID, err := config.ReadClusterID(directory); clusterID != "" || err != nil {
		return err
	}
	derivedIDs, err := config.DeriveClusterIDs(filepath.Join(directory, config.CAFileName))
	if err != nil {
		return err
	}
	return writeClusterID(directory, derivedIDs[0])
}
