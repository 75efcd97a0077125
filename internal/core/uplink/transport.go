package uplink

import (
	"slices"
	"time"
)

// Every attempt starts on TCP, which costs a node less. A path on which TCP falls behind or needs many connections,
// with loss or a queue, joins the attempt over QUIC, and then closes its TCP connections.
// journal/quic-selection.md has the measurements.
const (
	// A chunk is late after two round trips and lateChunkMargin, in which a link at twice the bitrate carries a keyframe.
	lateChunkMargin = 300 * time.Millisecond
	// minQueueDelay exceeds a delayed ack.
	minQueueDelay = 60 * time.Millisecond
	// A path returns to TCP after cleanLinkDuration without loss or a standing queue.
	cleanLinkDuration = 5 * time.Minute

	// After a failure of QUIC a path waits for minRetryDelay, which grows fourfold up to maxRetryDelay. A connection
	// that lasts minFlowLifetime resets it. Some firewalls pass only the first packets of a UDP flow.
	minRetryDelay, maxRetryDelay = time.Second, 8 * time.Minute
	minFlowLifetime              = 30 * time.Second

	// A path falls behind if its lag exceeds minTrialLag, and has grown over lagPeriod, a keyframe interval.
	// It also does if it has blocked the input for half of that period.
	minTrialLag = 1500 * time.Millisecond
	lagPeriod   = 2 * time.Second
	// A trial of TCP lasts for its slow start and one meterPeriod. TCP stays if it is minTCPGain times
	// as fast. The next trial waits for minTrialDelay, which grows like the delay of a retry.
	trialDuration = time.Second + meterPeriod
	minTCPGain    = 1.5
	minTrialDelay = 30 * time.Second
)

// TransportHistory is what one path has learned about QUIC and TCP. It outlives attempts. The zero value has only TCP.
type TransportHistory struct {
	// PrefersQUIC uses QUIC on a clean link too. It requires AllowsQUIC.
	AllowsQUIC, PrefersQUIC bool

	// isImpaired is set from when TCP fell behind with loss or a queue, until the link has been clean for cleanLinkDuration.
	isImpaired bool
	// isQUICSlow is set from the start of a trial of TCP, for as long as TCP is the better one.
	isQUICSlow bool
	// retryDelay is 0 unless QUIC has failed while TCP worked.
	retryDelay, trialDelay time.Duration
}

func (h *TransportHistory) shouldUseQUIC() bool {
	return h.AllowsQUIC && (h.isImpaired || h.PrefersQUIC) && !h.isQUICSlow
}

// transportState is a path's choice of transport during one attempt.
type transportState struct {
	*TransportHistory
	// isQUIC is the transport of the connection that has opened last.
	isQUIC bool
	// pending is the dial of the other transport, or nil. The path lists it only once it is open, so it delays nothing.
	pending                   *Connection
	nextSwitchAt, nextTrialAt time.Duration
	// ackedBytes is the sum over the path's QUIC connections.
	ackedBytes int64
	// impairedAt is the last time at which QUIC saw a loss or a standing queue.
	impairedAt time.Duration

	// periodLag, periodBlockedDuration and periodAckedBytes are the values at periodStart. A change of transport clears isPeriodValid.
	periodStart, periodLag, periodBlockedDuration time.Duration
	periodAckedBytes                              int64
	isPeriodValid                                 bool
	// trialEndsAt is 0 outside a trial, and never until its TCP connection opens.
	trialEndsAt, lagBeforeTrial time.Duration
	quicBitsPerSecond           float64
}

// QUICProgress is what a QUIC connection's own acks show. They prove the path, but not that the node commits.
type QUICProgress struct {
	AckedBytes, LostPacketCount int64
	// AckAge is the time since the last ack. Overdue is the time for which one has been expected, or 0.
	AckAge, Overdue, RoundTrip time.Duration
	// BaseRoundTrip has no queue, and follows a longer route.
	BaseRoundTrip time.Duration
	// IsReordering says that the library takes reordering for loss. TCP learns to tell them apart.
	IsReordering bool
}

// SetTransportHistory precedes all other calls. The scheduler updates history.
func (s *Scheduler) SetTransportHistory(pathIndex int, history *TransportHistory) {
	s.paths[pathIndex].transport = transportState{TransportHistory: history, nextSwitchAt: history.retryDelay}
}

