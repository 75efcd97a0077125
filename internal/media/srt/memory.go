package srt

import (
	"sync/atomic"

	"github.com/covey-live/baton/protocol"
)

const (
	// Until a caller is accepted, its inbox holds only repeated handshakes.
	maxPendingCallers, maxPendingPackets = 4096, 8
	// Above maxNodePackets, about 256 MB, flow control limits each connection to minBufferedPackets,
	// which hold 1.8 s of a 6 Mbps stream.
	maxNodePackets     = 170_000
	minBufferedPackets = 1 << 10
)

var errNodeMemory = protocol.Errorf(protocol.CodeOverloaded, "the node holds more than %d SRT packets, and this caller has more than %d unacknowledged ones", 2*maxNodePackets, minBufferedPackets)

// memoryUsage counts the buffered packets of all connections of a listener.
type memoryUsage struct{ packetCount atomic.Int64 }

// chargeMemory fails for a caller that exceeds the reduced flow window at twice maxNodePackets.
func (c *connection) chargeMemory() error {
	count := len(c.buffer.held) + len(c.buffer.deliveries)
	nodeCount := c.memory.packetCount.Add(int64(count - c.chargedCount))
	c.chargedCount, c.buffer.isNodeFull = count, nodeCount > maxNodePackets
	if nodeCount > 2*maxNodePackets && len(c.buffer.held) > minBufferedPackets {
		return errNodeMemory
	}
	return nil
}
