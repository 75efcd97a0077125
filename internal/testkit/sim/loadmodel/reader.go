package loadmodel

import (
	"time"

	"github.com/covey-live/baton/internal/core/handoff"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// reader is a client that follows the stream of publisher, and changes nodes as advised.
type reader struct {
	publisher *Publisher
	home      *world.Node
	startedAt time.Duration

	current, standby, target *socket
	detector                 *handoff.Detector
	heardAt                  time.Duration
}

// StartReader follows the stream through node, from the last acked chunk. As in `baton bench`, the
// read delay covers the chunks that are produced from now on.
func (p *Publisher) StartReader(node *world.Node) {
	p.hasReader, p.readCount = true, p.ackedCount
	r := &reader{publisher: p, home: node, startedAt: p.cluster.Now()}
	p.cluster.dial(node, node, r.startRead)
}

func (r *reader) startRead(opened *socket) {
	p, now := r.publisher, r.publisher.cluster.Now()
	for _, previous := range []*socket{r.current, r.standby, r.target} {
		if previous != opened {
			previous.close()
		}
	}
	r.current, r.standby, r.target, r.detector, r.heardAt = opened, nil, nil, handoff.NewDetector(now, 2*opened.latency), now
	from := p.Media.getOffset(p.readCount)
	opened.sendUp(frameBytes, func() { r.serveRead(opened, from) })
}

// serveRead runs on the node, like the handler of package api.
func (r *reader) serveRead(s *socket, from protocol.Offset) {
	stream, egress := r.publisher.Stream, s.engine.Egress
	var readNext, sendHeartbeat func()
	readNext = func() {
		egress.Read(stream, from, read.NoEnd, func(chunks []protocol.Chunk, _ error) {
			for _, chunk := range chunks {
				from = chunk.End()
				r.sendFrame(s, len(chunk.Payload), r.handleChunk)
			}
			if !s.isClosed {
				s.node.Env.AfterFunc(time.Millisecond, readNext)
			}
		})
	}
	sendHeartbeat = func() {
		if r.sendFrame(s, 0, func() {}); !s.isClosed {
			s.node.Env.AfterFunc(3*protocol.OwnerHeartbeatInterval/2, sendHeartbeat)
		}
	}
	egress.OpenRead(stream, from, true, func(read.Extent, error) {
		s.onClose = s.engine.AdviseReader(stream, func(advice standby.Advice) { r.sendFrame(s, 0, func() { r.handleAdvice(advice) }) }).Close
		readNext()
		sendHeartbeat()
	})
}

func (r *reader) sendFrame(s *socket, payloadBytes int, handle func()) {
	s.down.Send(frameBytes+payloadBytes, func() {
		if !s.isClosed {
			r.heardAt = r.publisher.cluster.Now()
			handle()
		}
	})
}

func (r *reader) handleChunk() {
	p := r.publisher
	if age := p.getAge(p.readCount); p.cluster.Now()-age >= r.startedAt {
		p.maxReadDelay = max(p.maxReadDelay, age)
	}
	p.readCount++
}

func (r *reader) handleAdvice(advice standby.Advice) {
	c, watched := r.publisher.cluster, r.current.node.ID
	r.detector.HandleAdvice(protocol.Advice{Standby: string(advice.Standby)})
	if advice.MoveTo != "" && r.target == nil {
		r.target = c.dial(r.home, c.GetNode(advice.MoveTo), r.startRead)
	}
	if advice.Standby == "" || r.standby != nil && r.standby.node.ID == advice.Standby {
		return
	}
	r.standby.close()
	r.standby = c.dial(r.home, c.GetNode(advice.Standby), func(s *socket) {
		s.sendUp(frameBytes, func() {
			s.down.Send(protocol.MaxWatchPaddingBytes, func() {})
			watch, err := s.engine.Standby.WatchReaderNode(watched, func() {
				s.engine.Egress.PrepareRead(r.publisher.Stream)
				s.sendDown(func() { r.handleFailure(s) })
			})
			if err != nil {
				panic(err)
			}
			s.onClose = watch.Close
		})
	})
}

// handleFailure moves to the standby if the Detector agrees. The standby repeats its notice in each tick.
func (r *reader) handleFailure(from *socket) {
	if from != r.standby {
		return
	}
	for now := r.publisher.cluster.Now(); ; {
		r.detector.HandleNotice(now, protocol.Notice{Owner: protocol.OwnerSilent, Sequence: r.detector.GetSequence()})
		switch r.detector.Decide(now, r.heardAt) {
		case handoff.MoveToStandby:
			from.sendUp(0, from.onClose)
			r.startRead(from)
			return
		case handoff.Wait:
			return
		}
	}
}
