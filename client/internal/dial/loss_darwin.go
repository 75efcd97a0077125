package dial

import "golang.org/x/sys/unix"

func countLostPackets(descriptor uintptr) int64 {
	info, err := unix.GetsockoptTCPConnectionInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return 0
	}
	return int64(info.Txretransmitpackets)
}
