package uplink

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/uplink/ratecontrol"
)

const (
	// After a failed QUIC handshake a path waits for minQUICRetryDelay, doubling up to maxQUICRetryDelay.
	minQUICRetryDelay, maxQUICRetryDelay = 500 * time.Millisecond, time.Minute
	// A path falls behind if its lag exceeds minTrialLag, and has grown over lagPeriod, a keyframe interval.
	minTrialLag = 1500 * time.Millisecond
	lagPeriod   = 2 * time.Second
	// A trial of TCP lasts for its slow start and one meterPeriod. TCP stays if it is minTCPGain times
	// as fast. Otherwise the next trial waits for minTrialDelay, which grows fourfold up to maxTrialDelay.
	trialDuration                = time.Second + meterPeriod
	minTCPGain                   = 1.5
	minTrialDelay, maxTrialDelay = 30 * time.Second, 8 * time.Minute

	// Some firewalls pass only the first packets of a UDP flow. A path changes to TCP after maxBlockedFlowCount
	// consecutive QUIC connections were blocked within minFlowLifetime.
	maxBlockedFlowCount = 2
	minFlowLifetime     = 30 * time.Second

	// quicRedialInterval paces the probes beside a QUIC connection, which probes the link by itself.
	quicRedialInterval = 400 * time.Millisecond
	// raceInterval is how often a silent path without a QUIC connection sends a QUIC handshake without a SYN's answer.
	raceInterval = time.Second
)

// Dial says how to open a connection.
type Dial uint8

const (
	// DialTCP and DialQUIC use only that transport.
	DialTCP Dial = iota
	DialQUIC
	// DialRace starts with QUIC, and adds TCP if that does not answer in time.
	DialRace
	// DialProbe sends a SYN, which costs a node nothing. After its answer it tries QUIC, and then TLS.
	DialProbe
)

// Transports is what one path has learned about QUIC and TCP. It outlives attempts.
type Transports struct {
	AllowsQUIC, AllowsTCP bool

	// quicRetryDelay is 0 unless the last QUIC handshake has failed while TCP worked.
	quicRetryDelay time.Duration
	// isQUICSlow is set from the start of a trial of TCP, for as long as TCP is the better one.
	isQUICSlow bool
	trialDelay time.Duration
	// blockedFlowCount counts the latest QUIC connections that stayed silent although the node answered a new dial.
	blockedFlowCount int
}

func (t *Transports) areFlowsBlocked() bool {
	return t.AllowsTCP && t.blockedFlowCount >= maxBlockedFlowCount
}

// ChooseDial returns how to reach a node without a connection on the path. isProbe says that the
// link or the node is likely to be down.
func (t *Transports) ChooseDial(isProbe bool) Dial {
	switch {
	case !t.AllowsQUIC || t.quicRetryDelay > 0 || t.isQUICSlow || t.areFlowsBlocked():
		return DialTCP
	case !t.AllowsTCP:
		return DialQUIC
	case isProbe:
		return DialProbe
	default:
		return DialRace
	}
}

// transportState is a path's choice of transport during one attempt.
type transportState struct {
	*Transports
	// isQUIC is the transport of the connection that has opened last.
	isQUIC bool
	// nextSwitchAt is the earliest time for a dial of the other transport.
	nextSwitchAt, nextRaceAt, nextTrialAt time.Duration

	// lag and ackedBytes are those at periodStart. isPeriodValid is cleared by an outage or a slow node.
	periodStart, lag time.Duration
	ackedBytes       int64
	isPeriodValid    bool
	// trialEndsAt is 0 outside a trial, and never until its TCP connection opens.
	trialEndsAt, lagBeforeTrial time.Duration
	quicBitsPerSecond           float64
}

// QUICProgress is what a QUIC connection's own acks show. They prove the path, but not that the node commits.
type QUICProgress struct {
	AckedBytes int64
	// AckAge is the time since the last ack. Overdue is the time for which one has been expected, or 0.
	AckAge, Overdue, RoundTrip time.Duration
	// IsReordering says that the library takes reordering for loss. TCP learns to tell them apart.
	IsReordering bool
}

// SetQUICProgress precedes each Update.
func (c *Connection) SetQUICProgress(now time.Duration, progress QUICProgress) {
	p := c.path
	if progress.AckedBytes > c.ackedBytes {
		p.baseRoundTrip.addSample(now, progress.RoundTrip)
		p.recentRoundTrip.addSample(now, progress.RoundTrip)
		if c.isBlocked || now-c.openedAt >= minFlowLifetime {
			c.isBlocked, p.transport.blockedFlowCount = false, 0
		}
	}
	if t := &p.transport; progress.IsReordering && t.AllowsTCP && t.isQUIC && !t.isQUICSlow && now >= t.nextTrialAt {
		t.endTrial(now, true)
	}
	p.ackedBytes += progress.AckedBytes - c.ackedBytes
	c.ackedBytes, c.heardAt, c.isUnacked = progress.AckedBytes, max(c.heardAt, now-progress.AckAge), progress.Overdue > p.getSilenceTimeout()
}

// SetTransports precedes all other calls. Without it, a path has only TCP.
func (s *Scheduler) SetTransports(pathIndex int, transports *Transports) {
	s.paths[pathIndex].transport = transportState{Transports: transports, nextSwitchAt: transports.quicRetryDelay}
}

