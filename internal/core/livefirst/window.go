package livefirst

import (
	"cmp"
	"time"
)

const (
	// targetQueue is how long a live chunk waits behind the backlog.
	targetQueue = 150 * time.Millisecond
	// The window holds at least minWindowBytes, and minWindowDuration of the input.
	minWindowBytes, minWindowDuration = 32 << 10, 250 * time.Millisecond
	// freshWindowDuration of the input, and at least minFreshWindowBytes, absorb a keyframe and the stalls of a lossy link.
	minFreshWindowBytes, freshWindowDuration = 256 << 10, time.Second
	// maxReceiptGap exceeds the 250 ms between the receipts of an idle attempt.
	maxReceiptGap = 300 * time.Millisecond
	// maxCommitDelay is how much longer than a round trip a receipt takes without a queue, since it follows a commit.
	maxCommitDelay = 150 * time.Millisecond

	// The base delay expires if no chunk has been within baseDelayTolerance of it for baseDelayTimeout. The probe that follows
	// ends when the delay has not fallen by minDelayDrop among the chunks of probeDuration.
	baseDelayTimeout, baseDelayTolerance = 8 * time.Second, 20 * time.Millisecond
	probeDuration, minDelayDrop          = 300 * time.Millisecond, 5 * time.Millisecond
	// maxProbeDuration outlasts the queue of a keyframe, or of a new connection's slow start.
	maxProbeDuration = 3 * time.Second
	// maxProbedDelay exceeds the round trip over a geostationary satellite.
	maxProbedDelay = time.Second

	// The rate of delivery is a mean over deliveryHorizon, and that of the input over two common keyframe intervals.
	deliveryHorizon, inputHorizon = 600 * time.Millisecond, 4 * time.Second
	minRateSpan                   = 150 * time.Millisecond
)

type byteMark struct {
	at time.Duration
	// total counts the bytes up to the mark.
	total int64
}

// rateMeter measures the rate of a rising count of bytes. A pause of a whole horizon starts a new measurement.
type rateMeter struct {
	marks []byteMark
	// bytesPerSecond is that of the previous measurement until isMeasured.
	bytesPerSecond float64
}

func (m *rateMeter) recordTotal(now time.Duration, total int64, horizon time.Duration) {
	if last := len(m.marks) - 1; last >= 0 && now-m.marks[last].at > horizon {
		m.marks = nil
	}
	m.marks = append(m.marks, byteMark{now, total})
	for len(m.marks) > 2 && now-m.marks[1].at >= horizon {
		m.marks = m.marks[1:]
	}
	if m.isMeasured() {
		m.bytesPerSecond = float64(total-m.marks[0].total) / (now - m.marks[0].at).Seconds()
	}
}

// restart keeps bytesPerSecond until the next measurement.
func (m *rateMeter) restart() { m.marks = nil }

func (m *rateMeter) isMeasured() bool {
	return len(m.marks) > 1 && m.marks[len(m.marks)-1].at-m.marks[0].at >= minRateSpan
}

func (m *rateMeter) countBytes(duration time.Duration) int64 {
	return int64(m.bytesPerSecond * duration.Seconds())
}

// window limits what an attempt has given to its transport and the node has not received. Nothing can
// overtake those bytes, so it holds little more than the link needs to stay full.
type window struct {
	sentBytes, deliveredBytes int64
	// sends lists the chunks that are not delivered.
	sends    []byteMark
	delivery rateMeter
	// minDelay is the least time to the receipt of a chunk that was sent since returnedAt, or 0. That is the
	// end of the last outage, after which the route may be another. A probe replaces it, and sets isProbed.
	minDelay, lastDelay, roundTrip time.Duration
	isProbed                       bool
	// confirmedAt is the last time at which a chunk met no queue.
	receivedAt, returnedAt, confirmedAt time.Duration
	// probe is nil unless one runs. The receipts of chunks from before resumedAt show less than the link's rate.
	probe     *delayProbe
	resumedAt time.Duration
}

// delayProbe holds the backlog until its queue has drained. Nothing else tells a longer route from that queue.
type delayProbe struct {
	startedAt time.Duration
	// The chunk with minDelay was sent at fellAt.
	minDelay, fellAt time.Duration
}

func (w *window) recordSend(now time.Duration, byteCount int) {
	w.sentBytes += int64(byteCount)
	w.sends = append(w.sends, byteMark{now, w.sentBytes})
}

