package localcluster

import "syscall"

// Windows cannot pause a process: os.Process.Signal returns an error for these values.
const pauseSignal, resumeSignal = syscall.Signal(19), syscall.Signal(18)
