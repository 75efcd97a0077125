package world

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/eventqueue"
)

const (
	// initialWindowBytes is ten packets of one TCP connection.
	initialWindowBytes = 14_600
	// maxBurstBytes cross a link, or are lost, together.
	maxBurstBytes = 64 << 10
	// maxQueueDelay is the drop-tail queue in front of a node's SendBandwidth and ReceiveBandwidth.
	maxQueueDelay = 50 * time.Millisecond
	// minRetransmissionTimeout applies to a loss that no later burst reveals.
	minRetransmissionTimeout = 200 * time.Millisecond
	// A loss leaves lossFactor of the window. For lossMemory it then grows by recoveryGain per round trip.
	lossFactor, recoveryGain, lossMemory = 0.7, 0.1, 2 * time.Second

	// Between nodes, each lane but the first has laneSocketCount sockets, which close after laneIdleTimeout.
	// Package transport opens fewer within a site and for a lane without a backlog that leads to no replica candidate. The
	// model also omits its limit of 400 additional sockets, and its redials. See journal/peer-links.md.
	laneSocketCount, laneIdleTimeout = 6, 30 * time.Second
)

var (
	dialsMetric           = env.Metric{Name: "sim_dials"}
	retransmissionsMetric = env.Metric{Name: "sim_retransmitted_bytes"}
)

// Connection is one direction of one or more TCP sockets that deliver in one order. It has slow start,
// loses what overflows the queue of either node, and costs both CPU time.
type Connection struct {
	world *World
	// from and to are nil for a client, which has no limits.
	from, to      *Node
	latency       time.Duration
	batchInterval time.Duration

	// unsent holds the messages from the one that contains sentBytes on.
	unsent                 []message
	queuedBytes, sentBytes int
	// inFlight holds the bursts without an acknowledgement. Those before deliveredCount have a delivery time.
	inFlight                      []*burst
	inFlightBytes, deliveredCount int
	deliveredAt                   time.Duration

	minWindow, window float64
	// sendableAt follows the handshake, and lossAt is the latest reduction of the window.
	sendableAt, lossAt, usedAt time.Duration
	isWaiting                  bool
	// nextPacketAt ends the batch that shares one packet in a Tunnel.
	nextPacketAt time.Duration

	sendBatcher, receiveBatcher batcher
	// reader is nil for the control lane, whose messages never wait in the socket.
	reader *goroutine
}

type message struct {
	// end is the value of sentBytes once the message is sent.
	end, byteCount int
	deliver        func()
	priority       eventqueue.Priority
}

type burst struct {
	byteCount int
	// arrivesAt is 0 while the burst is lost.
	arrivesAt time.Duration
	// messages end in this burst.
	messages []message
}

// NewConnection returns a connection whose handshake is complete.
func (w *World) NewConnection(from, to *Node, latency time.Duration, socketCount int) *Connection {
	window := float64(socketCount * initialWindowBytes)
	return &Connection{world: w, from: from, to: to, latency: latency, minWindow: window / 2, window: window, lossAt: -lossMemory, usedAt: w.now, reader: &goroutine{}}
}

func (n *Node) chargeHandshakes(count int) {
	n.metrics.Add(&dialsMetric, count)
	n.CPU.charge(time.Duration(count) * handshakeCost)
}

// AcceptHandshake runs done after a client's handshake, unless isAbandoned holds at its turn. Handshakes get
// handshakeShare of the CPU, as under package connlimit.
func (n *Node) AcceptHandshake(isAbandoned func() bool, done func()) {
	b := n.boot
	b.handshakes = append(b.handshakes, handshake{isAbandoned, done})
	if len(b.handshakes) == 1 {
		b.runHandshakes()
	}
}

type handshake struct {
	isAbandoned func() bool
	done        func()
}

