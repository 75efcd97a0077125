package config

import (
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
)

const (
	// ClusterIDFileName is the file beside the initial map that holds the cluster's ID. It is not a key
	// of that map or of baton.yaml, because earlier releases refuse unknown keys.
	ClusterIDFileName = "cluster-id"
	// ClusterMarkerPrefix, followed by a cluster ID, names an empty file in a data directory.
	ClusterMarkerPrefix = "cluster-"
	// ClusterIDBytes is the size of a cluster ID, which is written in hexadecimal.
	ClusterIDBytes = 16
)

var clusterIDPattern = regexp.MustCompile(fmt.Sprintf(`^[0-9a-f]{%d}$`, 2*ClusterIDBytes))

// IsClusterID reports whether text has the syntax of a cluster ID.
func IsClusterID(text string) bool { return clusterIDPattern.MatchString(text) }

// ReadClusterID returns the cluster ID in directory, or "" if directory has no ClusterIDFileName.
func ReadClusterID(directory string) (string, error) {
	path := filepath.Join(directory, ClusterIDFileName)
	data, err := ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	clusterID := strings.TrimSpace(string(data))
	if err == nil && !IsClusterID(clusterID) {
		return "", fmt.Errorf("%s is malformed, expected %d hexadecimal digits", path, 2*ClusterIDBytes)
	}
	return clusterID, err
}

// DeriveClusterIDs returns one ID for each PEM certificate in caFile. They identify a cluster that
// was created without an ID.
func DeriveClusterIDs(caFile string) (clusterIDs []string, err error) {
	data, err := ReadTextFile(caFile)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		digest := sha256.Sum256(block.Bytes)
		clusterIDs = append(clusterIDs, fmt.Sprintf("%x", digest[:ClusterIDBytes]))
	}
	if len(clusterIDs) == 0 {
		return nil, fmt.Errorf("%s has no PEM certificate", caFile)
	}
	return clusterIDs, nil
}
