package witnessfile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/core/witness"
)

// ownerOffset is the end of the words.
var ownerOffset = sha256.Size + 8*witness.CountWords(maxSegmentCount)

// Open creates or opens the witness of a node, and leaves it at path. identity names the node and its initial map.
func Open(path, identity, clusterID string) (*File, error) {
	kernelBootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	owner := sha256.Sum256([]byte(identity + " " + clusterID))
	err = moveOwnWitness(path, owner)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	data, err := mapFile(int(file.Fd()), string(kernelBootID)+identity)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("witness file %s: %w", path, err), file.Close())
	}
	copy(data[ownerOffset:], owner[:])
	return &File{
		words:   unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&data[sha256.Size])), witness.CountWords(maxSegmentCount)),
		file:    file,
		release: func() error { return errors.Join(unix.Munmap(data), file.Close()) },
	}, nil
}

func lockPrivateFile(descriptor int) error {
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	if err != nil {
		return err
	}
	if int(status.Uid) != os.Geteuid() || status.Mode&0o077 != 0 || status.Nlink != 1 {
		return fmt.Errorf("expected a private file: uid=%d, mode=%#o, link_count=%d", status.Uid, status.Mode&0o777, status.Nlink)
	}
	err = unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB)
	if err != nil {
		return fmt.Errorf("locked by another process: %w", err)
	}
	return nil
}

func mapFile(descriptor int, identity string) ([]byte, error) {
	var filesystem unix.Statfs_t
	var status unix.Stat_t
	statErr := errors.Join(unix.Fstatfs(descriptor, &filesystem), unix.Fstat(descriptor, &status))
	if statErr != nil {
		return nil, statErr
	}
	if filesystem.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf("filesystem has type=%#x, expected tmpfs", filesystem.Type)
	}
	lockErr := lockPrivateFile(descriptor)
	if lockErr != nil {
		return nil, lockErr
	}
	// A store to an unallocated page of a full filesystem would raise SIGBUS.
	byteCount := ownerOffset + sha256.Size
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		err = unix.Fallocate(descriptor, 0, 0, int64(byteCount))
	}
	if err != nil {
		return nil, os.NewSyscallError("fallocate", err)
	}
	data, err := unix.Mmap(descriptor, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	if header := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", witness.Format, status.Ino, identity)); header != [sha256.Size]byte(data) {
		clear(data[:sha256.Size]) // First, so that a kill cannot leave a valid header on partly cleared words.
		clear(data[sha256.Size:])
		copy(data, header[:])
	}
	return data, nil
}
