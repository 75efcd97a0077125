package witnessfile

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// moveOwnWitness renames the witness of owner to path, if another data directory of that node has left it under
// another name. Otherwise each directory would keep a witness, which would verify it whatever the node did since.
func moveOwnWitness(path string, owner [sha256.Size]byte) error {
	entries, err := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		other := filepath.Join(filepath.Dir(path), entry.Name())
		if other != path && entry.Type().IsRegular() && strings.HasPrefix(entry.Name(), fileNamePrefix) {
			err = errors.Join(err, moveIfOwned(other, path, owner))
		}
	}
	return err
}

// moveIfOwned skips a file that this user cannot read, and one that a running process has locked.
func moveIfOwned(source, destination string, owner [sha256.Size]byte) error {
	file, err := os.OpenFile(source, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err == nil {
		defer file.Close()
		var stored [sha256.Size]byte
		_, _ = file.ReadAt(stored[:], int64(ownerOffset)) // A shorter file, as of release 4, has no owner.
		if stored == owner && lockPrivateFile(int(file.Fd())) == nil {
			return os.Rename(source, destination)
		}
	}
	return nil
}
