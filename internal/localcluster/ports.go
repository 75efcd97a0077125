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

// portBlock is the consecutive ports of one node. A listener on the first one is a lock that every
// local cluster on the machine respects, and that the kernel releases when its holder exits.
type portBlock struct {
	firstPort   int
	reservation net.Listener
}

// reservePorts reserves the block of earlierPeerAddress if there is one and it is free, or else any
// free block. The search starts at random, so a stopped cluster is likely to get its ports back.
func reservePorts(earlierPeerAddress string) (block portBlock, err error) {
	startIndex := rand.IntN(blockCount)
	if address, err := netip.ParseAddrPort(earlierPeerAddress); err == nil && address.Port() >= minPort {
		startIndex = int(address.Port()-minPort) / portsPerBlock
	}
	for step := range blockCount {
		block = portBlock{firstPort: minPort + (startIndex+step)%blockCount*portsPerBlock}
		if err = block.reserve(); err == nil {
			return block, nil
		}
	}
	return portBlock{}, fmt.Errorf("reserve %d consecutive ports between %d and %d: %w", portsPerBlock, minPort, maxPort, err)
}

func (b *portBlock) reserve() (err error) {
	if b.reservation, err = net.Listen("tcp", b.getAddress(reservationPort)); err != nil {
		return err
	}
	for index := reservationPort + 1; index < portsPerBlock; index++ {
		probe, err := net.Listen("tcp", b.getAddress(index))
		if err != nil {
			b.release()
			return err
		}
		probe.Close()
	}
	probe, err := net.ListenPacket("udp", b.getAddress(mediaPort))
	if err != nil {
		b.release()
		return err
	}
	return probe.Close()
}

func (b *portBlock) release() { b.reservation.Close() }

func (b *portBlock) getAddress(index int) string {
	return fmt.Sprintf("127.0.0.1:%d", b.firstPort+index)
}
