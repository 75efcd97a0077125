// Package testenv provides the programs that tests run, and skips the tests that cannot or need not run.
package testenv

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// SkipSlowTest skips the test under -short. It is for one that takes about 1 s of CPU time or 4 s in all, or more.
func SkipSlowTest(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short skips slow tests")
	}
}

// RequireProgram returns the path of an installed program. If the program is missing, the test is
// skipped, or fails under CI=true.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	skipOrFail(t, fmt.Sprintf("the program %q", name), err)
	return path
}

// RequireNetworkNamespaces is like RequireProgram, for everything that package packetnet needs.
func RequireNetworkNamespaces(t testing.TB) {
	t.Helper()
	skipOrFail(t, "root, /dev/net/tun, iproute2 and util-linux", exec.Command("unshare", "--net", "ip", "tuntap", "add", "mode", "tun").Run())
}

func skipOrFail(t testing.TB, requirement string, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("CI=true requires %s: %v", requirement, err)
	} else if err != nil {
		t.Skipf("this test requires %s: %v", requirement, err)
	}
}

const (
	commandPackage      = "github.com/covey-live/baton/cmd/baton"
	sourceFilesTemplate = `{{if and .Module .Module.Main}}` +
		`{{range .GoFiles}}{{$.Dir}}/{{println .}}{{end}}{{range .EmbedFiles}}{{$.Dir}}/{{println .}}{{end}}{{end}}`
)

var buildDirectory string

// RunMain runs the tests of a package that uses BuildBaton, and then deletes the executable:
//
//	func TestMain(m *testing.M) { testenv.RunMain(m) }
func RunMain(m *testing.M) {
	var err error
	buildDirectory, err = os.MkdirTemp("", "baton-build-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	// No `baton publish` of a test may use the state directory of the user.
	err = errors.Join(os.Unsetenv("STATE_DIRECTORY"), os.Setenv("XDG_STATE_HOME", buildDirectory))
	if err != nil {
		panic(err)
	}
	m.Run()
}

var buildOnce = sync.OnceValues(func() (string, error) {
	executable := filepath.Join(buildDirectory, "baton")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", executable, commandPackage).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build cmd/baton: %w\n%s", err, output)
	}
	return executable, statSourceFiles()
})

// statSourceFiles makes the sources of the executable inputs of the test, so that `go test` does
// not reuse a cached result after one of them has changed.
func statSourceFiles() error {
	output, err := exec.Command("go", "list", "-buildvcs=false", "-deps", "-f", sourceFilesTemplate, commandPackage).Output()
	for path := range strings.Lines(string(output)) {
		_, err := os.Stat(strings.TrimSpace(path))
		if err != nil {
			return err
		}
	}
	return err
}

// BuildBaton builds cmd/baton once per test process and returns the path of the executable.
func BuildBaton(t testing.TB) string {
	t.Helper()
	if buildDirectory == "" {
		t.Fatal("testenv.BuildBaton requires a TestMain that calls testenv.RunMain")
	}
	executable, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return executable
}
