package flow

import (
	"cmp"
	"time"
)

const (
	// AssumedBitrate, 6 Mbps in bytes per second, applies to a session until its own is measured.
	AssumedBitrate = 750_000
	// minBitrate keeps the share of a session that pauses from reaching 0.
	minBitrate = 16_000
	// bitrateTicks is the period of the measurement, and spans a usual keyframe interval.
	bitrateTicks = 20
	// A session's share is catchUpRatio times its bitrate, so that a backlog always shrinks, and it
	// may send burstDuration of its bitrate at once: a keyframe, or what a handoff has delayed.
	catchUpRatio  = 1.25
	burstDuration = time.Second
	// A session whose commits take over lateCommitAge counts as waiting, since its window may hold the encoder back.
	lateCommitAge = 500 * time.Millisecond
)

// SessionObserver receives the events of a Session.
type SessionObserver interface {
	// HandleBitrate reports that the session is established, or that its bitrate has changed much.
	HandleBitrate(bytesPerSecond int64)
	// HandleRefusal reports that a new session does not fit. The observer must close it.
	HandleRefusal(err error)
}

// Session gives the chunks of one encoder their priority. It is new until the node has carried it
// for bitrateTicks, and established from then on, on any node.
type Session struct {
	// Waiter is for the chunks that wait before their first copies.
	Waiter
	controller *Controller
	observer   SessionObserver
	isClosed   bool

	// bitrate and reportedBitrate are in bytes per second. The latter is 0 while the session is new.
	bitrate, reportedBitrate float64
	// previousRate is the last measurement, and steadyBitrate the highest on which two successive ones agreed.
	previousRate, steadyBitrate float64
	// creditBytes is a token bucket.
	creditBytes float64
	// These cover the current measurement.
	tickCount, waitTickCount, sentBytes int
	// missedTicks is how much of its share a new session did not get, and starvedTicks how much of
	// that a saturated link caused.
	missedTicks, starvedTicks float64
}

// OpenSession counts a session that CheckAdmission has accepted. bytesPerSecond is 0 for a new one,
// which is never refused later unless canResend.
func (c *Controller) OpenSession(bytesPerSecond int64, canResend bool, observer SessionObserver) *Session {
	c.sessionCount++
	c.lastOrder++
	s := &Session{Waiter: Waiter{order: c.lastOrder}, controller: c, observer: observer, bitrate: float64(cmp.Or(bytesPerSecond, AssumedBitrate))}
	s.previousRate, s.steadyBitrate = float64(bytesPerSecond), float64(bytesPerSecond)
	if s.creditBytes = s.bitrate * burstDuration.Seconds(); bytesPerSecond == 0 && canResend {
		c.newSessions = append(c.newSessions, s)
	} else {
		s.reportedBitrate = s.bitrate
	}
	return s
}

// Close ends the session on this node. It may be called more than once.
func (s *Session) Close() {
	if s.Cancel(); !s.isClosed {
		s.isClosed = true
		s.controller.sessionCount--
		s.controller.scheduleTick()
	}
}

// GetBitrate returns the session's bitrate in bytes per second.
func (s *Session) GetBitrate() int64 { return int64(s.bitrate) }

// GetPriority returns the priority of the next chunk.
func (s *Session) GetPriority() Priority {
	switch {
	case s.creditBytes <= 0:
		return PriorityBacklog
	case s.isNew():
		return PriorityNew
	default:
		return PriorityLive
	}
}

// RecordChunk charges a chunk that was sent at GetPriority.
func (s *Session) RecordChunk(byteCount int) {
	if s.sentBytes += byteCount; s.creditBytes > 0 {
		s.creditBytes -= float64(byteCount)
	}
}

// RecordTick must be called every TickInterval, with the age of the oldest uncommitted chunk.
func (s *Session) RecordTick(uncommittedAge time.Duration) {
	shareBytes := catchUpRatio * s.bitrate * TickInterval.Seconds()
	if s.link != nil && s.priority == PriorityNew {
		missedShare := min(1, s.creditBytes/shareBytes)
		if s.missedTicks += missedShare; s.link.isSaturated {
			s.starvedTicks += missedShare
		}
		s.creditBytes = 0 // What it has missed is a backlog, and must not starve later sessions.
	}
	s.creditBytes = min(s.creditBytes+shareBytes, s.bitrate*burstDuration.Seconds())
	if s.tickCount++; s.link != nil || uncommittedAge > lateCommitAge {
		s.waitTickCount++
	}
	if s.tickCount == bitrateTicks {
		s.updateBitrate()
		s.tickCount, s.waitTickCount, s.sentBytes, s.missedTicks, s.starvedTicks = 0, 0, 0, 0, s.starvedTicks/2
	}
}

func (s *Session) isNew() bool { return s.reportedBitrate == 0 }

// updateBitrate changes the bitrate by a factor of 2 at most, so that a short backlog or pause distorts it
// little, and an outage no further. A session that often waited shows only the rate that it was allowed. It
// returns to steadyBitrate, because no measurement could correct a share that is too low.
func (s *Session) updateBitrate() {
	if 4*s.waitTickCount >= bitrateTicks {
		s.bitrate = max(s.bitrate, s.steadyBitrate)
	} else if s.sentBytes > 0 || s.previousRate == 0 {
		s.recordRate(float64(s.sentBytes) / (bitrateTicks * TickInterval).Seconds())
	}
	if s.missedTicks < 2 && !isSimilarRate(s.bitrate, s.reportedBitrate) {
		s.reportedBitrate = s.bitrate
		s.observer.HandleBitrate(int64(s.bitrate))
	}
}

func (s *Session) recordRate(measured float64) {
	if isSimilarRate(measured, s.previousRate) {
		s.steadyBitrate = max(s.steadyBitrate, min(measured, s.previousRate))
	}
	bitrate := measured
	if !s.isNew() { // An outage may have begun in this period, and the next node knows only the reported bitrate.
		bitrate = max(measured, s.bitrate/2, min(s.previousRate, s.bitrate, s.steadyBitrate))
	}
	s.previousRate, s.bitrate = measured, max(minBitrate, min(bitrate, 2*s.bitrate))
}

func isSimilarRate(a, b float64) bool { return max(a, b) <= catchUpRatio*min(a, b) }
