package localcluster

import "syscall"

// NewChildAttributes makes a child process die with its parent, and keeps the terminal's signals
// from it, so that the parent decides the order of a shutdown.
func NewChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
