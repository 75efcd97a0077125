package uplink

import "time"

const (
	// DefaultSegmentBytes is the payload of a TCP packet at an MTU of 1,500.
	DefaultSegmentBytes = 1448
	// An idle connection serves standbySegments of the largest chunk. Its first two windows have 30 segments, which
	// leaves room for the preceding chunk and the probe. See journal/handoff-resend.md.
	standbySegments       = 22
	maxStandbyConnections = 12
)

// TCPProperties describes the TCP connections of a path.
type TCPProperties struct {
	// SegmentBytes is the payload of a full packet.
	SegmentBytes int
	// ToleratesLoss is set for BBR. One such connection is faster than several, which overflow the queue.
	ToleratesLoss bool
}

// SetTCPProperties takes those of the connection that has opened last.
func (s *Scheduler) SetTCPProperties(pathIndex int, properties TCPProperties) {
	s.paths[pathIndex].tcp = properties
}

// CountStandbyConnections returns how many idle connections send a chunk of chunkBytes in two round trips.
func CountStandbyConnections(chunkBytes, segmentBytes int, roundTrip time.Duration) int {
	if roundTrip < minBurstRoundTrip {
		return 1
	}
	return min(1+chunkBytes/(standbySegments*segmentBytes), maxStandbyConnections)
}
