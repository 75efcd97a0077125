//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// rootVariable names a Debian root filesystem for the hosts. .ci/run shows how to create it.
	rootVariable = "BATON_TEST_ROOT_FILESYSTEM"
	// releaseVariable names the outputs of build-release without their extensions. It is set only inside the namespaces.
	releaseVariable = "BATON_TEST_RELEASE"
)

// TestMain builds a release, and runs the tests in namespaces that end with them.
func TestMain(m *testing.M) {
	if os.Getenv(releaseVariable) != "" {
		os.Exit(m.Run())
	}
	err := findMissingRequirement()
	if err != nil {
		fmt.Println("these tests require root, their programs and a root filesystem:", err)
		if os.Getenv("CI") == "true" {
			os.Exit(1)
		}
		return
	}
	err = runInNamespaces()
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func runInNamespaces() error {
	build := exec.Command("../scripts/build-release", "linux/"+runtime.GOARCH)
	build.Stderr = os.Stderr
	output, err := build.Output()
	if err != nil {
		return err
	}
	name, _, _ := strings.Cut(string(output), ".deb")
	release, err := filepath.Abs(filepath.Join("..", name))
	if err != nil {
		return err
	}
	command := exec.Command("unshare", append([]string{"--net", "--mount", "--cgroup", "--pid", "--kill-child", "--mount-proc"}, os.Args...)...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), releaseVariable+"="+release), os.Stdout, os.Stderr
	return command.Run()
}

func findMissingRequirement() error {
	for _, name := range []string{"ansible-playbook", "ip", "ssh", "systemd-nspawn", "umoci"} {
		_, err := exec.LookPath(name)
		if err != nil {
			return err
		}
	}
	if os.Getenv(rootVariable) == "" {
		return fmt.Errorf("%s is not set", rootVariable)
	}
	return exec.Command("unshare", "--net", "true").Run()
}

// shell runs scripts in one directory, which has the unpacked release archive and is first in the PATH.
type shell struct {
	t         *testing.T
	directory string
}

func newShell(t *testing.T) shell {
	s := shell{t, t.TempDir()}
	s.run(`tar -xzf "$RELEASE.tar.gz" --strip-components=1`)
	return s
}

func (s shell) createCommand(script string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), "sh", "-ec", script)
	command.Dir, command.WaitDelay = s.directory, time.Second
	command.Env = append(command.Environ(), "PATH="+s.directory+":"+os.Getenv("PATH"), "RELEASE="+os.Getenv(releaseVariable), "LC_ALL=C.UTF-8")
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
	var output bytes.Buffer
	command := s.createCommand(script)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() {
		_ = command.Wait() // The end of the test has killed it.
		if s.t.Failed() {
			s.t.Logf("%s\n%s", script, &output)
		}
	})
}

func (s shell) writeFile(name, text string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, name), []byte(text), 0o600))
}
