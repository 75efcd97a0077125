package localcluster

import (
	"os"
	"syscall"
)

// LockForks blocks the creation of child processes until unlock is called. A child holds a copy of each
// open descriptor until its exec, even if this process has closed it.
func LockForks() (unlock func()) {
	// The first lookup or start of a process tests pidfd support with a clone that ignores ForkLock.
	self, err := os.FindProcess(os.Getpid())
	if err == nil {
		_ = self.Release() // It only closes the pidfd.
	}
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}
