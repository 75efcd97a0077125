package dial

import (
	"time"
	"unsafe"

	"golang.org/x/sys/windows"

	"github.com/covey-live/baton/internal/core/uplink"
)

// tcpInfoControlCode is SIO_TCP_INFO.
const tcpInfoControlCode = windows.IOC_INOUT | windows.IOC_VENDOR | 39

// tcpInfo is TCP_INFO_v0, which has 88 bytes.
type tcpInfo struct {
	_                     uint32
	segmentBytes          uint32
	_                     [12]byte
	roundTripMicroseconds uint32
	_                     [44]byte
	retransmittedBytes    uint32
	_                     [16]byte
}

func getTCPProgress(descriptor uintptr) uplink.TCPProgress {
	var version, byteCount uint32
	var info tcpInfo
	err := windows.WSAIoctl(windows.Handle(descriptor), tcpInfoControlCode, (*byte)(unsafe.Pointer(&version)), uint32(unsafe.Sizeof(version)),
		(*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), &byteCount, nil, 0)
	if err != nil || info.segmentBytes == 0 {
		return uplink.TCPProgress{}
	}
	return uplink.TCPProgress{
		LostPacketCount: int64(info.retransmittedBytes / info.segmentBytes), RoundTrip: time.Duration(info.roundTripMicroseconds) * time.Microsecond,
	}
}
