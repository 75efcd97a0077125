package direct

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
	"github.com/covey-live/baton/protocol"
)

const (
	// resumeTimeout is how long a session tries to regain its lease. Then it disconnects the
	// encoder, which may reach a better node, and keeps trying in the background.
	resumeTimeout       = 10 * time.Second
	resumeRetryInterval = 100 * time.Millisecond
	commitPollInterval  = 10 * time.Millisecond
	// fenceTimeout is how long a complete session waits for the request that has disconnected its encoder.
	fenceTimeout = 2 * time.Second
)

// disconnectSignals are set before the encoder is disconnected for that reason.
type disconnectSignals struct {
	request    media.Request
	isDraining atomic.Bool
	revocation atomic.Pointer[error]
}

// session is the media.Sink of one encoder connection.
type session struct {
	inputLimiter
	detachedInput
	handler *handler
	logger  *slog.Logger
	// startedAt is the origin of readClock.
	startedAt time.Time
	// hello is the last one sent, with AckedOffset kept current.
	hello      ingest.Hello
	connection *publish.Connection
	// epoch is one at which the session has resumed. It names its remainder.
	epoch protocol.Epoch
	// unacked ends at written. The window of the connection bounds it until the session is detached.
	// A chunk without a payload is in the spool.
	unacked []protocol.Chunk
	written protocol.Offset
	// received exceeds written by the chunks in retryQueue.
	received   protocol.Offset
	retryQueue retryQueue
	// keyframeOffset is that of the last keyframe below unacked, or nil.
	keyframeOffset *protocol.Offset
	progress       inputProgress
	joins          mpegts.JoinMarker
	// isProbed is set when an encoder waits for the session, on a node that has a quorum.
	isProbed atomic.Bool
	// isYielding is set while the latest attempt of a detached session has failed although an encoder waited.
	isYielding atomic.Bool
	// awaitsFence is set once a probe has disconnected the encoder, and isComplete once nothing is left to commit.
	awaitsFence, isComplete atomic.Bool
	// isClosing is set once the session gets no further chunk.
	isClosing       atomic.Bool
	hasEarlierInput bool
	// stopCause replaces the cause of a clean close.
	stopCause error
	*disconnectSignals
	// unbind stops a revocation or a drain from disconnecting the encoder.
	unbind func()
}

func (h *handler) startSession(hello ingest.Hello, request media.Request) (*session, error) {
	s := &session{handler: h, logger: h.newLogger(request), hello: hello, startedAt: time.Now()}
	s.largeInputs, s.disconnect = &h.largeInputs, request.Disconnect
	s.retryQueue.changed.L = &s.retryQueue.mutex
	s.register(request)
	err := s.acquireLease()
	if err != nil {
		s.unregister()
	}
	s.epoch, s.written, s.received = s.connection.GetEpoch(), s.hello.AckedOffset, s.hello.AckedOffset
	if s.written > 0 {
		s.joins.JoinAll()
	}
	s.progress.addChunk(protocol.ChunkHeader{Offset: s.written})
	return s, err
}

func (s *session) register(request media.Request) {
	address := s.hello.Address
	s.handler.Loop.Run(func() {
		s.handler.Monitor.AddSession(s.hello.State.Session, func(probe *directinput.Probe) directinput.Reply { return s.answerProbe(probe, request, address) })
	})
}

