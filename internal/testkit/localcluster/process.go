package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const maxLogTailBytes = 4096

// Usage is the resources that a node has used over all its runs.
type Usage struct {
	// CPUTime is user plus system time.
	CPUTime      time.Duration
	PeakRSSBytes int64
}

// process is one run of a node. Node.mutex guards its flags.
type process struct {
	command            *exec.Cmd
	exited             chan struct{}
	isPaused           bool
	isExitExpected     bool
	hasStaleConditions bool
}

// Start starts the node's process. It does not wait until the node is ready.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return fmt.Errorf("node %s is already running", n.ID)
	}
	logFile, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	child := &process{command: exec.Command(n.Command[0], n.Command[1:]...), exited: make(chan struct{})}
	child.command.Stdout, child.command.Stderr, child.command.SysProcAttr = logFile, logFile, NewChildAttributes()
	started := make(chan error)
	go n.runProcess(child, started)
	err = <-started
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.ID, err)
	}
	n.process = child
	n.throttleTarget.setProcess(child.command.Process)
	return nil
}

func (n *Node) runProcess(child *process, started chan<- error) {
	// Linux sends the parent-death signal when the thread that started the child exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := setChildTimerSlack()
	if err == nil {
		err = child.command.Start()
	}
	started <- err
	if err != nil {
		return
	}
	_ = child.command.Wait() // ProcessState has the result.
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.exitedUsage.CPUTime += child.command.ProcessState.UserTime() + child.command.ProcessState.SystemTime()
	if !child.isExitExpected || child.command.ProcessState.ExitCode() > 0 {
		n.unexpectedExitCount++
	}
	n.process = nil
	close(child.exited)
}

// Kill sends SIGKILL and waits until the process has exited.
func (n *Node) Kill() error { return n.stopProcess(os.Kill) }

// Terminate sends SIGTERM and waits until the node has drained and exited.
func (n *Node) Terminate() error { return n.stopProcess(syscall.SIGTERM) }

// Reload sends SIGHUP, which makes the node read its key and certificate files again.
func (n *Node) Reload() error {
	return n.sendSignal(syscall.SIGHUP, func() error { return nil })
}

// Pause sends SIGSTOP.
func (n *Node) Pause() error {
	n.throttleTarget.setProcess(nil)
	return n.sendSignal(pauseSignal, func() error {
		n.process.isPaused = true
		return nil
	})
}

// Resume sends SIGCONT.
func (n *Node) Resume() error {
	return n.sendSignal(resumeSignal, func() error {
		n.process.isPaused = false
		n.throttleTarget.setProcess(n.process.command.Process)
		return n.reloadConditions()
	})
}

func (n *Node) stopProcess(signal os.Signal) error {
	n.GetUsage() // Records the peak RSS while it can still be read.
	var exited chan struct{}
	err := n.sendSignal(signal, func() error {
		n.process.isExitExpected, exited = true, n.process.exited
		return nil
	})
	if err == nil {
		<-exited
	}
	return err
}

// sendSignal sends signal and then calls update, both under the mutex.
func (n *Node) sendSignal(signal os.Signal, update func() error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return fmt.Errorf("node %s is not running", n.ID)
	}
	err := n.process.command.Process.Signal(signal)
	if err != nil {
		return fmt.Errorf("send signal %q to node %s: %w", signal, n.ID, err)
	}
	return update()
}

// GetPID returns the ID of the node's process, or 0 if it is not running.
func (n *Node) GetPID() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.command.Process.Pid
}

// CountUnexpectedExits returns how often the node failed, or exited without Kill or Terminate.
func (n *Node) CountUnexpectedExits() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.unexpectedExitCount
}

// GetUsage returns the node's usage so far. Without /proc it has only the CPU time of exited runs.
// The peak RSS is not taken from rusage, which includes the parent's at the time of the fork.
func (n *Node) GetUsage() Usage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return n.exitedUsage
	}
	entry, err := procfs.NewProc(n.process.command.Process.Pid)
	if err != nil {
		return n.exitedUsage
	}
	// Both results are zero if the process has just exited.
	stat, _ := entry.Stat()
	status, _ := entry.NewStatus()
	n.exitedUsage.PeakRSSBytes = max(n.exitedUsage.PeakRSSBytes, int64(status.VmHWM))
	usage := n.exitedUsage
	usage.CPUTime += time.Duration(stat.CPUTime() * float64(time.Second))
	return usage
}

// ReadLogTail returns the end of the node's log, for an error message.
func (n *Node) ReadLogTail() string {
	data, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	return string(data[max(0, len(data)-maxLogTailBytes):])
}
