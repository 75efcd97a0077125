package storage

import (
	"errors"
	"math"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const directIOFlag = unix.O_DIRECT

// ext4, XFS and Btrfs report corrupt metadata as EUCLEAN, and the block layer a critical target
// error as EREMOTEIO.
var platformDamageErrnos = []syscall.Errno{unix.EUCLEAN, unix.EREMOTEIO}

// reservedInodeCount is left to the logs, tables and manifests of the two databases.
const reservedInodeCount = 64

// GetDiskUsage reports no available space on a filesystem that has only reserved inodes.
func (f osFileSystem) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.CountSpareInodes(path) < 0 {
		usage.AvailBytes = 0
	}
	return usage, err
}

func (osFileSystem) CountSpareInodes(path string) int64 {
	var status unix.Statfs_t
	err := unix.Statfs(path, &status)
	if err != nil {
		return math.MaxInt64
	}
	return countSpareInodes(&status)
}

// countSpareInodes allows for a filesystem without a limit, such as Btrfs, which reports a total of 0.
func countSpareInodes(status *unix.Statfs_t) int64 {
	if status.Files == 0 {
		return math.MaxInt64
	}
	return int64(min(status.Ffree, math.MaxInt64)) - reservedInodeCount
}

func (osFileSystem) GetAllocatedBytes(path string) (int64, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return status.Blocks * 512, os.NewSyscallError("stat "+path, err)
}

// requestHugePages is a hint, which a kernel without free huge pages, or before 6.1, refuses.
func requestHugePages(data []byte) {
	clear(data) // Only mapped pages can be merged.
	_ = unix.Madvise(data, unix.MADV_COLLAPSE)
}

func (f osFile) SyncData() error {
	return f.runSyscall("fdatasync", unix.Fdatasync)
}

func (f osFile) DropCachedPages() error {
	return f.runSyscall("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) })
}

// dropCachedRange makes the next read of a synced range come from the device. A length of 0 means the rest of the file.
func dropCachedRange(file vfs.File, position, length int64) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), position, length, unix.FADV_DONTNEED))
}

func (f osFile) Allocate(position, length int64) error {
	return f.runSyscall("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, position, length) })
}

func (f osFile) PunchHole(position, length int64) error {
	return f.runSyscall("punch hole", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, position, length)
	})
}

// runSyscall restarts a call that a signal interrupted, as package os does.
func (f osFile) runSyscall(operation string, call func(descriptor int) error) error {
	for {
		err := call(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: operation, Path: f.Name(), Err: err}
		}
	}
}
