package direct

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/protocol"
)

const (
	// resumeTimeout is how long a session tries to regain its lease. Then it disconnects the
	// encoder, which may reach a better node, and its uncommitted bytes are lost.
	resumeTimeout       = 10 * time.Second
	resumeRetryInterval = 100 * time.Millisecond
	commitPollInterval  = 10 * time.Millisecond
)

// session is the media.Sink of one encoder connection.
type session struct {
	inputLimiter
	publisher *publish.Service
	socket    *publish.Socket
	// hello is the last one sent, with AckedOffset kept current.
	hello      ingest.Hello
	connection *publish.Connection
	// unacked ends at written. The window of the connection bounds it.
	unacked []protocol.Chunk
	written protocol.Offset
	// received is a copy of written for probes, which run on other goroutines.
	received    atomic.Uint64
	err         error
	unbindToken func()
	// unregister stops answering probes for the session.
	unregister func()
}

func (h *handler) startSession(hello ingest.Hello, request media.Request, socket *publish.Socket) (*session, error) {
	s := &session{publisher: h.Publisher, socket: socket, hello: hello}
	s.largeInputs, s.disconnect = &h.largeInputs, request.Disconnect
	h.Loop.Run(func() {
		h.Monitor.sessions[hello.State.Session] = func() inputProbeReply {
			return inputProbeReply{HasSession: true, InputWait: request.InputWait.GetElapsed(), Received: protocol.Offset(s.received.Load())}
		}
	})
	s.unregister = func() { h.Loop.Run(func() { delete(h.Monitor.sessions, hello.State.Session) }) }
	err := s.acquireLease()
	if err != nil {
		s.unregister()
	}
	s.written = s.hello.AckedOffset
	s.received.Store(uint64(s.written))
	return s, err
}

func (s *session) WriteChunk(input media.Chunk) error {
	chunk := protocol.NewChunk(s.written, input.Payload)
	chunk.Timestamp, chunk.Flags = input.Timestamp, input.Flags
	s.unacked, s.written = append(s.unacked, chunk), chunk.End()
	s.received.Store(uint64(s.written))
	_ = s.connection.Write(chunk) // releaseCommitted returns the same error.
	return s.maintainLease()
}

// Close waits until every chunk is committed.
func (s *session) Close(cause error) error {
	s.unbindToken()
	s.ReleaseInput()
	for len(s.unacked) > 0 && s.maintainLease() == nil {
		time.Sleep(commitPollInterval)
	}
	s.connection.Close(cause)
	s.unregister()
	s.socket.Release()
	return s.err
}

// maintainLease releases committed chunks, and resumes the session if its connection has closed.
func (s *session) maintainLease() error {
	err := s.releaseCommitted()
	if err == nil || s.err != nil {
		return s.err
	}
	for deadline := time.Now().Add(resumeTimeout); canResume(err) && time.Now().Before(deadline); {
		time.Sleep(resumeRetryInterval)
		err = s.acquireLease()
	}
	if err != nil {
		s.err = fmt.Errorf("%w (unacked_bytes=%d)", err, protocol.CountPayloadBytes(s.unacked))
	}
	return s.err
}

func canResume(err error) bool {
	code := protocol.GetCode(err)
	return code.IsRetryable() && code != protocol.CodeDraining
}

// acquireLease takes over the stream on a new connection, and resends the uncommitted chunks.
func (s *session) acquireLease() error {
	s.connection = s.publisher.Open(nil)
	s.currentConnection.Store(s.connection)
	s.socket.SetConnection(s.connection)
	s.hello.Attempt++
	if err := s.connection.Start(s.hello); err != nil {
		s.connection.Close(err)
	}
	if err := s.releaseCommitted(); err != nil {
		return err
	}
	s.hello.State.Attempt = s.hello.Attempt
	s.hello.State.AdmittedAt = cmp.Or(s.hello.State.AdmittedAt, time.Now().UnixMilli()) // The session now counts as resuming.
	for _, chunk := range s.unacked {
		if err := s.connection.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// releaseCommitted waits for the takeover, and returns an error once the connection has closed.
func (s *session) releaseCommitted() error {
	committed, err := s.connection.WaitForResume()
	s.hello.AckedOffset = max(s.hello.AckedOffset, committed)
	s.unacked = slices.DeleteFunc(s.unacked, func(chunk protocol.Chunk) bool { return chunk.End() <= committed })
	return err
}
