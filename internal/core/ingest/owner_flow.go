package ingest

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxClockDrift is how much slower than this node an encoder may count its timestamps without becoming late.
	maxClockDrift = 0.03
	// A node that causes minInputLateness is not on time, so the encoder's clock or link is the cause on one that is.
	minInputLateness = 2 * flow.LateSessionThreshold
	// trailingThresholdFactor lets a copy that delays no commit outlast a short shortage of its node without a roll.
	trailingThresholdFactor = 7
)

// lateness says when a stream leaves an outlier, or takes a copy off one.
type lateness struct {
	// threshold differs among streams. They thus leave one by one as lateness grows, and stop once the rest fit.
	threshold time.Duration
	// ackedTimestamp is that of the last acked chunk, and minOffset the least time from any timestamp to its ack.
	ackedAt, ackedTimestamp, minOffset time.Duration
	// chunkInterval is the least rise of ackedTimestamp, or 0 for a stream without timestamps.
	chunkInterval time.Duration
	// isInputLate says that the timestamps fell behind while the node was on time, and have not caught up.
	isInputLate bool
}

// admitSession opens the flow session, unless the node refuses it.
func (o *Owner) admitSession() error {
	s, state := o.service, &o.hello.State
	isResuming := state.AdmittedAt != 0
	err := cmp.Or(s.peers.CheckMinRelease(), s.flow.CheckAdmission(isResuming))
	if err != nil {
		return err
	}
	state.AdmittedAt = cmp.Or(state.AdmittedAt, s.env.WallTime().UnixMilli())
	o.session = s.flow.OpenSession(state.BytesPerSecond, !isResuming && !o.hello.CannotResend, o) // Load never refuses a resuming Hello.
	o.lateness = lateness{threshold: s.env.AddJitter(flow.LateThreshold), minOffset: math.MaxInt64}
	return nil
}

// getReceivedEnd returns the offset at which the next chunk must start.
func (o *Owner) getReceivedEnd() protocol.Offset {
	if len(o.queue) == 0 {
		return o.writer.GetWritten()
	}
	return o.queue[len(o.queue)-1].End()
}

func (o *Owner) writeQueuedChunks() {
	if o.service.env.Now() < o.writesPausedUntil {
		return
	}
	for _, chunk := range o.queue {
		o.session.RecordChunk(int(chunk.Length))
		o.writer.Write(chunk)
	}
	o.queue = slices.Delete(o.queue, 0, len(o.queue))
}

// restart forgets the earlier acks, so that a pause of the encoder is no lateness.
func (l *lateness) restart(now time.Duration) {
	*l = lateness{threshold: l.threshold, ackedAt: now, minOffset: math.MaxInt64}
}

func (l *lateness) recordAck(now, timestamp time.Duration) {
	if interval := timestamp - l.ackedTimestamp; l.minOffset != math.MaxInt64 && interval > 0 {
		l.chunkInterval = min(cmp.Or(l.chunkInterval, interval), interval)
	} else if interval < -flow.LateThreshold { // The encoder has restarted its timestamps. B-frames step back by less.
		l.minOffset = math.MaxInt64
	}
	drift := time.Duration(maxClockDrift * float64(now-l.ackedAt))
	l.ackedAt, l.ackedTimestamp, l.minOffset = now, timestamp, min(l.minOffset, now-timestamp-drift)+drift
}

// hasInputPaused also covers an encoder that cannot report that it is idle.
func (o *Owner) hasInputPaused() bool {
	return o.isIdle || o.writer != nil && o.getReceivedEnd() == o.acked && o.service.env.Now()-o.lateness.ackedAt >= protocol.InputTimeout
}

// GetLateness implements standby.Publisher. Timestamps also show the chunks that wait in front of the node.
func (o *Owner) GetLateness() time.Duration {
	switch l := &o.lateness; {
	case o.liveOwner != nil: // The stream's own log is late by design.
		return o.liveOwner.GetLateness()
	case o.writer == nil || o.state.isTakingOver() || o.hasInputPaused():
		return 0
	case l.minOffset == math.MaxInt64 && o.hello.State.BytesPerSecond == 0: // Nothing shows yet that the encoder sends.
		return o.writer.GetUncommittedAge()
	default:
		now := o.service.env.Now()
		if timestampLateness, isValid := l.measureTimestamps(now, o.service.flow.IsOnTime()); isValid {
			return timestampLateness
		}
		return max(o.writer.GetUncommittedAge(), now-l.ackedAt-l.chunkInterval-flow.LateThreshold)
	}
}

// measureTimestamps returns how far the acks are behind the timestamps, and whether this node can be the cause.
func (l *lateness) measureTimestamps(now time.Duration, isNodeOnTime bool) (delay time.Duration, isValid bool) {
	if l.chunkInterval == 0 {
		return 0, false
	}
	delay = now - l.ackedTimestamp - l.minOffset - l.chunkInterval
	hasRecentAck := now-l.ackedAt < l.chunkInterval+flow.LateThreshold // After a pause of the node, isNodeOnTime is outdated.
	l.isInputLate = l.isInputLate && delay > flow.LateThreshold || delay > minInputLateness && isNodeOnTime && hasRecentAck
	return delay, !l.isInputLate
}

func (o *Owner) isCopyLate(node topology.NodeID) bool {
	threshold := o.lateness.threshold
	if node != o.service.env.Self && o.writer.GetUncommittedAge() < flow.LateThreshold {
		threshold *= trailingThresholdFactor
	}
	return o.writer.GetLag(node)-o.service.peers.GetStatus(node).RoundTrip > threshold
}

// HandleBitrate implements flow.SessionObserver.
func (o *Owner) HandleBitrate(bytesPerSecond int64) {
	o.hello.State.BytesPerSecond = bytesPerSecond
	if o.encoder != nil {
		o.encoder.UpdateState(o.getResumeState())
	}
}

// HandleRefusal implements flow.SessionObserver. The session must be admitted again.
func (o *Owner) HandleRefusal(err error) {
	o.session.Close()
	o.queue, o.hello.State.AdmittedAt, o.hello.State.BytesPerSecond = nil, 0, 0
	if o.encoder != nil && !o.state.isTakingOver() {
		o.encoder.UpdateState(o.getResumeState())
	}
	o.rejectInput(err)
}
