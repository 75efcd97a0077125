package sim

import (
	"io"
	"math"
	"time"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/livefirst"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	// FirstLiveSeed starts the range, up to twice its value, of the seeds whose publishers are mostly live-first.
	FirstLiveSeed = 1 << 51
	// Chunks of this size fill the planner's least window, so that a backlog stays at the publisher.
	maxLiveChunkBytes = 40_000
	// maxLiveUnackedChunks replaces maxUnackedChunks.
	maxLiveUnackedChunks = 400
)

// uplinkOutageFault is enabled by scenario.isLiveFirst.
var uplinkOutageFault = faultType{name: "uplink_outage", inject: (*injector).interruptUplink}

// enableLiveFirst changes a drawn scenario, so that the other seeds stay as they are.
func (s *scenario) enableLiveFirst() {
	s.isLiveFirst, s.hasBacklog, s.hasSlowTails, s.longOutageDuration = true, false, false, 0
	s.maxChunkBytes, s.maxBurstChunks, s.chunkInterval = maxLiveChunkBytes, 1, min(s.chunkInterval, 200*time.Millisecond)
	s.faultPhaseDuration, s.meanFaultInterval = 2*s.faultPhaseDuration+4*time.Second, max(s.meanFaultInterval, 300*time.Millisecond)
	s.streamCount = min(s.streamCount, 2)
}

// liveEncoder is the part of an encoder that only a live-first one has.
type liveEncoder struct {
	planner *livefirst.Planner
	// The uplink carries nothing before offlineUntil, and bytesPerSecond after that, or any amount if that is 0.
	offlineUntil   time.Duration
	bytesPerSecond int
}

// interruptUplink causes a backlog that takes long to clear. The publisher may keep its attempt, reconnect, or restart on its spool.
func (f *injector) interruptUplink(*world.Node) {
	for _, p := range f.drawStream().listPublishers() {
		if p.planner == nil || !p.hasResumed || p.bytesPerSecond > 0 && f.DrawBool(0.7) {
			continue
		}
		outage := 1500*time.Millisecond + f.DrawDuration(2*time.Second)
		meanRate := float64(maxLiveChunkBytes/2) / f.scenario.chunkInterval.Seconds()
		p.offlineUntil, p.bytesPerSecond = f.Now()+outage, int(meanRate*drawElement(f.Random, 0.8, 1.2, 1.5))
		f.scheduleReversalAfter(outage+f.DrawDuration(20*time.Second), func() { p.offlineUntil, p.bytesPerSecond = 0, 0 })
		if f.DrawBool(0.4) {
			continue
		}
		f.detachConnection(p, f.DrawBool(0.5))
		if f.DrawBool(0.3) {
			p.planner = livefirst.NewPlanner(true)
			f.oracle.Counters["live_restarts"]++
		}
	}
}

func (e *encoder) isOffline() bool { return e.cluster.Now() < e.offlineUntil }

// readWriteClock is readClock for the planner, which needs one in every session.
func (e *encoder) readWriteClock() time.Duration { return e.cluster.Now() + time.Millisecond }

// recordProduction returns chunk with the time that a planner needs.
func (e *encoder) recordProduction(chunk protocol.Chunk) protocol.Chunk {
	e.stream.ObserveProduction(e.state.Session, chunk)
	if e.planner != nil {
		chunk.Time = e.readWriteClock().Milliseconds()
		e.planner.RecordWrite(chunk)
	}
	return chunk
}

// getBuffer uses offsets as positions.
func (e *encoder) getBuffer() livefirst.Buffer {
	return livefirst.Buffer{
		AckedPosition: e.acked, AckedOffset: e.acked, SendablePosition: e.produced, IsComplete: e.isEndRequested, MaxBytes: math.MaxInt32,
		ReadChunk: func(position protocol.Offset) (protocol.Chunk, error) {
			return e.listChunks(position, position+1)[0], nil
		},
	}
}

// liveConnection is the part of a connection that only a live-first encoder uses.
type liveConnection struct {
	session *ingest.LiveSession
	// pendingBytes are sent and not in a receipt. They leave the uplink by freeAt.
	pendingBytes int64
	freeAt       time.Duration
	// isGranted and isDivided are the node's view.
	isGranted, isDivided bool
}

// flushLiveFirst is flush for an encoder with a planner.
func (c *connection) flushLiveFirst() {
	e := c.encoder
	if c.isStalled || c.isBroken() || e.isOffline() {
		return
	}
	e.planner.HandleReceipt(e.readWriteClock(), c.live.pendingBytes, 2*c.latency) // The node's heartbeat.
	for {
		chunk, _ := e.planner.TakeChunk(e.readWriteClock(), e.getBuffer()) // ReadChunk never fails.
		if chunk.Length == 0 {
			break
		}
		c.sendLiveChunk(chunk)
	}
	if e.isEndRequested && !c.hasSentEnd && e.planner.GetStreamPosition() == e.produced {
		c.hasSentEnd = true
		c.sendSlowFrame(0, func() { c.live.session.End() })
	}
}

func (c *connection) sendLiveChunk(chunk protocol.Chunk) {
	chunk.Time = 0
	c.live.pendingBytes += int64(chunk.Length)
	c.sendSlowFrame(int(chunk.Length), func() {
		c.live.session.Write(receiveChunk(chunk))
		c.sendReply(func() {
			c.live.pendingBytes -= int64(chunk.Length)
			c.flush()
		})
	})
}

