package flv

import (
	"bytes"
	"slices"
	"time"
)

const (
	// maxTrackWait is how long the start waits for a kind of track that the encoder has not announced.
	// It delays the first chunk of every connection with only video or only audio.
	maxTrackWait = 250 * time.Millisecond
	// maxConfigurationWait is how long a frame waits for its sequence header, and the start waits
	// for the first frame of an announced track.
	maxConfigurationWait = time.Second
	// MaxQueueDuration is the same limit in real time.
	MaxQueueDuration = maxConfigurationWait
	// The other limits apply if timestamps stand still. 4 MiB is maxConfigurationWait at 33 Mbps.
	maxQueuedPackets = 256
	maxQueuedBytes   = 4 << 20
)

// queuedPacket holds its converter, because the track may have another one by the time it is written.
type queuedPacket struct {
	packet
	track     *track
	converter converter
}

// isConvertible is false for a frame that precedes its sequence header.
func (p queuedPacket) isConvertible() bool {
	configurable, isConfigurable := p.converter.(configurableConverter)
	return p.packetType != packetFrame || !isConfigurable || configurable.canConvert(p.packet)
}

// packetQueue holds the packets of all tracks in their order of arrival. It measures media time.
type packetQueue struct {
	packets   []queuedPacket
	byteCount int
	// duration is the longest time that the frames of one track span.
	duration time.Duration
}

func (q *packetQueue) addPacket(added queuedPacket) {
	added.data = bytes.Clone(added.data) // It may be a small part of a large message.
	q.packets, q.byteCount = append(q.packets, added), q.byteCount+len(added.data)
	if added.packetType == packetFrame {
		first := q.packets[slices.IndexFunc(q.packets, added.isFrameOfSameTrack)]
		q.duration = max(q.duration, subtractTimestamps(added.milliseconds, first.milliseconds).Abs())
	}
}

func (p queuedPacket) isFrameOfSameTrack(other queuedPacket) bool {
	return other.packetType == packetFrame && other.track == p.track && other.converter == p.converter
}

func (q *packetQueue) isFull() bool {
	return q.duration >= maxConfigurationWait || len(q.packets) >= maxQueuedPackets || q.byteCount >= maxQueuedBytes
}

func (q *packetQueue) listFrames(first queuedPacket) (frames []packet) {
	for _, queued := range q.packets {
		if first.isFrameOfSameTrack(queued) {
			frames = append(frames, queued.packet)
		}
	}
	return frames
}

func (q *packetQueue) findLatestTimestamp(target *track) (milliseconds uint32, found bool) {
	for _, queued := range slices.Backward(q.packets) {
		if queued.track == target && queued.packetType == packetFrame {
			return queued.milliseconds, true
		}
	}
	return 0, false
}
