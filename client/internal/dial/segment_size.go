package dial

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
)

const (
	// These fit the least MTU of IPv6, 1,280 bytes, and the least datagram size of IPv4, 576 bytes.
	smallSegmentBytes, minSegmentBytes = 1220, 536
	// smallSegmentDuration is how long the new connections of a path have small segments.
	smallSegmentDuration = 10 * time.Minute
	// minStallLossCount retransmissions tell a path that discards a packet from a slow node, whose kernel acks it.
	minStallLossCount = 2
	stallPollInterval = 250 * time.Millisecond
)

// segmentLimit makes the TCP segments of a path smaller when its TLS handshakes stall. Those have a connection's
// first large packets, which some carriers discard without an ICMP error. It is safe for concurrent use.
type segmentLimit struct {
	mutex                sync.Mutex
	smallUntil, minUntil time.Time
	// lostAt is the last time at which the path has discarded a segment that a new connection would not send.
	lostAt time.Time
}

// getMaxBytes returns the limit for a new connection, or 0.
func (l *segmentLimit) getMaxBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch now := time.Now(); {
	case now.Before(l.minUntil):
		return minSegmentBytes
	case now.Before(l.smallUntil):
		return smallSegmentBytes
	default:
		return 0
	}
}

// recordStall takes the segment size of the connection, and whether its handshake is retransmitted in vain.
func (l *segmentLimit) recordStall(segmentBytes int, isLost bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.smallUntil = time.Now().Add(smallSegmentDuration)
	if isLost && segmentBytes > minSegmentBytes {
		l.lostAt = time.Now()
		if segmentBytes <= smallSegmentBytes {
			l.minUntil = l.smallUntil
		}
	}
}

// recordSuccess follows a handshake. Its success with segments above the least size shows that a loss was random.
func (l *segmentLimit) recordSuccess(segmentBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if segmentBytes > minSegmentBytes {
		l.minUntil = time.Time{}
	}
}

// HasLostSegmentsSince reports that a handshake has stalled after startedAt because of its path, and that the next has smaller segments.
func (d *Dialer) HasLostSegmentsSince(startedAt time.Time) bool {
	return slices.ContainsFunc(d.paths, func(p *networkPath) bool {
		p.segmentLimit.mutex.Lock()
		defer p.segmentLimit.mutex.Unlock()
		return p.segmentLimit.lostAt.After(startedAt)
	})
}

// monitorHandshake runs handshake, and reports to the segmentLimit of the path.
func (l *Link) monitorHandshake(ctx context.Context, handshake func(context.Context) error) error {
	limit, earlierLossCount, segmentBytes := &l.dialer.paths[l.PathIndex].segmentLimit, l.GetTCPProgress().LostPacketCount, 0
	controlSocket(l.transport.Conn, func(descriptor uintptr) { segmentBytes = getSegmentSize(descriptor) })
	pending, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(l.getHandshakeTimeout(), func() {
		for isLost := false; !isLost && pending.Err() == nil; _ = clock.Wait(pending, stallPollInterval) {
			isLost = l.GetTCPProgress().LostPacketCount-earlierLossCount >= minStallLossCount
			limit.recordStall(segmentBytes, isLost)
		}
	}).Stop()
	err := handshake(ctx)
	if err == nil {
		limit.recordSuccess(segmentBytes)
	}
	return err
}
