package dial

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/core/uplink"
)

func getTCPProgress(descriptor uintptr) uplink.TCPProgress {
	info, err := unix.GetsockoptTCPConnectionInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return uplink.TCPProgress{}
	}
	return uplink.TCPProgress{LostPacketCount: int64(info.Txretransmitpackets), RoundTrip: time.Duration(info.Srtt) * time.Millisecond}
}
