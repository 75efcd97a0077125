// Package witnessfile implements witness.Memory with a mapped file on a memory-backed filesystem.
//
// The file starts with a SHA-256 of witness.Format, the kernel's boot ID, the file's inode number and
// the node's identity. A file with another header is cleared. The words follow in native byte order, and then
// a SHA-256 of the identity and the cluster's ID, by which a node finds its witness under any name. Release 4
// ignores that, and finds the file only under the name of GetPath.
package witnessfile

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
)

// maxSegmentCount takes 1 MiB. A node has about three open segments for each stream that it owns.
const maxSegmentCount = 1 << 15

const fileNamePrefix = "baton-witness-"

// File is a witness.Memory that one process has locked.
type File struct {
	words   []atomic.Uint64
	file    *os.File
	release func() error
}

// GetPath returns the path of the witness of a data directory: in the RuntimeDirectory of a systemd
// service, and otherwise in /dev/shm.
func GetPath(dataDirectory string) string {
	absolute, err := filepath.Abs(dataDirectory)
	if err == nil {
		dataDirectory = absolute
	}
	runtimeDirectory, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	digest := sha256.Sum256([]byte(dataDirectory))
	return filepath.Join(cmp.Or(runtimeDirectory, "/dev/shm"), fmt.Sprintf("%s%x", fileNamePrefix, digest[:8]))
}

// Len implements witness.Memory.
func (f *File) Len() int { return len(f.words) }

// Load implements witness.Memory.
func (f *File) Load(index int) uint64 { return f.words[index].Load() }

// Store implements witness.Memory.
func (f *File) Store(index int, value uint64) { f.words[index].Store(value) }

// Close unlocks the file, and leaves it for the next process.
func (f *File) Close() error {
	f.words = nil
	return f.release()
}
