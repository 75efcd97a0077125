package witnessfile

import (
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The kernel gives its initial namespaces fixed inode numbers.
const (
	hostPIDNamespace = "pid:[4026531836]"
	hostIPCNamespace = "ipc:[4026531839]"
)

// CheckPersistence returns an error unless the filesystem of f exists outside this process's mount
// namespace. A container runtime mounts a new tmpfs at each start, and always mounts all of it.
func (f *File) CheckPersistence() error {
	mount, err := f.findMount()
	if err != nil {
		return fmt.Errorf("find the mount of %s: %w", f.file.Name(), err)
	}
	if isBindMount := mount.Root != "/"; isBindMount || isMountedOnHost(mount) || isHostSharedMemory(mount) {
		return nil
	}
	return fmt.Errorf("the tmpfs at %s is not known to be the host's: mount a directory below the host's /run, and set RUNTIME_DIRECTORY to it", mount.MountPoint)
}

func (f *File) findMount() (*procfs.MountInfo, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	descriptor, err := self.FDInfo(strconv.Itoa(int(f.file.Fd())))
	if err != nil {
		return nil, err
	}
	mounts, err := self.MountInfo()
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(mounts, func(mount *procfs.MountInfo) bool { return strconv.Itoa(mount.MountID) == descriptor.MntID })
	if index < 0 {
		return nil, fmt.Errorf("mountinfo has no mount_id=%s", descriptor.MntID)
	}
	return mounts[index], nil
}

// isMountedOnHost reports whether the host's init process has the same filesystem at the same path.
func isMountedOnHost(mount *procfs.MountInfo) bool {
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	initMounts, _ := procfs.GetProcMounts(1)
	return namespace == hostPIDNamespace && slices.ContainsFunc(initMounts, func(other *procfs.MountInfo) bool {
		return other.MajorMinorVer == mount.MajorMinorVer && other.MountPoint == mount.MountPoint
	})
}

// isHostSharedMemory reports whether mount is the /dev/shm that a container gets with the host's IPC
// namespace. A tmpfs that was mounted over it for this container is not older than the container's PID 1.
func isHostSharedMemory(mount *procfs.MountInfo) bool {
	if namespace, _ := os.Readlink("/proc/self/ns/ipc"); namespace != hostIPCNamespace || mount.MountPoint != "/dev/shm" {
		return false
	}
	var root unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, mount.MountPoint, 0, unix.STATX_BTIME, &root)
	if err != nil || root.Mask&unix.STATX_BTIME == 0 {
		return false
	}
	initStartSeconds, err := getInitStartSeconds()
	const roundingSeconds = 2 // Btime.Sec is a coarse clock's reading, rounded down.
	return err == nil && float64(root.Btime.Sec+roundingSeconds) < initStartSeconds
}

// getInitStartSeconds returns the Unix time at which PID 1 started, up to 1 s early.
func getInitStartSeconds() (float64, error) {
	process, err := procfs.NewProc(1)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	if err != nil {
		return 0, err
	}
	return stat.StartTime()
}
