//go:build !linux

package bench

import "io/fs"

// getAllocatedBytes returns the size of a file. Nodes punch holes only on Linux.
func getAllocatedBytes(info fs.FileInfo) int64 { return info.Size() }
