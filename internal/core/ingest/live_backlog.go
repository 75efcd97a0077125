package ingest

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// A copy keeps half a second of the stream uncommitted, within these limits. At 6 Mbps and 30 ms per
	// commit that is over 20 times the stream's rate.
	minCopyWindowBytes, maxCopyWindowBytes = 512 << 10, 4 << 20
	// copyTimeout covers a dead replica of the live log, or the seal of its dead owner's segment.
	copyTimeout = 4 * time.Second
	// copyRetryDelay follows a read that may succeed later.
	copyRetryDelay = 100 * time.Millisecond
)

var (
	copiedBytes  = env.Metric{Name: "baton_live_copied_bytes_total", Help: "Bytes that were copied from a live log to its stream."}
	failedCopies = env.Metric{Name: "baton_live_copy_failures_total", Help: "Ranges of a live log that a publisher had to send again."}
)

// backlogWriter writes the stream's own log, from chunks with protocol.FlagBacklog and from the live log.
type backlogWriter struct {
	session *LiveSession
	// queue holds the chunks that the Owner does not have yet. One without a payload is to be copied.
	queue      []protocol.Chunk
	copyCount  int
	nextOffset protocol.Offset
	isEnding   bool
	// fetched holds chunks of the live log, with their offsets in the stream.
	fetched []protocol.Chunk
	// readTimer is not nil from the first read for the head of queue until one succeeds.
	readTimer env.Timer
	readError error
}

func (w *backlogWriter) addChunk(chunk protocol.Chunk) {
	w.queue, w.nextOffset = append(w.queue, chunk), chunk.End()
	w.writeChunks()
}

func (w *backlogWriter) addCopies(headers []protocol.ChunkHeader) error {
	if w.copyCount+len(headers) > protocol.MaxPendingCopies {
		return protocol.Errorf(protocol.CodeBadRequest, "%d chunks wait for their copy, expected at most %d", w.copyCount+len(headers), protocol.MaxPendingCopies)
	}
	for _, header := range headers {
		if header.Offset != w.nextOffset {
			return protocol.Errorf(protocol.CodeOffsetGap, "the chunk to copy starts at offset=%d, expected offset=%d", header.Offset, w.nextOffset)
		}
		header.Attempt, header.Flags = w.session.hello.Attempt, header.Flags&^protocol.LiveFirstFlags
		w.queue, w.nextOffset = append(w.queue, protocol.Chunk{ChunkHeader: header}), header.End()
		w.copyCount++
	}
	w.writeChunks()
	return nil
}

func (w *backlogWriter) isStopped() bool {
	return w.session.liveEncoder == nil || w.session.inputError != nil
}

func (w *backlogWriter) writeChunks() {
	for len(w.queue) > 0 && !w.isStopped() {
		chunk := w.queue[0]
		lacksPayload := chunk.Payload == nil && !w.fillPayload(&chunk)
		if lacksPayload {
			return
		}
		w.queue[0] = protocol.Chunk{}
		w.queue = w.queue[1:]
		w.session.Owner.Write(chunk)
	}
	if w.isEnding && !w.isStopped() {
		w.session.Owner.End()
	}
}

// fillPayload reports false if chunk must wait for a commit or a read, or cannot be copied.
func (w *backlogWriter) fillPayload(chunk *protocol.Chunk) bool {
	l := w.session
	if window := min(max(l.EstimateBitrate()/2, minCopyWindowBytes), maxCopyWindowBytes); chunk.Offset > l.acked+protocol.Offset(window) {
		return false
	}
	for len(w.fetched) > 0 && w.fetched[0].End() <= chunk.Offset {
		w.fetched = w.fetched[1:]
	}
	if len(w.fetched) == 0 {
		w.startRead(chunk.Offset)
		return false
	}
	source := w.fetched[0]
	if !hasSameContent(source.ChunkHeader, chunk.ChunkHeader) {
		w.failCopy(chunk.Offset, errors.New("its chunk has another offset, length or checksum"))
		return false
	}
	chunk.Payload = source.Payload
	w.copyCount--
	l.service.env.Metrics.Add(&copiedBytes, int(chunk.Length))
	return true
}

func hasSameContent(a, b protocol.ChunkHeader) bool {
	return a.Offset == b.Offset && a.Length == b.Length && a.CRC == b.CRC // V3: the publisher's checksum
}

func (w *backlogWriter) startRead(from protocol.Offset) {
	if w.readTimer == nil {
		w.readError = nil
		w.readTimer = w.session.service.env.AfterFunc(copyTimeout, func() { w.failCopy(from, cmp.Or(w.readError, errors.New("the read timed out"))) })
		w.readChunks(from)
	}
}

func (w *backlogWriter) readChunks(from protocol.Offset) {
	s := w.session.service
	s.LiveLogs.ReadLiveLog(w.session.logName, from, func(chunks []protocol.Chunk, err error) {
		switch {
		case w.isStopped():
		case err == nil:
			w.readTimer.Stop()
			w.fetched, w.readTimer = chunks, nil
			w.writeChunks()
		case errors.Is(err, io.EOF) || !protocol.GetCode(err).IsRetryable():
			w.failCopy(from, err)
		default:
			w.readError = err
			s.env.AfterFunc(copyRetryDelay, func() { w.readChunks(from) })
		}
	})
}

// failCopy closes the attempt. The encoder still has the range, and sends it in the next one.
func (w *backlogWriter) failCopy(offset protocol.Offset, cause error) {
	if l := w.session; !w.isStopped() {
		l.service.env.Metrics.Add(&failedCopies, 1)
		err := protocol.Errorf(protocol.CodeCopyFailed, "offset=%d of stream %q cannot be copied from its live log: %v", offset, l.hello.Stream, cause)
		l.rejectInput(err)
	}
}
