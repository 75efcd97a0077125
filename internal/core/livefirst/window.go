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
	// end of the last outage, after which the route may be another.
	minDelay, roundTrip    time.Duration
	receivedAt, returnedAt time.Duration
}

func (w *window) recordSend(now time.Duration, byteCount int) {
	w.sentBytes += int64(byteCount)
	w.sends = append(w.sends, byteMark{now, w.sentBytes})
}

func (w *window) recordReceipt(now time.Duration, pendingBytes int64, roundTrip time.Duration) {
	if now-w.receivedAt > deliveryHorizon {
		w.minDelay, w.returnedAt = 0, now
	}
	w.receivedAt, w.roundTrip = now, roundTrip
	if w.sentBytes-pendingBytes <= w.deliveredBytes {
		return
	}
	w.deliveredBytes = w.sentBytes - pendingBytes
	w.delivery.recordTotal(now, w.deliveredBytes, deliveryHorizon)
	for ; len(w.sends) > 0 && w.sends[0].total <= w.deliveredBytes; w.sends = w.sends[1:] {
		if delay := max(now-w.sends[0].at, 1); w.sends[0].at >= w.returnedAt {
			w.minDelay = min(cmp.Or(w.minDelay, delay), delay)
		}
	}
}

// getBaseDelay bounds minDelay, whose samples may all have waited in a queue.
func (w *window) getBaseDelay() time.Duration {
	roundTrip := w.roundTrip
	if w.minDelay < roundTrip { // It is that of a handshake, and TCP repeats a lost SYN after whole seconds.
		roundTrip %= time.Second
	}
	return min(cmp.Or(w.minDelay, roundTrip), roundTrip+maxCommitDelay)
}

func (w *window) hasRecentReceipt(now time.Duration) bool { return now-w.receivedAt <= maxReceiptGap }

// hasCapacity reports whether a chunk of a backlog may be sent.
func (w *window) hasCapacity(input *rateMeter) bool {
	return w.sentBytes-w.deliveredBytes < max(w.delivery.countBytes(w.getBaseDelay()+targetQueue), input.countBytes(max(w.getBaseDelay()+targetQueue, minWindowDuration)), minWindowBytes)
}

// hasCapacityForFreshChunk applies to a chunk that nothing would overtake. In an outage that soon ceases to be true.
func (w *window) hasCapacityForFreshChunk(now time.Duration, input *rateMeter) bool {
	return w.hasCapacity(input) || w.hasRecentReceipt(now) && w.sentBytes-w.deliveredBytes < max(input.countBytes(w.getBaseDelay()+freshWindowDuration), minFreshWindowBytes)
}
