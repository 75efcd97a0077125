package cluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/promisecheck/history"
)

const (
	dataDirectory     = "data"
	snapshotDirectory = "snapshot"
	witnessDirectory  = "runtime"
	readinessTimeout  = 90 * time.Second
)

// baseSettings makes rolls and repair frequent. Every release has these keys.
const baseSettings = `max_cpu_count: 3
drain_timeout: 5s
storage: {max_segment_size: 8MiB, max_segment_age: 15s}
repair: {audit_delay: 2s}
debug: {listen: "127.0.0.1:6060", conditions_file: conditions.json}
`

// Node is one node across its restarts. One goroutine at a time controls it.
type Node struct {
	Name, URL string
	Host      *packetnet.Host
	// Executable is used by the next start.
	Executable string

	index                   int
	site, region, directory string
	history                 *history.History
	localClient             *http.Client
	process                 *Process
}

// Process is a child process that does not outlive this one.
type Process struct {
	// Exited is closed once Error is set.
	Exited chan struct{}
	Error  error

	command    *exec.Cmd
	wasStopped atomic.Bool
}

// StartProcess runs arguments on host. It appends the output to logPath. input may be nil.
func StartProcess(host *packetnet.Host, arguments, environment []string, input io.Reader, logPath string) *Process {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	PanicOnError(err)
	defer logFile.Close()
	arguments = host.WrapCommand(arguments...)
	p := &Process{command: exec.Command(arguments[0], arguments[1:]...), Exited: make(chan struct{})}
	p.command.Stdin, p.command.Stdout, p.command.Stderr = input, logFile, logFile
	p.command.Env = append(os.Environ(), environment...)
	p.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go func() {
		// Linux sends Pdeathsig when the thread that started the child exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		started <- p.command.Start()
		p.Error = p.command.Wait()
		close(p.Exited)
	}()
	PanicOnError(<-started)
	return p
}

// Stop sends signal, and waits until the process has exited.
func (p *Process) Stop(signal syscall.Signal) {
	p.wasStopped.Store(true)
	p.sendSignal(signal)
	<-p.Exited
}

// sendSignal ignores a process that has exited.
func (p *Process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// PanicOnError aborts a run whose own machine fails, since it can have no verdict.
func PanicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

// GetEndpoint returns the address of the node with port.
func (n *Node) GetEndpoint(port string) string { return getAddress(n.index).String() + ":" + port }

// GetPath returns the path of a file in the node's configuration directory.
func (n *Node) GetPath(name string) string { return filepath.Join(n.directory, name) }

func (n *Node) writeFile(name, content string) {
	PanicOnError(os.WriteFile(n.GetPath(name), []byte(content), 0o600))
}

func (n *Node) removeDirectories(names ...string) {
	for _, name := range names {
		PanicOnError(os.RemoveAll(n.GetPath(name)))
	}
}

func (n *Node) recordFailure(description string) {
	history.Append(n.history, &n.history.NodeFailures, fmt.Sprintf("node %s at %v: %s; see %s", n.Name, n.history.Now(), description, n.GetPath("node.log")))
}

func (n *Node) start() {
	PanicOnError(os.MkdirAll(n.GetPath(witnessDirectory), 0o700))
	process := StartProcess(n.Host, []string{n.Executable, "node", "--config", n.GetPath("baton.yaml")},
		[]string{"RUNTIME_DIRECTORY=" + n.GetPath(witnessDirectory)}, nil, n.GetPath("node.log"))
	n.process = process
	go func() {
		<-process.Exited
		if !process.wasStopped.Load() || process.command.ProcessState.ExitCode() > 0 {
			n.recordFailure(fmt.Sprintf("exited with %v", process.Error))
		}
	}()
}

func (n *Node) kill() {
	if n.process != nil {
		n.process.Stop(syscall.SIGKILL)
	}
}

func (n *Node) terminate() { n.process.Stop(syscall.SIGTERM) }

// saveSnapshot requires a stopped node.
func (n *Node) saveSnapshot() {
	n.removeDirectories(snapshotDirectory)
	_, err := runCommand(n.directory, "cp", "--archive", "--sparse=always", dataDirectory, snapshotDirectory)
	PanicOnError(err)
}

func (n *Node) restoreSnapshot() {
	n.removeDirectories(dataDirectory)
	PanicOnError(os.Rename(n.GetPath(snapshotDirectory), n.GetPath(dataDirectory)))
}

func (n *Node) setSyncDelay(delay time.Duration) {
	n.writeFile("conditions.json", fmt.Sprintf(`{"sync_delay_ns": %d}`, delay))
	n.callUntilSuccess(http.MethodPost, "http://127.0.0.1:6060/debug/conditions/reload")
}

func (n *Node) waitUntilReady() bool { return n.callUntilSuccess(http.MethodGet, n.URL+"/readyz") }

// callUntilSuccess sends requests from the node's own host, and records a failure after readinessTimeout.
func (n *Node) callUntilSuccess(method, url string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	PanicOnError(err)
	var lastBody []byte
	for ctx.Err() == nil {
		response, err := n.localClient.Do(request)
		if err == nil {
			lastBody, _ = io.ReadAll(response.Body)
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return true
			}
		}
		select {
		case <-n.process.Exited:
			cancel()
		case <-time.After(100 * time.Millisecond):
		}
	}
	n.recordFailure(fmt.Sprintf("%s did not succeed within %v: %s", url, readinessTimeout, lastBody))
	return false
}
