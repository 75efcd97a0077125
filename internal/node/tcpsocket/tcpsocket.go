// Package tcpsocket tunes and inspects the kernel's TCP state of a socket. It needs Linux; elsewhere
// every call fails.
package tcpsocket

import "time"

// SendState describes the sending side of a connection.
type SendState struct {
	PacketBytes int
	// WindowBytes is the congestion window.
	WindowBytes int
	// FreeWindowBytes is what a write can add without waiting for an acknowledgement.
	FreeWindowBytes int
	UnsentBytes     int
	// UnackedBytes were sent, and omit those that are selectively acknowledged.
	UnackedBytes int
	// IsReceiverFull says that the peer does not read. Before Linux 5.4 it is always true.
	IsReceiverFull bool
	// TimeoutCount is the number of retransmission timeouts since the last acknowledgement.
	TimeoutCount int
	// PacingRate is in bytes per second.
	PacingRate              float64
	RoundTrip, MinRoundTrip time.Duration
	// These count from the start of the connection. The packet counts wrap around.
	AckedBytes                        int64
	SentPackets, RetransmittedPackets uint32
}
