package packetnet

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

// A frame is a struct virtio_net_hdr and an IP packet. With TCP segmentation offload, the packet
// stands for consecutive ones of at most MTU bytes, which saves a system call for each. The kernel
// does not verify the TCP checksum of such a frame, because the header marks it as offloaded.
type frame []byte

const (
	maxFrameBytes = ipOffset + 1<<16

	offloadTypeOffset = 1
	segmentSizeOffset = 4
	// transportStartOffset holds the length of the IP header.
	transportStartOffset = 6

	ipOffset          = 10
	ipLengthOffset    = ipOffset + 2
	ipChecksumOffset  = ipOffset + 10
	sourceOffset      = ipOffset + 12
	destinationOffset = ipOffset + 16
	protocolOffset    = ipOffset + 9
	protocolUDP       = 17

	// These are relative to the TCP header.
	tcpSequenceOffset     = 4
	tcpHeaderLengthOffset = 12
	tcpFlagsOffset        = 13
	tcpFlagsFINAndPSH     = 0x09
)

func (f frame) getAddresses() (source, destination netip.Addr, isIPv4 bool) {
	if f[ipOffset]>>4 != 4 {
		return source, destination, false
	}
	return netip.AddrFrom4([4]byte(f[sourceOffset:])), netip.AddrFrom4([4]byte(f[destinationOffset:])), true
}

// getLayout returns the offset of the payload, and its size in each packet but the last.
func (f frame) getLayout() (tcpOffset, payloadOffset, segmentSize int) {
	if f[offloadTypeOffset] == 0 {
		return 0, ipOffset, len(f)
	}
	tcpOffset = ipOffset + int(binary.NativeEndian.Uint16(f[transportStartOffset:]))
	return tcpOffset, tcpOffset + 4*int(f[tcpOffset+tcpHeaderLengthOffset]>>4), int(binary.NativeEndian.Uint16(f[segmentSizeOffset:]))
}

func (f frame) countPackets() int {
	_, payloadOffset, segmentSize := f.getLayout()
	return (len(f) - payloadOffset + segmentSize - 1) / segmentSize
}

func (f frame) getPacketSize(index int) int {
	_, payloadOffset, segmentSize := f.getLayout()
	return payloadOffset - ipOffset + min(segmentSize, len(f)-payloadOffset-index*segmentSize)
}

// copyPackets returns a frame of the packets from startIndex up to, but excluding, endIndex.
func (f frame) copyPackets(startIndex, endIndex int) frame {
	isLast := endIndex == f.countPackets()
	if startIndex == 0 && isLast {
		return slices.Clone(f)
	}
	tcpOffset, payloadOffset, segmentSize := f.getLayout()
	part := slices.Concat(f[:payloadOffset], f[payloadOffset+startIndex*segmentSize:min(len(f), payloadOffset+endIndex*segmentSize)])
	if endIndex-startIndex == 1 {
		part[offloadTypeOffset] = 0
	}
	if !isLast {
		part[tcpOffset+tcpFlagsOffset] &^= tcpFlagsFINAndPSH
	}
	sequence := part[tcpOffset+tcpSequenceOffset:]
	binary.BigEndian.PutUint32(sequence, binary.BigEndian.Uint32(sequence)+uint32(startIndex*segmentSize))
	binary.BigEndian.PutUint16(part[ipLengthOffset:], uint16(len(part)-ipOffset))
	binary.BigEndian.PutUint16(part[ipChecksumOffset:], 0)
	binary.BigEndian.PutUint16(part[ipChecksumOffset:], computeHeaderChecksum(part[ipOffset:tcpOffset]))
	return part
}

func computeHeaderChecksum(header []byte) uint16 {
	sum := 0
	for word := range slices.Chunk(header, 2) {
		sum += int(binary.BigEndian.Uint16(word))
	}
	return ^uint16((sum-1)%0xffff + 1)
}
