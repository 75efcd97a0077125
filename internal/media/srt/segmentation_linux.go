package srt

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// newSegmentControl returns sourceControl and the control message that splits a write into datagrams of segmentBytes.
func newSegmentControl(sourceControl []byte, segmentBytes int) []byte {
	const valueBytes = 2
	message := make([]byte, unix.CmsgSpace(valueBytes))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(valueBytes))
	binary.NativeEndian.PutUint16(message[unix.CmsgLen(0):], uint16(segmentBytes))
	return slices.Concat(sourceControl, message)
}