func (b *boot) runHandshakes() {
	for ; len(b.handshakes) > 0; b.handshakes = b.handshakes[1:] {
		if b.handshakes[0].isAbandoned() {
			continue
		}
		b.node.chargeHandshakes(1)
		b.handshakes[0].done()
		if b.node.CPU.Cores > 0 {
			b.scheduleCompletion(time.Duration(float64(handshakeCost)/handshakeShare/b.node.CPU.Cores), func() {
				b.handshakes = b.handshakes[1:]
				b.runHandshakes()
			})
			return
		}
	}
}

// CountPeerSockets returns the open sockets from and to the node, apart from one for each peer.
func (n *Node) CountPeerSockets() (count int) {
	for _, peer := range n.world.Nodes {
		for _, direction := range []*link{n.getLink(peer), peer.getLink(n)} {
			for _, lane := range direction.connections[env.LaneControl+1:] {
				if lane != nil && lane.isOpen() {
					count += laneSocketCount
				}
			}
		}
	}
	return count
}

func (c *Connection) isOpen() bool { return c.world.now < c.usedAt+laneIdleTimeout }

// sendOnConnection reports whether the packet is within the limits of its lane.
func (l *link) sendOnConnection(packet Packet) bool {
	w, lane, byteCount := l.from.world, packet.Message.Route().Lane, env.CountQueuedBytes(packet.Message)
	c := l.connections[lane]
	switch latency := w.Network.getLatency(l); {
	case lane == env.LaneControl && c == nil:
		c = w.NewConnection(l.from, l.to, latency, 1)
		c.batchInterval, c.reader = controlBatchInterval, nil
	case lane != env.LaneControl && (c == nil || !c.isOpen()):
		c = w.NewConnection(l.from, l.to, latency, laneSocketCount)
		if media := l.connections[env.LaneMedia]; lane == env.LaneRead && (media == nil || !media.isOpen()) {
			c.window = initialWindowBytes // The other sockets are dialed only behind a backlog.
		}
		c.batchInterval, c.sendableAt, c.reader.maxTurnCost = mediaBatchInterval, w.now+4*latency, batchTurnCost
		l.from.CPU.charge(laneSocketCount * handshakeCost)
		l.to.chargeHandshakes(laneSocketCount)
	case c.queuedBytes-c.sentBytes+byteCount > lane.GetMaxQueuedBytes():
		l.from.metrics.Add(&droppedMessages, 1)
		return false
	}
	l.connections[lane] = c
	c.Send(byteCount, func() { w.Network.deliverPacket(l.to, packet) })
	return true
}

// Send runs deliver once byteCount bytes have arrived: as an event of the receiving node, if there is one.
func (c *Connection) Send(byteCount int, deliver func()) {
	c.SendWithPriority(eventqueue.PriorityInProgress, byteCount, deliver)
}

// SendWithPriority is like Send. Later messages do not overtake this one.
func (c *Connection) SendWithPriority(priority eventqueue.Priority, byteCount int, deliver func()) {
	c.usedAt = c.world.now
	if c.from != nil {
		c.from.CPU.charge(c.sendBatcher.getCost(c.world.now, c.batchInterval, networkByteCost, byteCount))
	}
	c.queuedBytes += byteCount
	c.unsent = append(c.unsent, message{c.queuedBytes, byteCount, deliver, priority})
	c.sendBursts()
}

// Close discards what has not been sent.
func (c *Connection) Close() { c.unsent, c.queuedBytes = nil, c.sentBytes }