// AddQUICConnection is AddConnection for the only connection of a new attempt.
func (s *Scheduler) AddQUICConnection(now time.Duration, pathIndex int, roundTrip time.Duration) *Connection {
	c := s.AddConnection(now, pathIndex, roundTrip)
	c.isQUIC = true
	return c
}

// IsQUIC reports the transport that the caller must dial.
func (c *Connection) IsQUIC() bool { return c.isQUIC }

// IsReplaced reports that the path uses the other transport, so what the socket still holds should be discarded.
func (c *Connection) IsReplaced() bool { return c.isQUIC != c.path.transport.isQUIC }

// SetQUICProgress precedes each Update, for each open QUIC connection.
func (c *Connection) SetQUICProgress(now time.Duration, progress QUICProgress) {
	p, t := c.path, &c.path.transport
	if progress.AckedBytes > c.ackedBytes {
		p.baseRoundTrip.hasSample = p.baseRoundTrip.hasSample && !p.isInflated(progress.BaseRoundTrip)
		p.baseRoundTrip.addSample(now, progress.RoundTrip)
		p.recentRoundTrip.addSample(now, progress.RoundTrip)
		if now-c.openedAt >= minFlowLifetime {
			t.retryDelay = 0
		}
	}
	if progress.LostPacketCount > c.lostPacketCount || p.isInflated(progress.RoundTrip) {
		t.impairedAt = now
	}
	if progress.IsReordering && !t.isQUICSlow && now >= t.nextTrialAt {
		t.endTrial(now, true)
	}
	t.ackedBytes += progress.AckedBytes - c.ackedBytes
	c.ackedBytes, c.lostPacketCount = progress.AckedBytes, progress.LostPacketCount
	c.receivedAt, c.isUnacked = max(c.receivedAt, now-progress.AckAge), progress.Overdue > p.getSilenceTimeout()
}

// TCPProgress is what the kernel knows of a TCP connection. Unlike the delay of a Receipt, that tells an
// impaired link from a busy node, to which QUIC would add load.
type TCPProgress struct {
	LostPacketCount int64
	RoundTrip       time.Duration
}

// NeedsTCPProgress reports whether to call SetTCPProgress of c, an open TCP connection, before the next Update.
// A stream that is on time thus makes no system call for it.
func (s *Scheduler) NeedsTCPProgress(now time.Duration, c *Connection) bool {
	p := c.path
	if !p.transport.AllowsQUIC || p.transport.isImpaired || p.isSilent(now) {
		return false
	}
	isLate := s.catchUp.limitBacklogAge(s.getBacklogAge(now)) > 2*p.getBaseRoundTrip()+lateChunkMargin+p.hostDelay
	return p.targetCount > p.burstCount || isLate && (s.blockedInput.isBlocked || s.isInputFaster(now))
}

// isInputFaster reports that more has been added since the oldest pending chunk than the paths deliver in that time.
// A stream's first keyframe is late on a clean link too, and may overflow its queue. The next one does not count.
func (s *Scheduler) isInputFaster(now time.Duration) bool {
	startedAt := s.chunks[0].addedAt
	var addedBytes, largestBytes, deliveredBitsPerSecond int64
	for _, chunk := range s.chunks {
		if chunk.addedAt > startedAt+burstDuration {
			addedBytes, largestBytes = addedBytes+int64(chunk.Length), max(largestBytes, int64(chunk.Length))
		}
	}
	for _, p := range s.paths {
		deliveredBitsPerSecond += p.goodput.getBitsPerSecond(now)
	}
	return float64(8*(addedBytes-largestBytes)) > float64(deliveredBitsPerSecond)*(now-startedAt).Seconds()
}

// SetTCPProgress requires NeedsTCPProgress.
func (c *Connection) SetTCPProgress(progress TCPProgress) {
	c.path.transport.isImpaired = progress.LostPacketCount > 0 || progress.RoundTrip > c.path.getBaseRoundTrip()+minQueueDelay
}

// expectsQUIC reports that further TCP connections would open only to be closed.
func (t *transportState) expectsQUIC() bool {
	return t.isQUIC || t.shouldUseQUIC() && t.retryDelay == 0
}

