//go:build unix

package fdtable

import (
	"math"

	"golang.org/x/sys/unix"
)

// GetLimit returns the number of descriptors that the process may open.
func GetLimit() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, math.MaxInt32))
}
