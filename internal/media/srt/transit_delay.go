package srt

import "time"

const (
	// minBacklogDelay exceeds the jitter of a link without a backlog.
	minBacklogDelay = time.Second
	// The clock of a caller's packets may lose one part in maxClockErrorDivisor without building a delay. That is
	// twice what a libsrt receiver follows: 5 ms in 1,000 acks, which take 10 s.
	maxClockErrorDivisor = 1000
	// maxAckReplyAge exceeds the round trip of a link without a backlog, and is below the lag that is corrected.
	maxAckReplyAge = 1500 * time.Millisecond
)

// transitDelay estimates for how long data packets wait between the caller's write and their arrival.
// It uses their SRT timestamps, which do not depend on the media's clock.
type transitDelay struct {
	duration   time.Duration
	timestamp  uint32
	receivedAt time.Time
	// answeredAckAt is the send time of the last acknowledgement with a measurable round trip. The replies wait
	// in a link's queue with the data, which tells a stall of the link from one of the caller's clock.
	answeredAckAt time.Time
	// silenceDelay is the growth during silences that no reply has explained, and no burst has made up.
	silenceDelay time.Duration
}

// addPacket takes a timestamp in microseconds. A silence adds no delay by itself, because the caller's clock may have stopped.
func (d *transitDelay) addPacket(timestamp uint32, receivedAt time.Time) {
	elapsed := receivedAt.Sub(d.receivedAt)
	growth := elapsed - elapsed/maxClockErrorDivisor - time.Duration(int32(timestamp-d.timestamp))*time.Microsecond
	if elapsed < minBacklogDelay || growth < 0 {
		d.silenceDelay = max(0, d.silenceDelay+min(d.duration+growth, 0))
		d.duration = max(0, d.duration+growth)
	} else if !d.receivedAt.IsZero() {
		d.silenceDelay += growth
	}
	d.timestamp, d.receivedAt = timestamp, receivedAt
}

// addAckReply counts a silence as delay if it has held the reply too. Later replies bypass a backlog in the caller's send buffer.
func (d *transitDelay) addAckReply(sentAt, receivedAt time.Time) {
	if roundTrip := receivedAt.Sub(sentAt); roundTrip >= minBacklogDelay {
		d.duration += min(d.silenceDelay, roundTrip)
	}
	d.answeredAckAt, d.silenceDelay = sentAt, 0
}

func (d *transitDelay) hasBacklog() bool {
	return d.duration >= minBacklogDelay || !d.answeredAckAt.IsZero() && d.receivedAt.Sub(d.answeredAckAt) >= maxAckReplyAge
}
