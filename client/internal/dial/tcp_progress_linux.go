package dial

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/core/uplink"
)

// getTCPProgress omits the retransmissions that the receiver has reported as duplicates.
func getTCPProgress(descriptor uintptr) uplink.TCPProgress {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return uplink.TCPProgress{}
	}
	return uplink.TCPProgress{LostPacketCount: max(0, int64(info.Total_retrans)-int64(info.Dsack_dups)), RoundTrip: time.Duration(info.Rtt) * time.Microsecond}
}
