package quiclink

import (
	"math"
	"sync"
	"time"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"

	"github.com/covey-live/baton/internal/core/uplink"
	"github.com/covey-live/baton/internal/core/uplink/ratecontrol"
)

// Progress is a snapshot of the acks of a connection.
type Progress struct {
	uplink.QUICProgress
	estimate ratecontrol.Estimate
}

// congestionControl connects quic-go to a Controller. It presents a full window as a pacing delay,
// because quic-go sets no timer while CanSend is false.
type congestionControl struct {
	mutex                     sync.Mutex
	controller                *ratecontrol.Controller
	inFlightBytes, ackedBytes int64
	lostPacketCount           int64
	ackedAt, dueAt            monotime.Time
	// repeatCount is the number of packets in quic-go's send queue that are to be sent twice.
	repeatCount int
	// probeTimer calls sendProbe. It is armed while isProbePending is set.
	probeTimer     *time.Timer
	isProbePending bool
}

var _ congestion.CongestionControl = (*congestionControl)(nil)

func (c *congestionControl) start(roundTrip time.Duration, sendProbe func() error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ackedAt = monotime.Now()
	c.controller = ratecontrol.New(time.Duration(c.ackedAt), roundTrip)
	c.probeTimer = time.AfterFunc(math.MaxInt64, func() {
		isPostponed := c.postponeProbe()
		isSent := !isPostponed && sendProbe() == nil
		if isSent {
			c.probeTimer.Reset(ratecontrol.ProbeInterval)
		}
	})
	c.probeTimer.Stop()
}

// postponeProbe returns false if a probe is due.
func (c *congestionControl) postponeProbe() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var probeAt time.Duration
	probeAt, c.isProbePending = c.controller.GetProbeTime()
	delay := monotime.Until(monotime.Time(probeAt))
	if c.isProbePending && delay > 0 {
		c.probeTimer.Reset(delay)
	}
	return !c.isProbePending || delay > 0
}

// takeRepeats returns how many of the packetCount packets of a write are to be sent twice. It may precede start.
func (c *congestionControl) takeRepeats(packetCount int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := min(c.repeatCount, packetCount)
	c.repeatCount -= count
	return count
}

// recordSpuriousLoss may precede start.
func (c *congestionControl) recordSpuriousLoss() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.controller != nil {
		c.controller.RecordSpuriousLoss()
	}
}

func (c *congestionControl) getProgress() Progress {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	progress := Progress{uplink.QUICProgress{
		AckedBytes: c.ackedBytes, LostPacketCount: c.lostPacketCount, AckAge: monotime.Since(c.ackedAt),
		RoundTrip: c.controller.GetRoundTrip(), BaseRoundTrip: c.controller.GetBaseRoundTrip(), IsReordering: c.controller.IsReordering(),
	}, c.controller.GetEstimate()}
	if !c.dueAt.IsZero() {
		progress.Overdue = max(0, monotime.Since(c.dueAt))
	}
	return progress
}

// isOverdue may precede start.
func (c *congestionControl) isOverdue(minDuration time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.dueAt.IsZero() && monotime.Since(c.dueAt) > minDuration
}

func (c *congestionControl) setBacklog(hasBacklog bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.controller.SetBacklog(time.Duration(monotime.Now()), hasBacklog)
}

func (c *congestionControl) raiseRate(estimate ratecontrol.Estimate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.controller.RaiseRate(estimate)
}

// CanSend stores inFlightBytes for HasPacingBudget, which quic-go calls next.
func (c *congestionControl) CanSend(inFlightBytes congestion.ByteCount) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inFlightBytes = int64(inFlightBytes)
	if inFlightBytes == 0 {
		c.dueAt = 0
	}
	return true
}

func (c *congestionControl) HasPacingBudget(now monotime.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.controller.CanSend(time.Duration(now), int(c.inFlightBytes))
}

func (c *congestionControl) TimeUntilSend(inFlightBytes congestion.ByteCount) monotime.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return monotime.Time(c.controller.GetSendTime(int(inFlightBytes)))
}

func (c *congestionControl) GetCongestionWindow() congestion.ByteCount {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return congestion.ByteCount(c.controller.GetWindowBytes())
}

func (c *congestionControl) OnPacketSent(now monotime.Time, _ congestion.ByteCount, number congestion.PacketNumber, size congestion.ByteCount, elicitsAck bool) {
	if !elicitsAck {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.dueAt.IsZero() {
		c.dueAt = now.Add(c.controller.GetRoundTrip())
	}
	isRepeated := c.controller.RecordSend(time.Duration(now), int64(number), int(size))
	if isRepeated {
		c.repeatCount++
	}
	if probeAt, isPending := c.controller.GetProbeTime(); isPending && !c.isProbePending {
		c.isProbePending = true
		c.probeTimer.Reset(probeAt - time.Duration(now))
	}
}

func (c *congestionControl) OnPacketAcked(number congestion.PacketNumber, size, _ congestion.ByteCount, now monotime.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ackedAt, c.dueAt, c.ackedBytes = now, now, c.ackedBytes+int64(size)
	c.controller.RecordAck(time.Duration(now), int64(number), int(size))
}

// OnCongestionEvent reports a lost packet, or an ECN mark, which counts as one.
func (c *congestionControl) OnCongestionEvent(number congestion.PacketNumber, _, _ congestion.ByteCount) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lostPacketCount++
	c.controller.RecordLoss(int64(number))
}

// The Controller needs none of the remaining methods.

func (*congestionControl) SetRTTStatsProvider(congestion.RTTStatsProvider) {}
func (*congestionControl) OnRetransmissionTimeout(bool)                    {}
func (*congestionControl) SetMaxDatagramSize(congestion.ByteCount)         {}
func (*congestionControl) MaybeExitSlowStart()                             {}
func (*congestionControl) InSlowStart() bool                               { return false }
func (*congestionControl) InRecovery() bool                                { return false }
