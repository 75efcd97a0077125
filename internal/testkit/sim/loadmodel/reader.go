package loadmodel

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/handoff"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// These are standbyDelay and staggerMargin of package client.
const readerStandbyDelay, readerStaggerMargin = time.Second, 100 * time.Millisecond

// Reader is a client that follows the stream of Publisher, and changes nodes as advised.
type Reader struct {
	Publisher *Publisher
	// FirstNode is dialed first.
	FirstNode *world.Node
	MoveCount int

	home      *world.Node
	startedAt time.Duration
	// nextIndex is that of the first chunk that has not arrived.
	nextIndex                    int
	startDelay, maxDelay, maxLag time.Duration

	current, standby, target *socket
	detector                 *handoff.Detector
	standbyNode              topology.NodeID
}

// StartReader follows the stream from the last acked chunk, through node, for a client in the site of home.
func (p *Publisher) StartReader(home, node *world.Node) *Reader {
	r := &Reader{Publisher: p, FirstNode: node, home: home, startedAt: p.cluster.Now(), nextIndex: p.ackedCount}
	r.dialStaggered(node)
	return r
}

// dialStaggered dials a further node of the region until one has answered, as package client does.
func (r *Reader) dialStaggered(node *world.Node) {
	c := r.Publisher.cluster
	dialed := c.dial(r.home, node, func(opened *socket) {
		if r.current == nil {
			r.startRead(opened)
		} else {
			opened.close()
		}
	})
	c.AfterFunc(6*dialed.latency+readerStaggerMargin, func() {
		if r.current == nil {
			others := c.ListNodes(node.Region)
			r.dialStaggered(others[c.Random.IntN(len(others))])
		}
	})
}

func (r *Reader) startRead(opened *socket) {
	p, now := r.Publisher, r.Publisher.cluster.Now()
	if r.current != nil {
		r.MoveCount++
	}
	for _, previous := range []*socket{r.current, r.standby, r.target} {
		if previous != opened {
			previous.close()
		}
	}
	r.current, r.standby, r.target, r.standbyNode, r.detector = opened, nil, nil, "", handoff.NewDetector(now, 2*opened.latency)
	from := p.Media.getOffset(r.nextIndex)
	opened.sendRequest(func() { (&readHandler{reader: r, socket: opened, offset: from}).start() })
}

func (r *Reader) handleChunk() {
	r.startDelay, r.maxDelay, r.maxLag = r.getStartDelay(), r.getMaxDelay(), r.getMaxLag()
	r.nextIndex++
}

// getStartDelay, getMaxDelay and getMaxLag count the next chunk as if it arrived now.
func (r *Reader) getStartDelay() time.Duration {
	if r.startDelay == 0 {
		return r.Publisher.cluster.Now() - r.startedAt
	}
	return r.startDelay
}

func (r *Reader) getMaxDelay() time.Duration {
	if age := r.Publisher.getAge(r.nextIndex); age <= r.Publisher.cluster.Now()-r.startedAt {
		return max(r.maxDelay, age)
	}
	return r.maxDelay
}

func (r *Reader) getMaxLag() time.Duration {
	p := r.Publisher
	if r.nextIndex >= len(p.ackTimes) {
		return r.maxLag
	}
	return max(r.maxLag, p.cluster.Now()-p.ackTimes[r.nextIndex])
}

func (r *Reader) handleAdvice(advice standby.Advice) {
	c, current := r.Publisher.cluster, r.current
	r.detector.HandleAdvice(protocol.Advice{Standby: string(advice.Standby)})
	r.followMove(advice.MoveTo)
	if advice.Standby == "" || advice.Standby == r.standbyNode {
		return
	}
	r.standby.close()
	r.standby, r.standbyNode = nil, advice.Standby
	c.AfterFunc(readerStandbyDelay+c.DrawDuration(readerStandbyDelay), func() {
		if r.current == current && r.standbyNode == advice.Standby && r.standby == nil {
			r.openStandby(advice.ReaderID)
		}
	})
}

func (r *Reader) followMove(target topology.NodeID) {
	if c := r.Publisher.cluster; target != "" && r.target == nil {
		r.target = c.dial(r.home, c.GetNode(target), r.startRead)
	}
}

func (r *Reader) openStandby(readerID uint32) {
	c, watched := r.Publisher.cluster, r.current.node.ID
	r.standby = c.dial(r.home, c.GetNode(r.standbyNode), func(s *socket) {
		checkState := func(state protocol.OwnerState) {
			if state == protocol.OwnerSilent {
				s.engine.Reads.PrepareRead(r.Publisher.Stream)
				s.sendDown(func() { r.handleSilence(s, c.Now()+readerStandbyDelay) })
			}
		}
		s.sendUp(frameBytes, func() {
			s.down.Send(protocol.MaxWatchPaddingBytes, func() {})
			watch, err := s.engine.Standby.WatchReaderNode(watched, readerID, checkState, func(target topology.NodeID) {
				s.sendDown(func() { r.followMove(target) })
			})
			if err != nil {
				panic(err)
			}
			s.onClose = watch.Close
			checkState(watch.GetState())
		})
	})
}

// handleSilence moves to the standby if the Detector agrees before deadline.
func (r *Reader) handleSilence(from *socket, deadline time.Duration) {
	c := r.Publisher.cluster
	for from == r.standby && c.Now() < deadline {
		r.detector.HandleNotice(c.Now(), protocol.Notice{Owner: protocol.OwnerSilent, Sequence: r.detector.GetSequence()})
		switch r.detector.Decide(c.Now(), r.current.down.GetLastArrivalTime()) {
		case handoff.MoveToStandby:
			from.sendUp(0, from.onClose)
			r.startRead(from)
		case handoff.Wait:
			c.AfterFunc(r.detector.GetDeadline()-c.Now(), func() { r.handleSilence(from, deadline) })
			return
		}
	}
}

// Readers is some readers of a cluster.
type Readers []*Reader

// Select returns the readers for which isSelected holds.
func (g Readers) Select(isSelected func(*Reader) bool) Readers {
	return slices.DeleteFunc(slices.Clone(g), func(r *Reader) bool { return !isSelected(r) })
}

// ResetDelays discards the delays, lags and moves so far.
func (g Readers) ResetDelays() {
	for _, r := range g {
		r.maxDelay, r.maxLag, r.MoveCount = 0, 0, 0
	}
}

// CountMoves returns the changes of node since ResetDelays.
func (g Readers) CountMoves() (count int) {
	for _, r := range g {
		count += r.MoveCount
	}
	return count
}

// GetStartDelay returns a percentile of the time from a reader's start to its first chunk.
func (g Readers) GetStartDelay(percent int) time.Duration {
	return g.getPercentile(percent, (*Reader).getStartDelay)
}

// GetReadDelay returns a percentile of each reader's longest time from the production of a chunk to its
// arrival. As in `baton bench`, it omits the chunks that precede the reader.
func (g Readers) GetReadDelay(percent int) time.Duration {
	return g.getPercentile(percent, (*Reader).getMaxDelay)
}

// GetLag returns a percentile of each reader's longest time from the ack of a chunk to its arrival.
func (g Readers) GetLag(percent int) time.Duration {
	return g.getPercentile(percent, (*Reader).getMaxLag)
}

func (g Readers) getPercentile(percent int, getDelay func(*Reader) time.Duration) time.Duration {
	delays := make([]time.Duration, len(g))
	for index, r := range g {
		delays[index] = getDelay(r)
	}
	return getPercentile(delays, percent)
}
