package ratecontrol

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A sample has samplePacketCount packets, which tell an overflow from random loss, and spans
	// several of the node's batches of acks. On a slow link it ends after maxSampleDuration.
	samplePacketCount, minSamplePacketCount = 48, 4
	minSampleDuration, maxSampleDuration    = 40 * time.Millisecond, 300 * time.Millisecond
	// maxLossRunLength bounds the weight of consecutive losses. A full queue drops packets at
	// intervals, and a radio fade drops all of them.
	maxLossRunLength = 3
	// rerouteDelay is the outage after which the route may have another length.
	rerouteDelay = time.Second
	// maxIdleDuration exceeds the interval between the chunks of a stream.
	maxIdleDuration = time.Second
)

// sample is the feedback for consecutive packets.
type sample struct {
	// startedAt and firstSentAt belong to the last packet of the previous sample.
	startedAt, endedAt, firstSentAt, lastSentAt time.Duration
	minRoundTrip                                time.Duration
	ackedCount, ackedBytes, lostCount           int
	// spuriousCount packets were acked after they had counted as lost, in this sample or an earlier one.
	spuriousCount int
}

func (s sample) getLossFraction() float64 {
	return float64(s.lostCount) / float64(s.ackedCount+s.lostCount)
}

// getDeliveryRate is at most the sending rate, which a batch of acks would exceed.
func (s sample) getDeliveryRate() float64 {
	return float64(s.ackedBytes) / max(s.endedAt-s.startedAt, s.lastSentAt-s.firstSentAt).Seconds()
}

func (s sample) isComplete() bool {
	duration := s.endedAt - s.startedAt
	return s.ackedCount+s.lostCount >= samplePacketCount && duration >= minSampleDuration || s.ackedCount >= minSamplePacketCount && duration >= maxSampleDuration
}

type sentPacket struct {
	number int64
	sentAt time.Duration
}

// sampler turns the feedback for packets into samples and round trips.
type sampler struct {
	// packets are those above the highest acked one, by number.
	packets []sentPacket
	current sample
	// ackedAt is the time of the last ack, and ackGap the time since the one before.
	ackedAt, ackGap time.Duration

	lastLostNumber int64
	lossRunLength  int
	// pendingLostCount is counted by the next ack, unless that ends an outage.
	pendingLostCount int

	// returnedAt is the end of the last outage.
	returnedAt    time.Duration
	lastRoundTrip time.Duration
	route
}

func (s *sampler) recordSend(now time.Duration, number int64) {
	s.packets = append(s.packets, sentPacket{number, now})
}

func (s *sampler) recordLoss(number int64) {
	if number != s.lastLostNumber+1 {
		s.lossRunLength = 0
	}
	s.lastLostNumber, s.lossRunLength = number, s.lossRunLength+1
	if s.lossRunLength <= maxLossRunLength {
		s.pendingLostCount++
	}
}

// recordAck completes a sample only at the first packet of a later ack, so that it has whole batches.
func (s *sampler) recordAck(now time.Duration, number int64, byteCount int, idleAt time.Duration) (completed sample, isComplete bool) {
	index, isFound := slices.BinarySearchFunc(s.packets, number, func(p sentPacket, number int64) int { return cmp.Compare(p.number, number) })
	if !isFound {
		s.current.ackedCount, s.current.ackedBytes = s.current.ackedCount+1, s.current.ackedBytes+byteCount
		return sample{}, false
	}
	sentAt := s.packets[index].sentAt
	s.packets, s.lastRoundTrip = s.packets[index+1:], max(now-sentAt, time.Microsecond)
	if now > s.ackedAt {
		completed, isComplete = s.startBatch(now, sentAt)
	}
	if s.current.startedAt == 0 {
		s.current = sample{startedAt: now, firstSentAt: sentAt}
	}
	s.recordRoundTrip(now, s.lastRoundTrip, idleAt)
	if current := &s.current; now == current.startedAt { // The first batch only starts the clock.
		current.firstSentAt = sentAt
	} else {
		current.ackedCount, current.ackedBytes, current.lostCount = current.ackedCount+1, current.ackedBytes+byteCount, current.lostCount+s.pendingLostCount
		current.endedAt, current.lastSentAt, current.minRoundTrip = now, sentAt, min(cmp.Or(current.minRoundTrip, s.lastRoundTrip), s.lastRoundTrip)
	}
	s.pendingLostCount = 0
	return completed, isComplete
}

// wasIdle reports that the last acked packet has followed an idle time.
func (s *sampler) wasIdle() bool { return s.ackGap-s.lastRoundTrip > maxIdleDuration }

// startBatch discards the sample at the end of an outage, which says nothing about the link's rate, and
// after an idle time, in which the link may have changed.
func (s *sampler) startBatch(now, sentAt time.Duration) (completed sample, isComplete bool) {
	gap, previousGap := now-s.ackedAt, s.ackGap
	s.ackedAt, s.ackGap = now, gap
	switch {
	case s.pendingLostCount > 0 && s.lossRunLength > maxLossRunLength && gap > max(minOutageDuration, 3*previousGap):
		s.current, s.returnedAt = sample{}, now
		if gap > rerouteDelay {
			s.route = newRoute(now, now-sentAt)
		}
	case s.wasIdle():
		s.current = sample{}
	case s.current.isComplete():
		completed, s.current = s.current, sample{startedAt: s.current.endedAt, firstSentAt: s.current.lastSentAt}
		return completed, true
	}
	return sample{}, false
}
