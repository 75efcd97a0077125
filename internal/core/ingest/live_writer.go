package ingest

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// liveStart is the part of a Hello that takes a live log over. Its offsets are those of the stream.
type liveStart struct {
	// streamEpoch is that of a chosen record of the stream (V1).
	streamEpoch protocol.Epoch
	// offset is that of the first chunk, and committed one that the stream has committed.
	offset, committed protocol.Offset
}

// liveWriter writes the chunks with protocol.FlagLive. Each protocol.LiveStart takes the live log over, so the
// record that maps a range to the stream is chosen before any of its chunks commits (S2). A failure of that log
// never closes the attempt. liveWriter is the Encoder of LiveSession.liveOwner.
type liveWriter struct {
	session *LiveSession
	// startNumber counts the starts. The latest was at startOffset, and isStarted lasts until its stop.
	startNumber             uint32
	startOffset, nextOffset protocol.Offset
	isStarted               bool
	// ownerNumber is the start for which liveOwner was connected. mapping is valid once isResumed is set.
	ownerNumber uint32
	isResumed   bool
	mapping     record.LiveRange
	// resumeOffset is the end of the log at that time, in the stream.
	resumeOffset protocol.Offset
	// waiting holds the chunks that precede the Resume of the latest start.
	waiting []protocol.Chunk
	state   ResumeState
}

// start waits for a takeover in progress, so that an encoder causes one at a time.
func (w *liveWriter) start(offset protocol.Offset) {
	w.startNumber++
	w.startOffset, w.nextOffset, w.isStarted, w.waiting = offset, offset, true, nil
	if w.session.liveOwner == nil || w.isResumed {
		w.connectOwner()
	}
}

func (w *liveWriter) connectOwner() {
	l := w.session
	w.disconnect()
	hello := Hello{
		Stream: l.logName, State: l.hello.State, Attempt: l.hello.Attempt,
		liveStart: &liveStart{streamEpoch: l.chosen.Revision.Epoch, offset: w.startOffset, committed: l.acked},
	}
	hello.State.Attempt, hello.State.Epoch, hello.State.Segment = hello.Attempt, w.state.Epoch, w.state.Segment
	w.ownerNumber, l.liveOwner = w.startNumber, l.service.Connect(hello, w)
	l.liveOwner.receipts = l.receipts
}

func (w *liveWriter) addChunk(chunk protocol.Chunk) {
	w.nextOffset = chunk.End()
	switch {
	case w.session.liveOwner == nil:
	case w.isResumed:
		w.writeChunk(chunk)
	default:
		w.waiting = append(w.waiting, chunk)
	}
}

func (w *liveWriter) writeChunk(chunk protocol.Chunk) {
	if chunk.End() > w.resumeOffset {
		chunk.Offset = w.mapping.ConvertToLog(chunk.Offset)
		w.session.liveOwner.Write(chunk)
	}
}

// stop keeps the Owner until it has committed every chunk, because the encoder waits for their range.
func (w *liveWriter) stop() {
	w.isStarted = false
	w.disconnectIfDone()
}

func (w *liveWriter) disconnectIfDone() {
	if !w.isStarted && w.isResumed && w.session.status.LiveOffset >= w.nextOffset {
		w.disconnect()
	}
}

func (w *liveWriter) disconnect() {
	if owner := w.session.liveOwner; owner != nil {
		w.releaseOwner()
		owner.Disconnect()
	}
}

func (w *liveWriter) releaseOwner() {
	l := w.session
	l.liveOwner, w.isResumed = nil, false
	l.lateness.restart(l.service.env.Now())
}

// Resume implements Encoder.
func (w *liveWriter) Resume(state ResumeState, committed protocol.Offset) {
	owner := w.session.liveOwner
	w.state, w.mapping = state, owner.chosen.Live.GetLastRange()
	w.resumeOffset = w.mapping.ConvertToStream(committed)
	w.session.recordLiveCommit(owner.chosen, committed)
	w.session.service.env.Post(func() { // The Owner is in the middle of its takeover.
		switch {
		case w.session.liveOwner != owner:
		case w.ownerNumber != w.startNumber:
			w.connectOwner()
		default:
			w.writeWaitingChunks()
		}
	})
}

func (w *liveWriter) writeWaitingChunks() {
	w.isResumed = true
	for _, chunk := range w.waiting {
		w.writeChunk(chunk)
	}
	w.waiting = nil
	w.disconnectIfDone()
}

// Ack implements Encoder.
func (w *liveWriter) Ack(committed protocol.Offset) {
	w.session.recordLiveCommit(w.session.liveOwner.chosen, committed)
	if !w.isStarted {
		w.session.service.env.Post(w.disconnectIfDone)
	}
}

// UpdateState implements Encoder.
func (w *liveWriter) UpdateState(state ResumeState) { w.state = state }

// Close implements Encoder.
func (w *liveWriter) Close(err error) {
	l := w.session
	w.releaseOwner()
	l.service.env.Logger.Debug("live log failed", "stream", l.hello.Stream, "error", err)
	w.waiting, l.status.FailedStart = nil, w.startNumber
	l.reportStatus()
}
