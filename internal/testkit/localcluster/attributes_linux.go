package localcluster

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setChildTimerSlack gives the processes that this thread starts the TimerSlackNSec of
// deploy/baton.service.
func setChildTimerSlack() error {
	return unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0)
}

// NewChildAttributes makes a child process die with its parent, and keeps the terminal's signals
// from it, so that the parent decides the order of a shutdown.
func NewChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
