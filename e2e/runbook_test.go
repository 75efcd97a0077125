//go:build linux

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config/provision"
)

const (
	// The releases are scripts that implement only `version` and `config check`.
	previousRelease = "#!/bin/sh\necho baton version 0.4 stub\n! grep new_key \"$ROOT/etc/baton/baton.yaml\"\n"
	nextRelease     = "#!/bin/sh\necho baton version 0.5 stub\n"

	installedBinary        = "usr/local/bin/baton"
	installedConfiguration = "etc/baton/baton.yaml"
)

// runRunbook runs the remote commands below a heading of docs/operations.md, with root in place of "/".
func runRunbook(t *testing.T, root, heading string) error {
	match := regexp.MustCompile(`(?s)# ` + heading + `\n.*?<<'END'(\n.*?)\nEND`).FindSubmatch(readFile(t, "../docs/operations.md"))
	require.NotNil(t, match, heading)
	// The shell writes the executables, because a concurrent fork of this process could keep one open for writing.
	const prelude = `systemctl() { :; }; sysctl() { :; }; printf %s "$RELEASE" >baton; chmod +x baton
		install ` + installedBinary + ` copy; mv copy ` + installedBinary + "; "
	script := prelude + strings.NewReplacer(" /", ` "$ROOT"/`, "\n/", "\n\"$ROOT\"/").Replace(string(match[1]))
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir, command.Env = root, append(os.Environ(), "ROOT="+root, "RELEASE="+nextRelease)
	output, err := command.CombinedOutput()
	t.Logf("%s: %s", heading, output)
	return err
}

func TestRollbackRunbookKeepsTheCurrentSettings(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		upgradeCount              int
		settings, expectedRelease string
	}{
		"longer retention": {1, "retention: {max_age: 720h}", previousRelease},
		"repeated upgrade": {2, "retention: {max_age: 1h}", previousRelease},
		"unknown key":      {1, "new_key: 1", nextRelease},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			for path, text := range map[string]string{
				installedBinary: previousRelease, installedConfiguration: "retention: {max_age: 1h}",
				"etc/systemd/system/baton.service": "", "etc/sysctl.d/60-baton.conf": "", "baton.service": "", "60-baton.conf": "",
			} {
				require.NoError(t, provision.WriteFile(filepath.Join(root, path), []byte(text)))
			}
			for range test.upgradeCount {
				require.NoError(t, runRunbook(t, root, "Restart or upgrade"))
			}
			require.NoError(t, provision.WriteFile(filepath.Join(root, installedConfiguration), []byte(test.settings)))

			err := runRunbook(t, root, "Roll back")
			require.Equal(t, test.expectedRelease == previousRelease, err == nil, err)
			require.Equal(t, test.expectedRelease, string(readFile(t, filepath.Join(root, installedBinary))))
			require.Equal(t, test.settings, string(readFile(t, filepath.Join(root, installedConfiguration))))
		})
	}
}
