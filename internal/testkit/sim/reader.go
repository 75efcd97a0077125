package sim

import (
	"errors"
	"io"
	"time"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	// readTimeout is how long a reader waits for a reply before it changes nodes.
	readTimeout       = 3 * time.Second
	maxReadRetryDelay = 500 * time.Millisecond
)

// reader follows a stream through any node, across ends, trims and deletions.
type reader struct {
	simulation *simulation
	stream     *oracle.Stream
	node       *world.Node
	offset     protocol.Offset
	// isAtEnd reports that the last reply was the end of an ended stream.
	isAtEnd   bool
	isStopped bool
	// session, if not nil, belongs to a boot of node. target is the node that it has advised, or nil.
	session *standby.Session
	target  *world.Node
}

// changeNode starts with the calls that precede the first Read of a following HTTP request.
func (r *reader) changeNode() {
	s, name, next := r.simulation, r.stream.Name, r.target
	if !r.canReachTarget() {
		next = s.drawClientNode()
	}
	if previous := r.session; previous != nil {
		r.node.Run(previous.Close)
	}
	r.node, r.session, r.target = next, nil, nil
	s.runOnEngine(next, func(e *engine.Engine) {
		if r.node == next && r.session == nil && !r.isStopped {
			e.Reads.OpenRead(name, r.offset, true, func(read.Extent, error) {})
			r.session = e.AdviseReader(name, func() protocol.Offset { return r.offset }, r.handleAdvice)
		}
	})
	r.sendRequest()
}

// canReachTarget stands for the handshake that precedes an advised move.
func (r *reader) canReachTarget() bool {
	return r.target != nil && r.target.IsRunning() && !r.target.IsPaused()
}

func (r *reader) handleAdvice(advice standby.Advice) {
	if advice.MoveTo != "" {
		r.target = r.simulation.GetNode(advice.MoveTo)
	}
}

func (r *reader) sendRequest() {
	s, hasTimedOut := r.simulation, false
	if r.isStopped {
		return
	}
	timer := s.AfterFunc(readTimeout, func() {
		hasTimedOut = true
		r.changeNode()
	})
	s.readChunks(r.node, r.stream, r.offset, read.NoEnd, func(chunks []protocol.Chunk, err error) {
		timer.Stop()
		if !hasTimedOut {
			r.handleReply(chunks, err)
		}
	})
}

func (r *reader) handleReply(chunks []protocol.Chunk, err error) {
	s := r.simulation
	r.isAtEnd = errors.Is(err, io.EOF)
	if len(chunks) > 0 {
		r.offset = chunks[len(chunks)-1].End()
	}
	if code := protocol.GetCode(err); code == protocol.CodeOffsetTrimmed || code == protocol.CodeNotFound {
		r.offset = max(r.offset, r.stream.GetRecord().StartOffset)
	}
	if err != nil || r.canReachTarget() {
		s.AfterFunc(s.DrawDuration(maxReadRetryDelay), r.changeNode)
	} else {
		s.AfterFunc(s.DrawDuration(s.scenario.maxAccessLatency), r.sendRequest)
	}
}
