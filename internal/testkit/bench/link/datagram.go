package link

import (
	"bytes"
	"context"
	"net"
	"os"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/testkit/workload"
)

const (
	// maxDatagramsInFlight holds 400 ms of 100 Mbit/s.
	maxDatagramsInFlight = 4096
	maxDatagramBytes     = 1500
	// datagramHeaderBytes are those of IPv4 and UDP.
	datagramHeaderBytes = 28
)

type datagram struct {
	data      []byte
	err       error
	arrivesAt time.Duration
}

// datagramConn is the client's end of an emulated UDP socket. The embedded Conn is the real one.
type datagramConn struct {
	net.Conn
	link             *Link
	route            Route
	uplink, downlink chan datagram
	ctx              context.Context
	cancel           context.CancelFunc
}

// DialUDP returns a socket whose packets have the delay of route, and are discarded during a drop or
// a partition, or behind a full queue. In every mode but blackhole, a drop closes the socket.
func (l *Link) DialUDP(ctx context.Context, route Route) (net.Conn, error) {
	now := l.config.Clock.Now()
	drop := l.config.Drops.FindNext(now)
	isClosedByDrop := l.config.DropMode != workload.DropBlackhole && drop.Start < workload.Forever
	if isClosedByDrop && drop.Start <= now {
		return nil, errLinkDown
	}
	socket, err := l.config.DialSocket(ctx, "udp", route.Address)
	if err != nil || route.RoundTrip == 0 && l.config.BitsPerSecond == 0 && len(l.config.Drops)+len(route.UplinkBlocks)+len(route.DownlinkBlocks) == 0 {
		return socket, err
	}
	c := &datagramConn{Conn: socket, link: l, route: route, uplink: make(chan datagram, maxDatagramsInFlight), downlink: make(chan datagram, maxDatagramsInFlight/4)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	if isClosedByDrop {
		time.AfterFunc(drop.Start-now, func() { _ = c.Close() })
	}
	go c.relayUplink()
	go c.relayDownlink()
	return c, nil
}

func (c *datagramConn) isBlocked(blocks workload.Intervals, now time.Duration) bool {
	return blocks.Contains(now) || c.link.config.Drops.Contains(now)
}

func (c *datagramConn) Write(data []byte) (int, error) {
	if c.ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	if now := c.link.config.Clock.Now(); !c.isBlocked(c.route.UplinkBlocks, now) {
		if departure, isAccepted := c.link.datagrams.enqueuePacket(now, len(data)+datagramHeaderBytes, c.link.config); isAccepted {
			offerDatagram(c.uplink, datagram{data: bytes.Clone(data), arrivesAt: departure + c.route.RoundTrip/2})
		}
	}
	return len(data), nil
}

func offerDatagram(line chan<- datagram, added datagram) {
	select {
	case line <- added:
	default:
	}
}

// relayUplink sends what was written before Close, and then closes the real socket.
func (c *datagramConn) relayUplink() {
	defer c.Conn.Close()
	for c.ctx.Err() == nil || len(c.uplink) > 0 {
		select {
		case next := <-c.uplink:
			time.Sleep(next.arrivesAt - c.link.config.Clock.Now())
			if _, err := c.Conn.Write(next.data); err != nil {
				c.receiveDatagram(nil, err)
			}
		case <-c.ctx.Done():
		}
	}
}

func (c *datagramConn) relayDownlink() {
	for buffer := make([]byte, maxDatagramBytes); c.ctx.Err() == nil; {
		count, err := c.Conn.Read(buffer)
		c.receiveDatagram(bytes.Clone(buffer[:count]), err)
	}
}

// receiveDatagram delays an error like the ICMP packet that has caused it.
func (c *datagramConn) receiveDatagram(data []byte, err error) {
	if now := c.link.config.Clock.Now(); !c.isBlocked(c.route.DownlinkBlocks, now) {
		offerDatagram(c.downlink, datagram{data, err, now + c.route.RoundTrip/2})
	}
}

func (c *datagramConn) Read(buffer []byte) (int, error) {
	select {
	case next := <-c.downlink:
		if c.link.config.Clock.SleepUntil(c.ctx, next.arrivesAt) == nil {
			return copy(buffer, next.data), next.err
		}
	case <-c.ctx.Done():
	}
	return 0, net.ErrClosed
}

// SetReadDeadline is not supported. Close ends a read.
func (*datagramConn) SetReadDeadline(time.Time) error { return os.ErrNoDeadline }

func (c *datagramConn) Close() error {
	c.cancel()
	return nil
}

// datagramQueue is the drop-tail queue that the UDP sockets of a link share.
type datagramQueue struct {
	mutex  sync.Mutex
	idleAt time.Duration
}

func (q *datagramQueue) enqueuePacket(now time.Duration, byteCount int, config Config) (departure time.Duration, isAccepted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.idleAt-now > (workload.Interface{}).GetQueueDelay() {
		return 0, false
	}
	q.idleAt = max(q.idleAt, now) + GetTransmissionTime(byteCount, config.BitsPerSecond)
	return q.idleAt, true
}
