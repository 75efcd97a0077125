package sim

import (
	"errors"
	"io"
	"time"

	"github.com/covey-live/baton/internal/core/read"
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
	// isAtEnd reports that the last reply was the end of a stream that is ended or has timed out.
	isAtEnd   bool
	isStopped bool
}

func (r *reader) changeNode() {
	r.node = r.simulation.drawClientNode()
	r.sendRequest()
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
		if timer.Stop(); !hasTimedOut {
			r.handleReply(chunks, err)
		}
	})
}

func (r *reader) handleReply(chunks []protocol.Chunk, err error) {
	s := r.simulation
	if r.isAtEnd = errors.Is(err, io.EOF) || protocol.GetCode(err) == protocol.CodeIncomplete; len(chunks) > 0 {
		r.offset = chunks[len(chunks)-1].End()
	}
	if code := protocol.GetCode(err); code == protocol.CodeOffsetTrimmed || code == protocol.CodeNotFound {
		r.offset = max(r.offset, r.stream.GetRecord().StartOffset)
	}
	if err != nil {
		s.AfterFunc(s.DrawDuration(maxReadRetryDelay), r.changeNode)
	} else {
		s.AfterFunc(s.DrawDuration(s.scenario.maxAccessLatency), r.sendRequest)
	}
}
