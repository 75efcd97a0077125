package packetnet

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

func createNamespace() (namespace *os.File, err error) {
	err = runOnThread(func() (err error) {
		err = unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			namespace, err = os.Open(threadNamespacePath)
		}
		return err
	})
	return namespace, err
}

func runInNamespace(namespace *os.File, task func() error) error {
	return runOnThread(func() error {
		err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET)
		if err != nil {
			return err
		}
		return task()
	})
}

// runOnThread lets task change the namespace of its thread, and restores it afterwards.
func runOnThread(task func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open(threadNamespacePath)
	if err != nil {
		return err
	}
	defer original.Close()
	restoreNamespace := func() error { return unix.Setns(int(original.Fd()), unix.CLONE_NEWNET) }
	err = restoreNamespace()
	if err != nil { // Checks the permission while that is still harmless.
		return err
	}
	defer func() {
		err := restoreNamespace()
		if err != nil {
			panic(err)
		}
	}()
	return task()
}

func openDeviceQueue(name string, isMultiQueue bool) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if isMultiQueue { // The kernel then allocates 256 queues, which holds its global network lock for up to seconds.
		request.SetUint16(request.Uint16() | unix.IFF_MULTI_QUEUE)
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	if err == nil {
		err = unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), name), nil
}
