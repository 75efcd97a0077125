package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

// findStateDirectory returns the user's directory for Baton's local state. It may not exist yet.
func findStateDirectory() string {
	if directories := filepath.SplitList(os.Getenv("STATE_DIRECTORY")); len(directories) > 0 { // systemd sets it.
		return directories[0]
	}
	base, err := os.Getenv("XDG_STATE_HOME"), error(nil)
	switch {
	case filepath.IsAbs(base):
	case runtime.GOOS == "windows":
		base, err = os.UserCacheDir() // %LocalAppData%
	case runtime.GOOS == "darwin":
		base, err = os.UserConfigDir() // ~/Library/Application Support
	default:
		base, err = os.UserHomeDir()
		base = filepath.Join(base, ".local", "state")
	}
	if err != nil {
		return filepath.Join(os.TempDir(), fmt.Sprint("baton-", os.Geteuid()))
	}
	return filepath.Join(base, "baton")
}
