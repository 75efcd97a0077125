package node

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/config"
)

// checkDirectoryAccess refuses a directory that this process can neither write to nor create. It writes nothing.
func checkDirectoryAccess(directory string) error {
	directory = filepath.Clean(directory)
	_, err := os.Lstat(directory)
	if os.IsNotExist(err) && directory != filepath.Dir(directory) {
		if directory == config.ServiceDataDirectory {
			return nil // systemd creates it at the first start.
		}
		return checkDirectoryAccess(filepath.Dir(directory))
	}
	err = unix.Faccessat(unix.AT_FDCWD, directory, unix.W_OK|unix.X_OK, unix.AT_EACCESS)
	if err != nil {
		return fmt.Errorf("%s is not a writable directory: %w", directory, err)
	}
	return nil
}