// answerProbe runs in an event, beside the session's goroutine.
func (s *session) answerProbe(probe *directinput.Probe, request media.Request, host []byte) directinput.Reply {
	if !probe.CanWait {
		s.isProbed.Store(true)
		if s.isYielding.Load() { // The input is kept, in case the takeover fails.
			return directinput.Reply{}
		}
	}
	if probe.DisconnectReason != "" {
		s.awaitsFence.Store(true)
		request.Disconnect(media.GracefulError{Cause: protocol.Errorf(probe.DisconnectReason, "an end or another encoder has stopped this connection to stream %q", request.Stream)})
	}
	reply := s.progress.buildReply()
	reply.InputWait, reply.Host, reply.IsComplete = s.retryQueue.measureInputWait(request.InputWait), host, s.isComplete.Load()
	if request.Conn == nil {
		reply.Backlog = 0 // An SRT caller sends nothing after its close.
	}
	reply.HasEncoderClosed = s.isClosing.Load() || request.HasCallerClosed != nil && request.HasCallerClosed.Load() || connlimit.HasPeerClosed(request.Conn)
	reply.IsBetweenMessages = request.Protocol == "rtmp" && request.IsLinkIdle != nil && request.IsLinkIdle()
	return reply
}

// HasEarlierInput implements media.ContinuingSink.
func (s *session) HasEarlierInput() bool { return s.hasEarlierInput }

func (s *session) WriteChunk(input media.Chunk) error {
	chunk := protocol.NewChunk(s.received, s.joins.MarkPackets(input.Payload))
	chunk.Timestamp, chunk.Flags = input.Timestamp, input.Flags
	chunk.SetWriteClock(s.readClock())
	s.received = chunk.End()
	isQueued, err := s.enqueueDuringRetry(chunk)
	if isQueued {
		return err
	}
	return cmp.Or(err, s.storeChunk(chunk, s.startRetry))
}

// storeChunk calls resume last, if the connection has closed with a retryable error.
func (s *session) storeChunk(chunk protocol.Chunk, resume func(cause error)) error {
	if cause := s.revocation.Load(); cause != nil && !s.isFenced {
		s.stopAtRevocation(*cause)
	}
	s.unacked, s.written = append(s.unacked, chunk), chunk.End()
	s.progress.addChunk(chunk.ChunkHeader)
	if s.detachCause != nil {
		return s.spoolLastChunk()
	}
	_ = s.connection.Write(chunk) // releaseCommitted returns the same error.
	switch err := s.releaseCommitted(); {
	case canResume(err):
		resume(err)
	case err != nil:
		s.detach(err)
	}
	return nil
}

// stopAtRevocation directs the rest of the socket to a remainder, since the encoder may have sent it after the revocation.
func (s *session) stopAtRevocation(cause error) {
	s.waitForCommits()
	if s.detachCause == nil {
		s.detach(cause)
	}
	s.markFenced(cause)
}

// waitForCommits returns once every chunk is committed, or the session is detached.
func (s *session) waitForCommits() {
	for len(s.unacked) > 0 && s.detachCause == nil {
		s.maintainLease()
		time.Sleep(commitPollInterval)
	}
}

// readClock dates a chunk by when this node read it, even if it waits for a takeover.
func (s *session) readClock() uint64 { return uint64(time.Since(s.startedAt).Milliseconds()) + 1 }

// RecordStop implements media.StopRecorder.
func (s *session) RecordStop() {
	s.stopCause = protocol.Errorf(protocol.ReasonStopped, "the encoder has stopped")
}

// Close waits until every chunk is committed. A detached session continues in the background.
func (s *session) Close(cause error) error {
	s.isClosing.Store(true)
	s.unbind()
	s.ReleaseInput()
	s.SetQueuedBytes(0)
	s.waitForRetry()
	s.waitForCommits()
	if s.detachCause == nil {
		s.closeConnection(cause)
		return nil
	}
	err := s.detachCause
	if len(s.unacked) > 0 {
		err = s.addUnackedBytes(err)
		syncErr := s.spool.syncFile()
		if syncErr != nil {
			s.logger.Error("spooling the input of a direct encoder failed", "error", syncErr)
		}
	}
	go s.commitDetachedInput(cause)
	return err
}

// closeConnection lets a request that has disconnected the encoder take effect before that encoder can reconnect.
func (s *session) closeConnection(cause error) {
	s.isComplete.Store(true)
	if s.awaitsFence.Load() && !s.isFenced {
		select {
		case <-s.connection.Done():
		case <-time.After(fenceTimeout):
		}
	}
	s.unregister() // The owner then records that the session is over.
	s.connection.Close(cmp.Or(cause, s.stopCause))
}