func (c *Connection) sendBursts() {
	now := c.world.now
	c.receiveAcknowledgements()
	for len(c.unsent) > 0 && now >= c.sendableAt && float64(c.inFlightBytes) < c.window {
		next := &burst{byteCount: min(c.queuedBytes-c.sentBytes, maxBurstBytes, int(c.window)-c.inFlightBytes+1)}
		c.sentBytes, c.inFlightBytes = c.sentBytes+next.byteCount, c.inFlightBytes+next.byteCount
		count := 0
		for count < len(c.unsent) && c.unsent[count].end <= c.sentBytes {
			count++
		}
		next.messages, c.unsent, c.inFlight = c.unsent[:count:count], c.unsent[count:], append(c.inFlight, next)
		c.transmitBurst(next)
	}
	if len(c.unsent) == 0 || c.isWaiting || now >= c.sendableAt && c.deliveredCount == 0 { // A retransmission calls again.
		return
	}
	wakeAt := c.sendableAt
	if c.deliveredCount > 0 {
		wakeAt = c.inFlight[0].arrivesAt + c.latency
	}
	c.isWaiting = true
	c.world.AfterFunc(wakeAt-now, func() {
		c.isWaiting = false
		c.sendBursts()
	})
}

// receiveAcknowledgements enlarges only a window that was at least half full.
func (c *Connection) receiveAcknowledgements() {
	now, gain := c.world.now, 1.0
	if now < c.lossAt+lossMemory {
		gain = recoveryGain
	}
	for limit := float64(2 * c.inFlightBytes); c.deliveredCount > 0 && c.inFlight[0].arrivesAt+c.latency <= now; c.deliveredCount-- {
		byteCount := c.inFlight[0].byteCount
		c.window = max(c.window, min(c.window+gain*float64(byteCount), limit))
		c.inFlight, c.inFlightBytes = c.inFlight[1:], c.inFlightBytes-byteCount
	}
}

func (c *Connection) transmitBurst(sent *burst) {
	w, departure := c.world, c.world.now
	var bandwidths []*Bandwidth
	if c.from != nil {
		bandwidths = append(bandwidths, &c.from.SendBandwidth)
	}
	if c.to != nil {
		bandwidths = append(bandwidths, &c.to.ReceiveBandwidth)
	}
	for _, bandwidth := range bandwidths {
		if bandwidth.getCompletionTime(w.now, 0) > w.now+maxQueueDelay {
			c.loseBurst(sent)
			return
		}
		departure = max(departure, bandwidth.reserveBytes(w.now, sent.byteCount))
	}
	tunnelDelay, isAccepted := c.reserveTunnels(sent.byteCount)
	if !isAccepted {
		c.loseBurst(sent)
		return
	}
	sent.arrivesAt = departure + tunnelDelay + c.latency
	for ; c.deliveredCount < len(c.inFlight) && c.inFlight[c.deliveredCount].arrivesAt != 0; c.deliveredCount++ {
		next := c.inFlight[c.deliveredCount]
		c.deliveredAt = max(c.deliveredAt, next.arrivesAt)
		next.arrivesAt = c.deliveredAt
		if len(next.messages) > 0 {
			w.AfterFunc(c.deliveredAt-w.now, func() { c.deliverMessages(next.messages) })
		}
	}
}

func (c *Connection) loseBurst(lost *burst) {
	w, timeout := c.world, 2*c.latency+maxQueueDelay
	if w.now > c.lossAt+timeout {
		c.window, c.lossAt = max(c.minWindow, lossFactor*min(c.window, float64(c.inFlightBytes))), w.now
	}
	if len(c.inFlight) == 1 && len(c.unsent) == 0 {
		timeout += minRetransmissionTimeout
	}
	if c.from != nil {
		c.from.metrics.Add(&retransmissionsMetric, lost.byteCount)
	}
	w.AfterFunc(timeout+w.DrawDuration(maxQueueDelay/5), func() {
		c.transmitBurst(lost)
		c.sendBursts()
	})
}

func (c *Connection) deliverMessages(messages []message) {
	for _, next := range messages {
		if c.to == nil {
			next.deliver()
		} else if c.to.IsRunning() {
			cost := c.receiveBatcher.getCost(c.world.now, c.batchInterval, networkByteCost, next.byteCount)
			c.to.CPU.submitJob(c.reader, job{cost, &event{action: next.deliver, boot: c.to.boot}, next.priority})
		}
	}
}
