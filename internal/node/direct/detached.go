package direct

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxDetachedBytes bounds the payloads that the detached sessions of a node also keep in memory.
	maxDetachedBytes = 256 << 20
	// maxRepeatedBytes bounds the part of a remainder that the stream also has. It is 20 s at 6 Mbps.
	maxRepeatedBytes = 16 << 20
	// remainderRetryInterval is long, because a remainder may wait for a whole rolling upgrade.
	remainderRetryInterval = time.Second
)

var errRestarted = protocol.Errorf(protocol.CodeLeaseLost, "the node has restarted")

// detachedInput is the state of a session that has stopped writing to its stream for now. It spools the rest of
// its connection, and then commits everything in the background: to the stream, or to a remainder if it is fenced.
type detachedInput struct {
	// detachCause is nil while the session is attached.
	detachCause error
	spool       *spool
	// detachedBytes is the session's part of handler.detachedMemory.
	detachedBytes int64
	// isFenced is set once no further chunk may enter the stream.
	isFenced bool
	// The encoder is disconnected once its input reaches backlogEnd in media time, or the offset maxWritten.
	backlogEnd time.Duration
	maxWritten protocol.Offset
	// checkRevocation is nil unless the session was replaced. uncheckedBytes were spooled since its last call.
	checkRevocation func()
	uncheckedBytes  int
}

// detach follows a final refusal, or retryable ones for resumeTimeout.
func (s *session) detach(cause error) {
	s.detachCause = cause
	if !protocol.GetCode(cause).IsRetryable() {
		s.markFenced(cause)
	}
	switch protocol.GetCode(cause) {
	case protocol.CodeTokenRevoked:
		s.revoke(cause)
	case protocol.CodeSessionReplaced: // An encoder that has closed may still be delivering frames.
		progress := s.progress.buildReply()
		s.backlogEnd, s.maxWritten = progress.MediaTime+progress.Backlog, s.written+directinput.MaxBacklogBytes
		s.startRevocationChecks()
	default:
	}
	s.spool = createSpool(s.handler.SpoolDirectory, spoolHeader{
		Stream: s.hello.Stream, State: s.hello.State, Attempt: s.hello.Attempt, Attributes: s.hello.Attributes, Protocol: s.hello.Protocol, Address: s.hello.Address,
		Epoch: s.epoch, KeyframeOffset: s.keyframeOffset, IsFenced: s.isFenced || s.revocation.Load() != nil, StartedAt: s.startedAt,
	}, s.handler.isDiskUsable)
	for _, chunk := range s.unacked {
		_ = s.spool.appendChunk(chunk) // syncFile returns the same error.
	}
	s.disconnectAfterBacklog()
}

func (h *handler) isDiskUsable() (isUsable bool) {
	h.Loop.Run(func() { isUsable = h.Monitor.IsDiskUsable() })
	return isUsable
}

func (s *session) markFenced(cause error) {
	s.isFenced = true
	s.handler.Loop.Run(func() { s.handler.Monitor.MarkFenced(s.hello.State.Session) })
	s.connection.Close(cause)
}

func (s *session) disconnectAfterBacklog() {
	if s.written >= s.maxWritten || s.progress.buildReply().MediaTime >= s.backlogEnd {
		s.disconnect(media.GracefulError{Cause: s.detachCause})
	}
}

// spoolLastChunk fails only if neither the disk nor the memory has room for a further chunk.
func (s *session) spoolLastChunk() error {
	chunk := &s.unacked[len(s.unacked)-1]
	err := s.spool.appendChunk(*chunk)
	switch isAcquired := s.handler.detachedMemory.TryAcquire(int64(chunk.Length)); {
	case isAcquired:
		s.detachedBytes += int64(chunk.Length)
	case err == nil:
		chunk.Payload = nil
	default:
		return s.detachCause
	}
	s.uncheckedBytes += int(chunk.Length)
	if s.checkRevocation != nil && s.uncheckedBytes >= maxUncheckedBytes {
		s.uncheckedBytes = 0
		s.checkRevocation()
	}
	s.disconnectAfterBacklog()
	return nil
}

