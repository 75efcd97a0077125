//go:build linux

package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shell runs scripts in one directory, which has the unpacked release archive and is first in the PATH.
// They share namespaces of their own, so no process, mount or network device outlives the test.
type shell struct {
	t         *testing.T
	directory string
	// initPID is the first process of the namespaces. The kernel kills all others when it exits.
	initPID int
	// environment has further variables, as NAME=VALUE.
	environment []string
}

// newEmptyShell is like newShell without the release.
func newEmptyShell(t *testing.T) shell {
	s := shell{t: t, directory: t.TempDir()}
	s.initPID = startNamespaces(t) // Its cleanup precedes that of the directory, in which nodes write.
	return s
}

func newShell(t *testing.T) shell {
	s := newEmptyShell(t)
	s.run(`tar -xzf "$RELEASE.tar.gz" --strip-components=1`)
	return s
}

// startNamespaces returns a process that exits at the end of the test or of this process, which both close its input.
func startNamespaces(t *testing.T) (initPID int) {
	command := exec.Command("sh", "-ec", "mount --make-rprivate /; mount -t proc proc /proc; echo; exec cat")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS | syscall.CLONE_NEWCGROUP | syscall.CLONE_NEWPID}
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		input.Close()
		require.NoError(t, command.Wait())
	})
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err, "the namespaces did not start")
	return command.Process.Pid
}

func (s shell) createCommand(script string) *exec.Cmd {
	command := exec.Command("nsenter", "--target", strconv.Itoa(s.initPID), "--net", "--mount", "--cgroup", "--pid", "env", "--chdir", s.directory, "sh", "-ec", script)
	command.Env = append(os.Environ(), "PATH="+s.directory+":"+os.Getenv("PATH"), "RELEASE="+releasePath, "LC_ALL=C.UTF-8")
	command.Env = append(command.Env, s.environment...)
	return command
}

func (s shell) run(script string) string {
	s.t.Helper()
	output, err := s.createCommand(script).CombinedOutput()
	require.NoError(s.t, err, "%s\n%s", script, output)
	return string(output)
}

func (s shell) waitUntil(script string) {
	s.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		output, err := s.createCommand(script).CombinedOutput()
		if err == nil {
			return
		}
		require.True(s.t, time.Now().Before(deadline), "timeout before this succeeded: %s\n%s", script, output)
	}
}

// start runs script until the test ends, and then logs its output if the test has failed.
func (s shell) start(script string) {
	output, err := os.CreateTemp(s.directory, "*.log")
	require.NoError(s.t, err)
	defer output.Close()
	command := s.createCommand(script)
	command.Stdout, command.Stderr = output, output
	require.NoError(s.t, command.Start())
	go func() { _ = command.Wait() }() // The end of the namespaces kills it.
	s.t.Cleanup(func() {
		if s.t.Failed() {
			s.t.Logf("%s\n%s", script, s.run("cat "+filepath.Base(output.Name())))
		}
	})
}

func (s shell) writeFile(name, text string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, name), []byte(text), 0o600))
}
