package transport

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

const (
	// stripeCount is the number of connections of a wide-area link. Their initial windows together
	// hold one chunk of a 6 Mbps stream.
	stripeCount = 6
	// maxLossBasedStripeCount applies without BBR, where a connection carries 5.6 Mbit/s at 80 ms and 0.1% loss.
	maxLossBasedStripeCount = 8 * stripeCount
	// maxAdditionalConnections limits the connections that a node has beyond the first of each link, in
	// both directions. The media and read lanes to and from 12 replica candidates need 240.
	// They also take at most an eighth of the file descriptors.
	maxAdditionalConnections = 400
	// idleTimeout is the time without a write after which a data link, or a connection that it opened
	// for a backlog, is closed.
	idleTimeout = 30 * time.Second
)

// getMinStripeCount keeps connections open to the peers that share segments with this node, because
// a dial during a failover would take two round trips. Any node may serve a reader.
func (q *sendQueue) getMinStripeCount() int {
	if media := q.peer.queues[env.LaneMedia]; q.lane != env.LaneBulk && media != nil && media.isConnected() {
		return stripeCount
	}
	return 1
}

// adjustStripeCount gives stripeCount connections to a link whose backlog would outlast a dial. Without
// BBR it adds as many again, while the path has no queue and the node has a quarter of its limit left.
func (t *Transport) adjustStripeCount(queue *sendQueue, link *link, now time.Time) {
	neededCount, freeCount := queue.getMinStripeCount(), t.maxAdditionalCount-int(t.additionalConnectionCount.Load())
	if link.isBlocked && queue.countSendableBytes()+link.striper.countBacklogBytes() > countWindowBytes(link.connections) {
		neededCount = stripeCount
		if first := link.connections[0]; !first.usesBBR && !first.stripe.IsReceiverFull && !link.striper.path.hasQueue() && freeCount > t.maxAdditionalCount/4 {
			neededCount = min((len(link.connections)/stripeCount+1)*stripeCount, maxLossBasedStripeCount)
		}
	}
	link.closeIdleStripes(neededCount, now.Add(-t.idleTimeout))
	if count := min(neededCount-len(link.connections), freeCount); count > 0 {
		t.startDials(queue, link, count)
	}
}

func countWindowBytes(connections []*connection) (byteCount int) {
	for _, c := range connections {
		if !c.stripe.isStalled {
			byteCount += c.stripe.WindowBytes
		}
	}
	return byteCount
}

// closeIdleStripes closes the last connections, down to minCount, if they are unused since idleTime.
func (l *link) closeIdleStripes(minCount int, idleTime time.Time) {
	for count := len(l.connections); count > minCount; count-- {
		last := l.connections[count-1]
		if last.stripe.lastWriteTime.After(idleTime) || last.openTime.After(idleTime) || last.stripe.AckedBytes < last.socket.writtenBytes.Load() {
			return
		}
		l.removeConnection(last)
		last.isDetached = true
		last.cancel()
	}
}
