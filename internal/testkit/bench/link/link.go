// Package link emulates a client's network in process: round trip, bandwidth, drops and
// partitions, on top of real TCP connections.
//
// Invariants:
//   - No byte arrives earlier than the model allows. Lateness is reported through RecordLag.
//   - The end of a connection travels like its bytes: behind them, delayed and blocked with them.
//   - A connection that was open at the start of a drop never delivers a byte to the client again.
package link

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/covey-live/baton/internal/testkit/workload"
)

// dialTimeout ends a discarded attempt that its caller never cancels, as Linux does.
const dialTimeout = 127 * time.Second

var errLinkDown = errors.New("emulated link is down")

// Config describes the access link of one client.
type Config struct {
	Clock workload.Clock
	// BitsPerSecond caps each direction over all connections. 0 is unlimited.
	BitsPerSecond float64
	Drops         workload.Intervals
	DropMode      workload.DropMode
	// RecordLag receives the lateness of each injected delay. It is called concurrently.
	RecordLag func(time.Duration)
	// DialSocket opens the real connection.
	DialSocket func(ctx context.Context, network, address string) (net.Conn, error)
}

// Route describes the path from a client to one node.
type Route struct {
	Address   string
	RoundTrip time.Duration
	// UplinkBlocks and DownlinkBlocks are the partitions of each direction.
	UplinkBlocks, DownlinkBlocks workload.Intervals
	// Refusals are the times at which the node is dead, so that a dial needs no real socket to fail.
	Refusals workload.Intervals
}

// Link is the access link of one client. It is safe for concurrent use.
type Link struct {
	config           Config
	uplink, downlink shaper
	group            *Group
}

// Dial opens a connection, which takes one round trip whether the node accepts or refuses it.
func (l *Link) Dial(ctx context.Context, route Route) (net.Conn, error) {
	clock := l.config.Clock
	start := clock.Now()
	end := start + route.RoundTrip
	drop := l.config.Drops.FindNext(start)
	partitionStart := min(route.UplinkBlocks.FindNext(start).Start, route.DownlinkBlocks.FindNext(start).Start)
	var failure error
	switch {
	case drop.Start <= end && l.config.DropMode == workload.DropReset:
		end, failure = drop.Start, errLinkDown
	case min(drop.Start, partitionStart) <= end:
		end, failure = start+dialTimeout, os.ErrDeadlineExceeded
	}
	err := cmp.Or(clock.SleepUntil(ctx, end), failure)
	if err != nil {
		return nil, err
	}
	if route.RoundTrip > 0 {
		l.config.RecordLag(clock.Now() - end)
	}
	if route.Refusals.Contains(end) {
		return nil, syscall.ECONNREFUSED
	}
	socket, err := l.config.DialSocket(ctx, "tcp", route.Address)
	isTransparent := route.RoundTrip == 0 && l.config.BitsPerSecond == 0 && min(drop.Start, partitionStart) >= workload.Forever
	if err != nil || isTransparent {
		return socket, err
	}
	return l.wrapSocket(socket, route, drop), nil
}

// wrapSocket returns the client's end of a connection that lasts until drop at the latest.
func (l *Link) wrapSocket(socket net.Conn, route Route, drop workload.Interval) net.Conn {
	downlinkBlock := workload.Interval{Start: drop.Start, End: workload.Forever}
	uplinkBlock := downlinkBlock
	if l.config.DropMode == workload.DropDelay {
		// A queue adds the one-way delay after a block ends.
		uplinkBlock.End = drop.End + workload.LateDeliveryDelay - route.RoundTrip/2
	}
	c := &connection{
		Conn:     socket,
		uplink:   newQueue(&l.config, &l.uplink, route.RoundTrip/2, workload.MergeIntervals(route.UplinkBlocks, []workload.Interval{uplinkBlock})),
		downlink: newQueue(&l.config, &l.downlink, route.RoundTrip/2, workload.MergeIntervals(route.DownlinkBlocks, []workload.Interval{downlinkBlock})),
	}
	if l.config.DropMode == workload.DropReset && drop.Start < workload.Forever {
		time.AfterFunc(drop.Start-l.config.Clock.Now(), c.reset)
	}
	l.group.startRelays(c)
	return c
}

// Group owns the connections of many links. A connection can outlive its client, because a node
// is not told when a client closes a connection that a drop has blocked.
type Group struct {
	mutex       sync.Mutex
	isClosed    bool
	connections map[*connection]struct{}
	relays      sync.WaitGroup
}

// NewGroup returns an empty group.
func NewGroup() *Group { return &Group{connections: map[*connection]struct{}{}} }

// NewLink returns a link whose connections belong to the group.
func (g *Group) NewLink(config Config) *Link { return &Link{config: config, group: g} }

func (g *Group) startRelays(c *connection) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		c.reset()
		return
	}
	g.connections[c] = struct{}{}
	g.relays.Go(c.relayUplink)
	g.relays.Go(func() {
		c.relayDownlink()
		g.mutex.Lock()
		defer g.mutex.Unlock()
		delete(g.connections, c)
	})
}

// Close resets the remaining connections and waits for their goroutines.
func (g *Group) Close() {
	g.mutex.Lock()
	g.isClosed = true
	for c := range g.connections {
		c.reset()
	}
	g.mutex.Unlock()
	g.relays.Wait()
}
