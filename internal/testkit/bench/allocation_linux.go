package bench

import (
	"io/fs"
	"syscall"
)

// getAllocatedBytes returns the size of a file without its holes.
func getAllocatedBytes(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }
