package quicsocket

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxPacketBytes  = 1500
	maxControlBytes = 128
	// maxCallPackets keeps a call that Go's scheduler does not know of below about 0.2 ms.
	maxCallPackets = 128
)

// packet is the buffer of one datagram.
type packet struct {
	byteCount, controlByteCount int
	source                      netip.AddrPort

	name    unix.RawSockaddrInet6
	control [maxControlBytes]byte
	data    [maxPacketBytes]byte
}

// messageHeader is Linux's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	byteCount uint32
}

// messageReader keeps the arguments of recvmmsg between calls. x/net builds all of them for each call,
// allocates each source address, and makes the scheduler hand off the thread.
type messageReader struct {
	headers [maxCallPackets]messageHeader
	vectors [maxCallPackets]unix.Iovec
	// The headers from unpreparedCount on point to their packets.
	packets         [maxCallPackets]*packet
	unpreparedCount int
	// free takes the packets that the caller no longer uses.
	free []*packet
}

func newMessageReader() *messageReader { return &messageReader{unpreparedCount: maxCallPackets} }

// appendPackets makes one call. It waits for the first packet if shouldWait is set.
func (r *messageReader) appendPackets(packets []*packet, descriptor uintptr, shouldWait bool) ([]*packet, error) {
	for index := range r.unpreparedCount {
		r.prepareHeader(index)
	}
	var count uintptr
	var errno unix.Errno
	if shouldWait {
		count, _, errno = unix.Syscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&r.headers)), maxCallPackets, unix.MSG_WAITFORONE, 0, 0)
	} else {
		count, _, errno = unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&r.headers)), maxCallPackets, unix.MSG_DONTWAIT, 0, 0)
	}
	r.unpreparedCount = 0
	if errno == unix.EAGAIN || errno == unix.EINTR {
		return packets, nil
	} else if errno != 0 {
		return packets, errno
	}
	r.unpreparedCount = int(count)
	for index, p := range r.packets[:count] {
		p.byteCount, p.controlByteCount, p.source = int(r.headers[index].byteCount), int(r.headers[index].Controllen), decodeAddress(&p.name)
	}
	return append(packets, r.packets[:count]...), nil
}

func (r *messageReader) prepareHeader(index int) {
	if len(r.free) == 0 {
		r.free = append(r.free, new(packet))
	}
	p, header, vector := r.free[len(r.free)-1], &r.headers[index], &r.vectors[index]
	r.free, r.packets[index] = r.free[:len(r.free)-1], p
	vector.Base, header.Iov, header.Iovlen, header.Control = &p.data[0], vector, 1, &p.control[0]
	header.Name, header.Namelen = (*byte)(unsafe.Pointer(&p.name)), unix.SizeofSockaddrInet6
	vector.SetLen(maxPacketBytes)
	header.SetControllen(maxControlBytes)
}

// sendMessage never waits.
func sendMessage(descriptor uintptr, data, control []byte, target netip.AddrPort) unix.Errno {
	name, vector := encodeAddress(target), unix.Iovec{Base: unsafe.SliceData(data)}
	header := unix.Msghdr{Name: (*byte)(unsafe.Pointer(&name)), Namelen: unix.SizeofSockaddrInet6, Iov: &vector, Iovlen: 1, Control: unsafe.SliceData(control)}
	vector.SetLen(len(data))
	header.SetControllen(len(control))
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT)
	return errno
}

// decodeAddress takes the address of either family, and returns a zone as its interface's index.
func decodeAddress(name *unix.RawSockaddrInet6) netip.AddrPort {
	address := netip.AddrFrom16(name.Addr)
	if name.Family == unix.AF_INET {
		address = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(name)).Addr)
	} else if name.Scope_id != 0 {
		address = address.WithZone(strconv.FormatUint(uint64(name.Scope_id), 10))
	}
	return netip.AddrPortFrom(address, swapPortBytes(name.Port))
}

// encodeAddress reverses decodeAddress.
func encodeAddress(target netip.AddrPort) unix.RawSockaddrInet6 {
	name, address := unix.RawSockaddrInet6{Port: swapPortBytes(target.Port())}, target.Addr()
	if address.Is4() {
		name.Family, (*unix.RawSockaddrInet4)(unsafe.Pointer(&name)).Addr = unix.AF_INET, address.As4()
		return name
	}
	name.Family, name.Addr = unix.AF_INET6, address.As16()
	if address.Zone() != "" {
		interfaceIndex, _ := strconv.ParseUint(address.Zone(), 10, 32)
		name.Scope_id = uint32(interfaceIndex)
	}
	return name
}

// swapPortBytes converts between the byte orders of the host and the network.
func swapPortBytes(port uint16) uint16 {
	var encoded [2]byte
	binary.BigEndian.PutUint16(encoded[:], port)
	return binary.NativeEndian.Uint16(encoded[:])
}
