package dial

import "golang.org/x/sys/unix"

// countLostPackets omits the retransmissions that the receiver has reported as duplicates.
func countLostPackets(descriptor uintptr) int64 {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return max(0, int64(info.Total_retrans)-int64(info.Dsack_dups))
}
