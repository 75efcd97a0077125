//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// .ci/run shows how to create what these variables name.
const (
	// rootVariable names a Debian root filesystem for the hosts.
	rootVariable = "BATON_TEST_ROOT_FILESYSTEM"
	// previousVariable names the executable of release 0.4.
	previousVariable = "BATON_TEST_PREVIOUS_EXECUTABLE"
	// oldestAnsibleVariable and newestAnsibleVariable name the ansible-playbook of the supported versions.
	oldestAnsibleVariable = "BATON_TEST_OLDEST_ANSIBLE"
	newestAnsibleVariable = "BATON_TEST_NEWEST_ANSIBLE"
)

// releasePath names the outputs of build-release without their extensions.
var releasePath string

func TestMain(m *testing.M) {
	err := findMissingRequirement()
	if err != nil {
		fmt.Println("these tests require root, their programs and a root filesystem:", err)
		if os.Getenv("CI") == "true" {
			os.Exit(1)
		}
		return
	}
	releasePath, err = buildRelease()
	if err != nil {
		fmt.Println("build a release:", err)
		os.Exit(1)
	}
	m.Run()
}

// runWithEachAnsible runs test in parallel subtests. ansible is the path of ansible-playbook.
func runWithEachAnsible(t *testing.T, test func(t *testing.T, ansible string)) {
	for name, variable := range map[string]string{"oldest": oldestAnsibleVariable, "newest": newestAnsibleVariable} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, os.Getenv(variable))
		})
	}
}

func buildRelease() (path string, err error) {
	build := exec.Command("../scripts/build-release", "linux/"+runtime.GOARCH)
	build.Stderr = os.Stderr
	output, err := build.Output()
	if err != nil {
		return "", err
	}
	name, _, _ := strings.Cut(string(output), ".deb")
	return filepath.Abs(filepath.Join("..", name))
}

func findMissingRequirement() error {
	for _, name := range []string{"curl", "ip", "nsenter", "ssh", "systemd-nspawn", "umoci"} {
		_, err := exec.LookPath(name)
		if err != nil {
			return err
		}
	}
	for _, name := range []string{rootVariable, previousVariable, oldestAnsibleVariable, newestAnsibleVariable} {
		if os.Getenv(name) == "" {
			return fmt.Errorf("%s is not set", name)
		}
	}
	return exec.Command("unshare", "--net", "true").Run()
}
