package ingest

import (
	"cmp"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/protocol"
)

// admitSession opens the flow session, unless the node refuses it.
func (o *Owner) admitSession() error {
	s, state := o.service, &o.hello.State
	if err := s.flow.CheckAdmission(state.AdmittedAt != 0); err != nil {
		return err
	}
	state.AdmittedAt = cmp.Or(state.AdmittedAt, s.env.WallTime().UnixMilli())
	o.session = s.flow.OpenSession(state.BytesPerSecond, !o.hello.CannotResend, o)
	o.session.Wake = o.writeQueuedChunks
	return nil
}

// getReceivedEnd returns the offset at which the next chunk must start.
func (o *Owner) getReceivedEnd() protocol.Offset {
	if len(o.queue) == 0 {
		return o.writer.GetWritten()
	}
	return o.queue[len(o.queue)-1].End()
}

// writeQueuedChunks writes chunks while the links that commits wait for have room for their priority.
// Live chunks wait in the writer instead, for each replica separately.
func (o *Owner) writeQueuedChunks() {
	for len(o.queue) > 0 && o.service.env.Now() >= o.writesPausedUntil {
		priority := o.session.GetPriority()
		if link := o.writer.FindFullLink(priority); link != nil && priority != flow.PriorityLive {
			link.Wait(priority, &o.session.Waiter)
			return
		}
		chunk := o.queue[0]
		o.queue[0], o.queue = protocol.Chunk{}, o.queue[1:]
		o.session.RecordChunk(int(chunk.Length))
		o.writer.Write(chunk)
	}
	o.session.Cancel()
}

// HandleBitrate implements flow.SessionObserver.
func (o *Owner) HandleBitrate(bytesPerSecond int64) {
	if o.hello.State.BytesPerSecond = bytesPerSecond; o.encoder != nil {
		o.encoder.UpdateState(o.getResumeState())
	}
}

// HandleRefusal implements flow.SessionObserver. The session must be admitted again.
func (o *Owner) HandleRefusal(err error) {
	o.session.Close()
	if o.queue, o.hello.State.AdmittedAt = nil, 0; o.encoder != nil && o.takeover == nil {
		o.encoder.UpdateState(o.getResumeState())
	}
	o.rejectInput(err)
}