// commitDetachedInput retries until the input is committed or deleted, or the node stops.
func (s *session) commitDetachedInput(cause error) {
	err := s.retryCommit()
	if !s.isFenced && err != nil && !protocol.GetCode(err).IsRetryable() {
		s.markFenced(err)
		err = s.retryCommit()
	}
	isDeleted := protocol.GetCode(err) == protocol.CodeNotFound
	isSpoolNeeded := len(s.unacked) > 0 && !isDeleted
	s.spool.closeFile(!isSpoolNeeded)
	if isSpoolNeeded && s.spool.file != nil {
		s.handler.Loop.Run(func() { s.handler.Monitor.SetOrphanedSpool(true) })
	}
	switch {
	case len(s.unacked) == 0 && s.hello.RemainderEpoch != 0:
		s.logger.Warn("input of a disconnected direct encoder is kept as a remainder", "live_log", s.hello.RemainderEpoch, "end_offset", s.written)
	case len(s.unacked) == 0:
		s.logger.Info("input of a disconnected direct encoder is committed", "offset", s.written)
	case isDeleted || s.spool.err != nil:
		s.logger.Warn("input of a disconnected direct encoder is lost", "error", s.addUnackedBytes(err))
	default:
		s.logger.Warn("input of a disconnected direct encoder stays in its spool until the next start", "error", s.addUnackedBytes(err))
	}
	s.closeConnection(cause)
	s.handler.detachedMemory.Release(s.detachedBytes)
}

// retryCommit returns once unacked is empty, or with an error that no retry can avoid.
func (s *session) retryCommit() (err error) {
	s.isProbed.Store(false)
	for len(s.unacked) > 0 && (err == nil || canResume(err)) {
		if s.isFenced && err != nil {
			time.Sleep(remainderRetryInterval)
		}
		time.Sleep(resumeRetryInterval)
		isAwaited := s.isProbed.Swap(false)
		for err = s.acquireLease(); err == nil && len(s.unacked) > 0; err = s.releaseCommitted() {
			time.Sleep(commitPollInterval)
		}
		s.isYielding.Store(isAwaited)
	}
	return err
}

// createRemainder directs the later attempts of a fenced session to its remainder, unless the stream has every chunk.
func (s *session) createRemainder() error {
	storedCount, err := s.connection.CreateRemainder(s.hello.Stream, s.epoch, s.unacked)
	s.releaseChunks(storedCount)
	if err == nil && len(s.unacked) > 0 {
		s.unacked = append(s.readFromKeyframe(), s.unacked...)
		s.hello.RemainderEpoch, s.hello.AckedOffset = s.epoch, s.unacked[0].Offset
	}
	return err
}

// readFromKeyframe returns the chunks of the stream that a decoder needs before the first unacked one, if it can.
func (s *session) readFromKeyframe() []protocol.Chunk {
	first := s.unacked[0]
	if s.keyframeOffset == nil || first.Flags&protocol.FlagKeyframe != 0 || first.Offset-*s.keyframeOffset > maxRepeatedBytes {
		return nil
	}
	chunks := s.connection.ReadChunks(s.hello.Stream, *s.keyframeOffset, first.Offset)
	for index := range chunks {
		chunks[index].SetWriteClock(first.GetWriteClock())
	}
	return chunks
}

// resumeSpooledSessions continues the sessions that an earlier boot has left detached. An unreadable file stays.
func (h *handler) resumeSpooledSessions() {
	entries, err := os.ReadDir(h.SpoolDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	hasUnreadSpool := err != nil
	if hasUnreadSpool {
		h.Logger.Error("listing the spools of direct input failed", "error", err)
	}
	for _, entry := range entries {
		path := filepath.Join(h.SpoolDirectory, entry.Name())
		switch opened, header, chunks, err := openSpool(path); {
		case err != nil:
			h.Logger.Error("reading a spool of direct input failed", "path", path, "error", err)
			hasUnreadSpool = true
		case len(chunks) == 0:
			opened.closeFile(true)
		default:
			h.resumeSession(opened, header, chunks)
		}
	}
	h.Loop.Run(func() { h.Monitor.SetOrphanedSpool(hasUnreadSpool) })
}

func (h *handler) resumeSession(opened *spool, header spoolHeader, chunks []protocol.Chunk) {
	s := &session{handler: h, logger: h.Logger.With("stream", header.Stream), startedAt: header.StartedAt, epoch: header.Epoch, unacked: chunks, written: chunks[len(chunks)-1].End()}
	// The attempts since the header were at least resumeRetryInterval apart. A stale one only leads to a remainder.
	attempt := header.Attempt + uint32(max(time.Since(header.CreatedAt), 0)/resumeRetryInterval)
	s.hello = ingest.Hello{Stream: header.Stream, State: header.State, Attempt: attempt, AckedOffset: chunks[0].Offset, Attributes: header.Attributes, Protocol: header.Protocol, Address: header.Address}
	s.keyframeOffset, s.spool, s.detachCause, s.connection = header.KeyframeOffset, opened, errRestarted, h.Publisher.Open(nil)
	s.connection.Close(nil)
	s.isClosing.Store(true)
	s.progress.addChunk(chunks[len(chunks)-1].ChunkHeader)
	s.register(media.Request{Stream: header.Stream, Disconnect: func(error) {}, InputWait: &media.Stopwatch{}})
	if header.IsFenced {
		s.markFenced(errRestarted)
	}
	go s.commitDetachedInput(errRestarted)
}
