//go:build unix

package dial

import "golang.org/x/sys/unix"

// limitSegmentSize applies to both directions.
func limitSegmentSize(descriptor uintptr, segmentBytes int) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentBytes) // Not every system allows it before connect.
}

// getSegmentSize returns 0 if the size is unknown.
func getSegmentSize(descriptor uintptr) int {
	byteCount, _ := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
	return max(byteCount, 0)
}