// discardSamples follows a Resume. The node may have had the early data from the previous attempt.
func (w *window) discardSamples() { w.sends = nil }

func (w *window) recordReceipt(now time.Duration, pendingBytes int64, roundTrip time.Duration) {
	horizon := max(deliveryHorizon, 2*w.getBaseDelay()) // The receipts of one window can arrive together.
	if now-w.receivedAt > deliveryHorizon {
		w.minDelay, w.isProbed, w.probe, w.returnedAt, w.confirmedAt = 0, false, nil, now, now
	}
	w.receivedAt, w.roundTrip = now, roundTrip
	if w.sentBytes-pendingBytes <= w.deliveredBytes {
		return
	}
	w.deliveredBytes = w.sentBytes - pendingBytes
	if w.probe != nil && w.probe.minDelay != 0 || len(w.sends) > 0 && w.sends[0].at < w.resumedAt {
		w.delivery.restart()
	}
	w.delivery.recordTotal(now, w.deliveredBytes, horizon)
	for ; len(w.sends) > 0 && w.sends[0].total <= w.deliveredBytes; w.sends = w.sends[1:] {
		if w.sends[0].at >= w.returnedAt {
			w.recordDelay(now, w.sends[0].at)
		}
	}
}

func (w *window) recordDelay(now, sentAt time.Duration) {
	w.lastDelay = max(now-sentAt, 1)
	w.minDelay = min(cmp.Or(w.minDelay, w.lastDelay), w.lastDelay)
	switch probe := w.probe; {
	case w.lastDelay <= w.getBaseDelay()+baseDelayTolerance:
		w.endProbe(now)
	case probe == nil && now-w.confirmedAt >= baseDelayTimeout:
		w.probe = &delayProbe{startedAt: now}
	case probe == nil || sentAt < probe.startedAt:
	case probe.minDelay == 0 || w.lastDelay < probe.minDelay-minDelayDrop:
		probe.minDelay, probe.fellAt = w.lastDelay, sentAt
	case sentAt-probe.fellAt < probeDuration:
	case w.lastDelay < probe.minDelay+baseDelayTolerance && probe.minDelay <= max(maxProbedDelay, w.roundTrip+maxCommitDelay):
		w.minDelay, w.isProbed = probe.minDelay, true
		w.endProbe(now)
	case sentAt-probe.startedAt >= maxProbeDuration: // A delay that stays high without the backlog is the queue of an input that is faster than the link.
		w.endProbe(now)
	}
}

func (w *window) endProbe(now time.Duration) {
	if w.probe != nil {
		w.probe, w.resumedAt = nil, now
	}
	w.confirmedAt = now
}

// getBaseDelay bounds a minDelay whose samples may all have waited in a queue.
func (w *window) getBaseDelay() time.Duration {
	if w.isProbed {
		return w.minDelay
	}
	roundTrip := w.roundTrip
	if w.minDelay < roundTrip { // It is that of a handshake, and TCP repeats a lost SYN after whole seconds.
		roundTrip %= time.Second
	}
	return min(cmp.Or(w.minDelay, roundTrip), roundTrip+maxCommitDelay)
}

func (w *window) hasRecentReceipt(now time.Duration) bool { return now-w.receivedAt <= maxReceiptGap }

// hasCapacity reports whether a chunk may be sent that newer ones could overtake.
func (w *window) hasCapacity(input *rateMeter) bool {
	base := w.getBaseDelay()
	duration := base + targetQueue
	if w.lastDelay < base+targetQueue/2 { // Without a queue, the window of a long route grows by half per round trip.
		duration = max(duration, base*3/2)
	}
	return w.sentBytes-w.deliveredBytes < max(w.delivery.countBytes(duration), input.countBytes(max(base+targetQueue, minWindowDuration)), minWindowBytes)
}

// isHoldingBacklog is set during a probe, which needs a chunk in flight.
func (w *window) isHoldingBacklog() bool { return w.probe != nil && w.sentBytes > w.deliveredBytes }

// hasCapacityForFreshChunk applies to a chunk that nothing would overtake. In an outage that soon ceases to be true.
func (w *window) hasCapacityForFreshChunk(now time.Duration, input *rateMeter) bool {
	return w.hasCapacity(input) || w.hasRecentReceipt(now) && w.sentBytes-w.deliveredBytes < max(input.countBytes(w.getBaseDelay()+freshWindowDuration), minFreshWindowBytes)
}
