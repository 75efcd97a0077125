package config

import (
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

const (
	// ClusterIDFileName is the file beside the initial map that holds the cluster's ID. It is not a key
	// of that map or of baton.yaml, because earlier releases refuse unknown keys.
	ClusterIDFileName = "cluster-id"
	// BootstrapFileName is an empty file beside the initial map or in the data directory, which lets one
	// start treat an empty disk as that of a new cluster.
	BootstrapFileName = "bootstrap"
	// ClusterMarkerPrefix, followed by a cluster ID, names an empty file in a data directory.
	ClusterMarkerPrefix = "cluster-"
	// ClusterIDBytes is the size of a cluster ID, which is written in hexadecimal.
	ClusterIDBytes = 16
)

var clusterIDPattern = regexp.MustCompile(fmt.Sprintf(`^[0-9a-f]{%d}$`, 2*ClusterIDBytes))

// IsClusterID reports whether text has the syntax of a cluster ID.
func IsClusterID(text string) bool { return clusterIDPattern.MatchString(text) }

// ClusterID is the content of ClusterIDFileName: Value and, unless it is derived from the CA, a space and
// GeneratedAt in RFC 3339.
type ClusterID struct {
	Value       string
	GeneratedAt time.Time
}

// Encode returns the content of ClusterIDFileName.
func (c ClusterID) Encode() []byte {
	if c.GeneratedAt.IsZero() {
		return fmt.Appendln(nil, c.Value)
	}
	return fmt.Appendln(nil, c.Value, c.GeneratedAt.UTC().Format(time.RFC3339Nano))
}

// ReadClusterID returns the cluster ID in directory, or the zero value if directory has no ClusterIDFileName.
func ReadClusterID(directory string) (clusterID ClusterID, err error) {
	path := filepath.Join(directory, ClusterIDFileName)
	data, err := ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return clusterID, nil
	} else if err != nil {
		return clusterID, err
	}
	value, generatedAt, isGenerated := strings.Cut(strings.TrimSpace(string(data)), " ")
	clusterID.Value = value
	if isGenerated {
		clusterID.GeneratedAt, err = time.Parse(time.RFC3339Nano, generatedAt)
	}
	if err != nil || !IsClusterID(value) {
		return ClusterID{}, fmt.Errorf("%s is malformed, expected %d hexadecimal digits and an optional time", path, 2*ClusterIDBytes)
	}
	return clusterID, nil
}

// ListClusterMarkers returns the cluster IDs with which dataDirectory is marked. It need not exist.
func ListClusterMarkers(dataDirectory string) (clusterIDs []string, err error) {
	entries, err := os.ReadDir(dataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read data_directory: %w", err)
	}
	for _, entry := range entries {
		if id, hasPrefix := strings.CutPrefix(entry.Name(), ClusterMarkerPrefix); hasPrefix && IsClusterID(id) {
			clusterIDs = append(clusterIDs, id)
		}
	}
	return clusterIDs, nil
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
