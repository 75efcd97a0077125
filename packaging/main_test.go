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

// rootVariable names a Debian root filesystem for the hosts. .ci/run shows how to create it.
const rootVariable = "BATON_TEST_ROOT_FILESYSTEM"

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
	for _, name := range []string{"ansible-playbook", "ip", "nsenter", "ssh", "systemd-nspawn", "umoci"} {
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
