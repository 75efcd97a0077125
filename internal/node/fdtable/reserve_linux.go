// Package fdtable reports the limit of the process's file descriptor table, and grows the table
// before a burst of connections needs it.
package fdtable

import "golang.org/x/sys/unix"

// Reserve makes room for descriptorCount descriptors. Linux doubles the table on demand, and each
// doubling blocks every accept and dial of the process for an RCU grace period, about 30 ms.
// After a failure the table keeps growing on demand.
func Reserve(descriptorCount int) {
	highest := min(descriptorCount, GetLimit()) - 1
	duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest)
	if err == nil {
		_ = unix.Close(duplicate)
	}
}