func (s *session) unregister() {
	s.handler.Loop.Run(func() { s.handler.Monitor.RemoveSession(s.hello.State.Session) })
}

// maintainLease releases committed chunks. If the connection has closed, it resumes or detaches the session.
func (s *session) maintainLease() {
	err := s.releaseCommitted()
	if err != nil {
		s.resumeOrDetach(err)
	}
}

// resumeOrDetach takes the error with which the connection has closed.
func (s *session) resumeOrDetach(err error) {
	for deadline := time.Now().Add(resumeTimeout); canResume(err) && time.Now().Before(deadline); {
		time.Sleep(resumeRetryInterval)
		err = s.acquireLease()
		if s.isDraining.Load() { // The process may exit before resumeTimeout.
			break
		}
	}
	if err != nil {
		s.detach(err)
	}
}

func (s *session) addUnackedBytes(err error) error {
	byteCount := 0
	for _, chunk := range s.unacked {
		byteCount += int(chunk.Length) // A spooled chunk has no payload.
	}
	return fmt.Errorf("%w (unacked_bytes=%d)", err, byteCount)
}

func canResume(err error) bool {
	code := protocol.GetCode(err)
	return code.IsRetryable() && code != protocol.CodeDraining
}

// acquireLease takes over the stream, or the remainder of a fenced session, on a new connection, and resends the uncommitted chunks.
func (s *session) acquireLease() error {
	s.connection = s.handler.Publisher.Open(nil)
	s.currentConnection.Store(s.connection)
	if s.isFenced && s.hello.RemainderEpoch == 0 {
		err := s.createRemainder()
		if err != nil || len(s.unacked) == 0 {
			s.connection.Close(err)
			return err
		}
	}
	s.hello.Attempt++
	s.hello.ClockMilliseconds = s.readClock()
	err := s.connection.Start(s.hello)
	if err != nil {
		s.connection.Close(err)
	}
	err = s.releaseCommitted()
	if err != nil {
		return err
	}
	s.hello.State.Attempt = s.hello.Attempt
	s.hello.State.AdmittedAt = cmp.Or(s.hello.State.AdmittedAt, time.Now().UnixMilli()) // The session now counts as resuming.
	// A resend of more than the window lasts as long as its commits.
	for _, chunk := range s.unacked {
		if chunk.Payload == nil {
			chunk, err = s.spool.readChunk(chunk.Offset)
		}
		if err != nil {
			s.connection.Close(protocol.Errorf(protocol.CodeDataLoss, "the spool of a direct session cannot be read: %v", err))
		}
		_ = s.connection.Write(chunk) // updateAckedOffset returns the same error.
		_, err = s.updateAckedOffset()
		if err != nil {
			return s.releaseCommitted()
		}
	}
	return nil
}

// releaseCommitted waits for the takeover, and returns an error once the connection has closed.
func (s *session) releaseCommitted() error {
	committed, err := s.updateAckedOffset()
	s.releaseChunks(sort.Search(len(s.unacked), func(index int) bool { return s.unacked[index].End() > committed }))
	return err
}

func (s *session) releaseChunks(count int) {
	for _, chunk := range s.unacked[:count] {
		if chunk.Flags&protocol.FlagKeyframe != 0 {
			s.keyframeOffset = new(chunk.Offset)
		}
	}
	s.unacked = slices.Delete(s.unacked, 0, count)
}

// updateAckedOffset is like releaseCommitted, but leaves unacked unchanged.
func (s *session) updateAckedOffset() (committed protocol.Offset, err error) {
	committed, err = s.connection.WaitForResume()
	if committed > s.hello.AckedOffset {
		s.hello.AckedOffset = committed
		s.progress.recordCommit(committed)
	}
	if err == nil {
		s.isYielding.Store(false)
	}
	return committed, err
}