// sendSlowFrame is sendFrame at the rate of the uplink. An outage that begins meanwhile delays only later frames.
func (c *connection) sendSlowFrame(byteCount int, handle func()) {
	e := c.encoder
	c.live.freeAt = max(c.live.freeAt, e.cluster.Now())
	if e.bytesPerSecond > 0 {
		c.live.freeAt += time.Duration(byteCount) * time.Second / time.Duration(e.bytesPerSecond)
	}
	c.uplink = append(c.uplink, handle)
	e.cluster.AfterFunc(c.live.freeAt-e.cluster.Now()+c.latency, c.deliverFrame)
}

// AcceptLiveFirst implements ingest.LiveEncoder.
func (s *serverSide) AcceptLiveFirst() { s.connection.live.isGranted = true }

// ReportLive implements ingest.LiveEncoder.
func (s *serverSide) ReportLive(status *protocol.LiveStatus) {
	c, e := s.connection, s.connection.encoder
	s.beginReply("LiveStatus", *status)
	c.live.isDivided = true
	s.checkAck(status.CommittedOffset)
	e.stream.CheckLiveStatus(s.claim.Session, status)
	c.sendReply(func() {
		c.handleAck(status.CommittedOffset)
		e.planner.HandleStatus(e.readWriteClock(), status, e.getBuffer())
		c.flush()
	})
}

// liveReader follows the newest chunks of a stream through any node. It starts again after each broadcast.
type liveReader struct {
	simulation *simulation
	check      oracle.LiveRead
	// position and broadcastOffset are valid if isOpen is set.
	isOpen          bool
	position        read.LivePosition
	broadcastOffset protocol.Offset
	isStopped       bool
}

func (s *simulation) startLiveReader(stream *streamWorkload) {
	started := &liveReader{simulation: s, check: oracle.LiveRead{Stream: stream.Stream}}
	stream.liveReaders = append(stream.liveReaders, started)
	started.sendRequest(s.drawClientNode())
}

func (r *liveReader) sendRequest(node *world.Node) {
	s, name, hasTimedOut := r.simulation, r.check.Stream.Name, false
	if r.isStopped {
		return
	}
	timer := s.AfterFunc(readTimeout, func() {
		hasTimedOut = true
		r.sendRequest(s.drawClientNode())
	})
	complete := func(apply func(), err error) {
		timer.Stop()
		if !hasTimedOut {
			apply()
			r.scheduleRequest(node, err)
		}
	}
	s.runOnEngine(node, func(e *engine.Engine) {
		if !r.isOpen {
			e.Reads.FindLiveStart(name, func(start read.Position, err error) {
				complete(func() {
					r.isOpen, r.position, r.broadcastOffset = err == nil, read.LivePosition{Offset: start.Offset, Epoch: start.LiveEpoch}, start.BroadcastOffset
				}, err)
			})
			return
		}
		e.Reads.FollowLive(name, r.position, r.broadcastOffset, 0, func(chunks []protocol.Chunk, err error) {
			complete(func() { r.applyReply(node, chunks, err) }, err)
		})
	})
}

func (r *liveReader) applyReply(node *world.Node, chunks []protocol.Chunk, err error) {
	stream := r.check.Stream
	r.simulation.Tracef("%s live reader: stream %s from=%+v bytes=%d error=%v", node.ID, stream.Name, r.position, protocol.CountPayloadBytes(chunks), err)
	r.check.CheckChunks(chunks)
	switch code := protocol.GetCode(err); {
	case len(chunks) > 0:
		last := chunks[len(chunks)-1]
		r.position = read.LivePosition{Offset: last.End(), Epoch: last.Epoch}
	case err == io.EOF || code == protocol.CodeIncomplete || code == protocol.CodeOffsetTrimmed || code == protocol.CodeNotFound: //nolint:errorlint // It is never wrapped.
		r.isOpen, r.check = false, oracle.LiveRead{Stream: stream}
	case err != nil && (!code.IsRetryable() || code == protocol.CodeInternal):
		oracle.Failf(oracle.LiveReads, "stream %q: a live read at %+v failed without cause: %v", stream.Name, r.position, err)
	}
}

func (r *liveReader) scheduleRequest(node *world.Node, err error) {
	s := r.simulation
	if err != nil || s.DrawBool(0.02) {
		s.AfterFunc(s.DrawDuration(maxReadRetryDelay), func() { r.sendRequest(s.drawClientNode()) })
		return
	}
	s.AfterFunc(s.DrawDuration(s.scenario.maxAccessLatency), func() { r.sendRequest(node) })
}

// awaitLiveReaders waits until each live reader of a stream with a publisher has what is acked by now.
func (s *simulation) awaitLiveReaders() {
	since := s.Now()
	s.waitForStreams(func(stream *streamWorkload) error {
		for _, r := range stream.liveReaders {
			if acked := stream.GetAckedOffsetAt(since); !stream.isAbandoned && r.position.Offset < acked {
				return protocol.Errorf(protocol.CodeTimeout, "a live reader is at %+v, but %d was acked by %v", r.position, acked, since)
			}
		}
		return nil
	})
}

// awaitLiveCleanup needs every node, and streams without a publisher.
func (s *simulation) awaitLiveCleanup() {
	for _, stream := range s.streams {
		for _, r := range stream.liveReaders {
			r.isStopped = true
		}
	}
	s.waitForStreams(func(stream *streamWorkload) error { return stream.CheckLiveCleanup() })
}
