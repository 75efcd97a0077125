package flow

import (
	"cmp"
	"time"
)

const (
	// AssumedBitrate, 6 Mbps in bytes per second, applies to a session until its own is measured.
	AssumedBitrate = 750_000
	// StreamOverhead is the bytes per second that cost as much CPU time as a stream's messages and timers.
	StreamOverhead = 32_000
	// bitrateTicks is the period of the measurement, and spans a usual keyframe interval.
	bitrateTicks = 20
	// minBitrateTicks is the shortest period of an estimate.
	minBitrateTicks = bitrateTicks / 4
	// A bitrate is reported again once it has changed by reportRatio.
	reportRatio = 1.25
)

// SessionObserver receives the events of a Session.
type SessionObserver interface {
	// HandleBitrate reports the first measurement, and large changes.
	HandleBitrate(bytesPerSecond int64)
	// HandleRefusal reports that a new session does not fit. The observer must close it.
	HandleRefusal(err error)
}

// Session counts one encoder against the node's limit, and measures its lateness and bitrate. The bitrate
// sizes buffers and balances placement; it never decides what is sent first.
type Session struct {
	controller      *Controller
	observer        SessionObserver
	lateness        time.Duration
	isNew, isClosed bool
	// IsMoving says that the encoder was advised to move. Admission then leaves it the time for that.
	IsMoving bool

	// reportedBitrate is 0 before the first measurement. Both are in bytes per second.
	bitrate, reportedBitrate int64
	// These cover the current measurement.
	tickCount, byteCount int
	// These cover the time since the first chunk. Unlike the measurement, lateness does not restart them.
	totalTickCount, totalByteCount int64
	// ackedByteCount covers the current tick.
	ackedByteCount int
}

// OpenSession counts a session that CheckAdmission has accepted. bytesPerSecond is 0 for a new one,
// which is never refused later unless canResend.
func (c *Controller) OpenSession(bytesPerSecond int64, canResend bool, observer SessionObserver) *Session {
	meanBitrate := c.GetMeanBitrate()
	c.sessionCount, c.servedCount = c.sessionCount+1, c.servedCount+1
	s := &Session{controller: c, observer: observer, reportedBitrate: bytesPerSecond}
	s.setBitrate(cmp.Or(bytesPerSecond, meanBitrate))
	if bytesPerSecond == 0 && canResend {
		c.newSessions, s.isNew = append(c.newSessions, s), true
	}
	return s
}

// Close ends the session on this node. It may be called more than once.
func (s *Session) Close() {
	if !s.isClosed {
		s.setBitrate(0)
		s.isClosed = true
		s.controller.sessionCount--
	}
}

func (s *Session) setBitrate(bytesPerSecond int64) {
	s.controller.publishedRate, s.bitrate = s.controller.publishedRate+bytesPerSecond-s.bitrate, bytesPerSecond
}

// GetBitrate returns bytes per second, or AssumedBitrate before the first measurement.
func (s *Session) GetBitrate() int64 { return cmp.Or(s.reportedBitrate, AssumedBitrate) }

// EstimateBitrate is like GetBitrate, but precedes the first measurement with the mean since the first chunk. A late
// node completes no measurement, and would otherwise serve each small stream like one of 6 Mbps.
func (s *Session) EstimateBitrate() int64 {
	if s.reportedBitrate > 0 || s.totalTickCount < minBitrateTicks {
		return s.GetBitrate()
	}
	return s.totalByteCount * int64(time.Second/TickInterval) / s.totalTickCount
}

// GetLoad returns the bitrate and StreamOverhead. Until it is measured, a session counts like the node's others.
func (s *Session) GetLoad() int64 { return StreamOverhead + s.bitrate }

// GetPriority returns that of the copies that the session's commits wait for.
func (s *Session) GetPriority() Priority {
	if s.isNew {
		return PriorityNew
	}
	return PriorityRequired
}

// RecordChunk counts a chunk from the encoder.
func (s *Session) RecordChunk(byteCount int) {
	s.byteCount, s.totalByteCount = s.byteCount+byteCount, s.totalByteCount+int64(byteCount)
}

// RecordAck counts bytes that were committed.
func (s *Session) RecordAck(byteCount int) {
	s.ackedByteCount += byteCount
	s.controller.recordCommit(byteCount)
}

// RecordTick must be called every TickInterval, with how far the session's acks have fallen behind their own best.
func (s *Session) RecordTick(lateness time.Duration) {
	c := s.controller
	c.sessions.addSample(lateness, int(float64(s.GetBitrate())*TickInterval.Seconds()))
	growth := min(lateness-s.lateness, max(TickInterval, c.env.Now()-c.sampledAt)) // A larger step is a backlog that it has brought along.
	if s.isNew && s.bitrate > 0 {                                                  // A burst of sessions that all start with a keyframe acks many bytes, but little time.
		growth = TickInterval - time.Duration(float64(s.ackedByteCount)/float64(s.bitrate)*float64(time.Second))
	}
	if s.isClosed { // What it still commits shows capacity, but it is no longer counted.
		growth -= TickInterval
	}
	c.sessionGrowth, s.lateness, s.ackedByteCount = c.sessionGrowth+growth, lateness, 0
	if s.totalByteCount > 0 {
		s.totalTickCount++
	}
	s.measureBitrate()
}

// measureBitrate changes it by a factor of 2 at most, so that a backlog distorts it little, and an outage not at
// all. Before the first period ends it is an estimate. A new session is established by a period without lateness.
func (s *Session) measureBitrate() {
	isLate := s.lateness > LateThreshold && !s.controller.IsOnTime() // Otherwise the encoder's own link is the cause.
	s.tickCount++
	if s.isNew && (isLate || s.controller.commits.ages.getStanding() > LateThreshold || s.controller.isAtCapacity()) {
		s.tickCount, s.byteCount = 0, 0
	}
	measured, isComplete := int64(float64(s.byteCount)/(time.Duration(max(s.tickCount, minBitrateTicks))*TickInterval).Seconds()), s.tickCount == bitrateTicks
	if isComplete {
		s.tickCount, s.byteCount = 0, 0
	}
	if measured == 0 || s.isClosed || !isComplete && s.reportedBitrate > 0 {
		return
	}
	minBitrate := s.reportedBitrate / 2
	if s.lateness > LateThreshold { // A late session shows only the rate that it gets.
		minBitrate = s.reportedBitrate
	}
	s.setBitrate(min(max(measured, minBitrate), 2*s.GetBitrate()))
	if isComplete && (s.isNew || float64(max(s.bitrate, s.reportedBitrate)) > reportRatio*float64(min(s.bitrate, s.reportedBitrate))) {
		s.reportedBitrate = s.bitrate
		s.controller.establishSession(s)
		s.observer.HandleBitrate(s.bitrate)
	}
}