// updateTransport follows a connection that has just opened.
func (p *path) updateTransport(now time.Duration, opened *Connection) {
	t := &p.transport
	isSwitch := opened == t.pending
	if isSwitch {
		t.pending, p.connections = nil, append(p.connections, opened)
	}
	hasWorkingQUIC := slices.ContainsFunc(p.connections, func(c *Connection) bool { return c.isQUIC && !c.isSilent(now) })
	if opened.isQUIC == t.isQUIC || !opened.isQUIC && !isSwitch && hasWorkingQUIC {
		return
	}
	t.isQUIC, t.isPeriodValid, t.periodStart, t.impairedAt = opened.isQUIC, false, now, now
	switch {
	case opened.isQUIC:
		p.targetCount, p.probe = 1, nil
	case !isSwitch: // TCP has ended a silence before QUIC.
		t.postponeQUIC(now)
	case t.trialEndsAt == never:
		t.trialEndsAt = now + trialDuration
	}
}

func (t *transportState) postponeQUIC(now time.Duration) {
	t.retryDelay = min(max(minRetryDelay, 4*t.retryDelay), maxRetryDelay)
	t.nextSwitchAt = now + t.retryDelay
}

// recordFailedSwitch follows the failure of the pending dial. One during a silence says nothing about its transport.
func (p *path) recordFailedSwitch(now time.Duration) {
	t := &p.transport
	t.pending = nil
	switch {
	case p.isSilent(now):
	case t.isQUIC:
		t.endTrial(now, false)
		t.nextSwitchAt = t.nextTrialAt
	default:
		t.postponeQUIC(now)
	}
}

// takeSwitch returns the dial that changes the transport of a path that works, or nil.
func (s *Scheduler) takeSwitch(now time.Duration, p *path) *Connection {
	t := &p.transport
	if !t.AllowsQUIC {
		return nil
	}
	if t.isQUIC {
		t.isImpaired = t.isImpaired && now-t.impairedAt < cleanLinkDuration
	}
	s.compareTransports(now, p)
	if t.isQUIC == t.shouldUseQUIC() || t.pending != nil || now < t.nextSwitchAt {
		return nil
	}
	t.pending = s.newConnection(now, p)
	t.pending.isQUIC = !t.isQUIC
	return t.pending
}

// compareTransports tries TCP when QUIC falls behind, since a network may limit UDP alone. Only
// falling behind on TCP leads back to QUIC, because each such test costs seconds of lag.
func (s *Scheduler) compareTransports(now time.Duration, p *path) {
	t, lag, blockedDuration := &p.transport, s.catchUp.lag, s.blockedInput.totalDuration
	isBlocked := blockedDuration-t.periodBlockedDuration > (now-t.periodStart)/2
	if t.trialEndsAt != 0 && now >= t.trialEndsAt {
		t.endTrial(now, lag < t.lagBeforeTrial/2 && !isBlocked || float64(p.goodput.getBitsPerSecond(now)) > minTCPGain*t.quicBitsPerSecond)
	}
	if now-t.periodStart < lagPeriod {
		return
	}
	isLagGrowing := lag > max(minTrialLag, t.periodLag+lagPeriod/20) && s.HasUnsentBytes()
	isBehind := t.isPeriodValid && max(p.silentAt, s.throttledAt) < t.periodStart && (isLagGrowing || isBlocked)
	switch {
	case !isBehind || t.trialEndsAt != 0 || now < t.nextTrialAt:
	case t.isQUIC:
		t.quicBitsPerSecond = 8 * float64(t.ackedBytes-t.periodAckedBytes) / (now - t.periodStart).Seconds()
		t.isQUICSlow, t.trialEndsAt, t.lagBeforeTrial = true, never, lag
	default:
		t.isQUICSlow = false
	}
	t.periodStart, t.periodLag, t.periodBlockedDuration, t.periodAckedBytes, t.isPeriodValid = now, lag, blockedDuration, t.ackedBytes, true
}

func (t *transportState) endTrial(now time.Duration, isTCPBetter bool) {
	t.trialDelay = min(max(minTrialDelay, 4*t.trialDelay), maxRetryDelay)
	t.isQUICSlow, t.trialEndsAt, t.nextTrialAt = isTCPBetter, 0, now+t.trialDelay
}