// chooseRedial returns the dial for a silent path.
func (p *path) chooseRedial(now time.Duration) Dial {
	t := &p.transport
	isProbe := now < t.nextRaceAt || p.hasQUICConnection()
	if !isProbe {
		t.nextRaceAt = now + raceInterval
	}
	return t.ChooseDial(isProbe)
}

// isTCPLasting reports whether further TCP connections are worth their handshakes.
func (p *path) isTCPLasting() bool { return p.transport.ChooseDial(false) == DialTCP }

func (p *path) hasQUICConnection() bool {
	return slices.ContainsFunc(p.connections, func(c *Connection) bool { return c.isQUIC && c.state == stateOpen })
}

// countBlockedFlows follows the node's answer to a dial.
func (p *path) countBlockedFlows(now time.Duration) {
	for _, c := range p.connections {
		if c.isQUIC && c.isSilent(now) && !c.isBlocked {
			c.isBlocked = true
			p.transport.blockedFlowCount++
		}
	}
}

// updateTransport follows a connection that has just opened.
func (p *path) updateTransport(now time.Duration, opened *Connection) {
	t := &p.transport
	switch {
	case opened.isQUIC:
		if t.quicRetryDelay, p.targetCount = 0, 1; !p.isMeasured() { // A lower estimate would add a slow start.
			p.bytesPerSecond.addSample(now, ratecontrol.InitialBytesPerSecond)
		}
	case opened.Dial != DialTCP: // QUIC's handshake fails too, so trying it again delays nothing.
		t.blockedFlowCount = 0
		t.postponeQUIC(now)
	case t.areFlowsBlocked():
		t.blockedFlowCount = 0
		t.endTrial(now, true)
	case t.trialEndsAt == never:
		t.trialEndsAt = now + trialDuration
	}
	if opened.isQUIC != t.isQUIC {
		t.isQUIC, t.isPeriodValid, t.periodStart = opened.isQUIC, false, now
	}
}

func (t *transportState) postponeQUIC(now time.Duration) {
	t.quicRetryDelay = min(max(minQUICRetryDelay, 2*t.quicRetryDelay), maxQUICRetryDelay)
	t.nextSwitchAt = now + t.quicRetryDelay
}

// recordFailedSwitch takes a failed dial of the transport that the path does not use.
func (t *transportState) recordFailedSwitch(now time.Duration) {
	if t.isQUIC {
		t.endTrial(now, false)
	} else {
		t.postponeQUIC(now)
	}
}

// isReplaced reports whether a path that works has no use for c. A TCP connection first delivers what it has.
func (p *path) isReplaced(c *Connection) bool {
	if c.state < stateOpen {
		return p.transport.isQUIC && !c.isSwitch
	}
	if p.transport.isQUIC && !c.isQUIC {
		c.state = stateRetiring
	}
	return c.isQUIC && !p.transport.isQUIC
}

// takeSwitch returns the dial that would change the transport of a path that works.
func (s *Scheduler) takeSwitch(now time.Duration, p *path) (dial Dial, isDue bool) {
	t := &p.transport
	if !s.canSwitch || !t.AllowsQUIC || !t.AllowsTCP {
		return 0, false
	}
	s.compareTransports(now, p)
	if t.isQUIC != t.isQUICSlow || now < t.nextSwitchAt || slices.ContainsFunc(p.connections, func(c *Connection) bool { return c.isSwitch }) {
		return 0, false
	}
	if t.isQUIC {
		return DialTCP, true
	}
	return DialQUIC, true
}

// compareTransports tries TCP when QUIC falls behind, since a network may limit UDP alone. Only
// falling behind on TCP leads back to QUIC, because each such test costs seconds of lag.
func (s *Scheduler) compareTransports(now time.Duration, p *path) {
	t := &p.transport
	if t.trialEndsAt != 0 && now >= t.trialEndsAt {
		t.endTrial(now, s.lag < t.lagBeforeTrial/2 || float64(p.goodput.getBitsPerSecond(now)) > minTCPGain*t.quicBitsPerSecond)
	}
	if now-t.periodStart < lagPeriod {
		return
	}
	isBehind := t.isPeriodValid && max(p.silentAt, s.throttledAt) < t.periodStart && s.lag > max(minTrialLag, t.lag+lagPeriod/20) && s.HasUnsentBytes()
	switch {
	case !isBehind || t.trialEndsAt != 0 || now < t.nextTrialAt:
	case t.isQUIC:
		t.quicBitsPerSecond = 8 * float64(p.ackedBytes-t.ackedBytes) / (now - t.periodStart).Seconds()
		t.isQUICSlow, t.trialEndsAt, t.lagBeforeTrial, s.expectedLag = true, never, s.lag, s.lag
	default:
		t.isQUICSlow = false
	}
	t.periodStart, t.lag, t.ackedBytes, t.isPeriodValid = now, s.lag, p.ackedBytes, true
}

func (t *transportState) endTrial(now time.Duration, isTCPBetter bool) {
	t.trialDelay = min(max(minTrialDelay, 4*t.trialDelay), maxTrialDelay)
	t.isQUICSlow, t.trialEndsAt, t.nextTrialAt = isTCPBetter, 0, now+t.trialDelay
}
