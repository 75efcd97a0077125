package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

// Indexes of a node's ports within its block.
const (
	reservationPort = iota
	clientPort
	mediaPort
	peerPort
	debugPort
	portsPerBlock
)

const (
	// minPort is above every port that browsers block.
	minPort = 10100
	// maxPort is the start of Linux's ephemeral range, where any outgoing connection could take a
	// dead node's port.
	maxPort    = 32768
	blockCount = (maxPort - minPort) / portsPerBlock
)

// PortBlock is the consecutive ports of one node. A listener on the first one is a lock that every
// local cluster on the machine respects, and that the kernel releases when its holder exits.
type PortBlock struct {
	firstPort   int
	reservation net.Listener
}

// ReservePorts reserves the block of earlierPeerAddress if there is one and it is free, or else any
// free block. The search starts at random, so a stopped cluster is likely to get its ports back.
func ReservePorts(earlierPeerAddress string) (block PortBlock, err error) {
	startIndex := rand.IntN(blockCount)
	address, parseErr := netip.ParseAddrPort(earlierPeerAddress)
	if parseErr == nil && address.Port() >= minPort {
		startIndex = int(address.Port()-minPort) / portsPerBlock
	}
	for step := range blockCount {
		block = PortBlock{firstPort: minPort + (startIndex+step)%blockCount*portsPerBlock}
		err = block.reserve()
		if err == nil {
			return block, nil
		}
	}
	return PortBlock{}, fmt.Errorf("reserve %d consecutive ports between %d and %d: %w", portsPerBlock, minPort, maxPort, err)
}

func (b *PortBlock) reserve() (err error) {
	defer LockForks()() // A child would keep a probe's port bound.
	b.reservation, err = net.Listen("tcp", b.getAddress(reservationPort))
	if err != nil {
		return err
	}
	for index := reservationPort + 1; index < portsPerBlock; index++ {
		probe, err := net.Listen("tcp", b.getAddress(index))
		if err != nil {
			b.Release()
			return err
		}
		probe.Close()
	}
	for _, index := range []int{clientPort, mediaPort} {
		probe, err := net.ListenPacket("udp", b.getAddress(index))
		if err != nil {
			b.Release()
			return err
		}
		probe.Close()
	}
	return nil
}

// Release ends the reservation.
func (b PortBlock) Release() { b.reservation.Close() }

// GetPort returns a port of the block. Indexes 1 to 4 are free to use.
func (b PortBlock) GetPort(index int) int { return b.firstPort + index }

func (b *PortBlock) getAddress(index int) string { return Host{}.formatAddress(*b, index) }
