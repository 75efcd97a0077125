// Package flv converts the tags of FLV and Enhanced RTMP to MPEG-TS, without transcoding. It reads
// no clock, and ignores onMetaData, which encoders often get wrong.
//
// Invariants:
//   - Every frame is written, or else a warning or an error says why not.
//   - The PMT lists a track from its first frame on.
//   - A random access point has its parameter sets, and in the first track follows the PAT and the PMT.
package flv

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// maxTracksPerKind keeps the PMT in one packet. OBS has 6 audio tracks.
	maxTracksPerKind = 8
	// maxConfigurationBytes bounds the memory for decoding a sequence header. x265 writes 2.4 KB.
	maxConfigurationBytes = 64 << 10
	// Warnings beyond the first maxWarningCount are reported at exponentially growing intervals.
	maxWarningCount = 8
)

type track struct {
	trackKey
	codecName string
	// converter takes the packets that arrive. listedConverter describes the track in the PMT, and
	// is nil until its first frame arrives. They differ while the queue holds a change of codec.
	converter, listedConverter converter
	// lacksConfiguration is set while the queue has a frame that precedes the sequence header.
	lacksConfiguration bool
	clock              trackClock
}

func (t *track) hasFrame() bool { return t.listedConverter != nil }

// Remuxer converts the tags of one publisher. It queues them only at the start, so that the first
// PMT lists every track and a refused codec leaves no output, and for a late sequence header.
type Remuxer struct {
	// DefersConfiguration makes a later sequence header of H.264 or H.265 apply from the next keyframe on, and not at once.
	DefersConfiguration bool

	program *programWriter
	// tracks is sorted by ID, with video first.
	tracks    []*track
	queue     packetQueue
	earlyData earlyData
	// firstTrack is the first of the tracks that had frames at the start, and nil before it.
	firstTrack *track
	err        error

	warn         func(text string)
	warningCount int
}

// NewRemuxer returns a Remuxer that writes whole packets to output. The caller must call Close.
func NewRemuxer(output io.Writer, warn func(text string)) *Remuxer {
	return &Remuxer{program: newProgramWriter(output), warn: warn}
}

// WriteTag ignores a tag of an unknown type. After an error, every method returns that error.
func (r *Remuxer) WriteTag(tag Tag) error {
	switch {
	case r.err != nil:
	case tag.Type == TypeAggregate:
		r.err = r.addAggregate(tag)
	default:
		r.err = r.addTag(tag)
	}
	return r.err
}

// CountQueuedBytes returns the size of the frames that wait for a track or a sequence header.
func (r *Remuxer) CountQueuedBytes() int { return r.queue.byteCount }

// HasQueuedFrames reports that a frame waits for a track or a sequence header. Only media time limits that wait, so
// the caller should call Flush after MaxQueueDuration.
func (r *Remuxer) HasQueuedFrames() bool {
	return slices.ContainsFunc(r.queue.packets, func(queued queuedPacket) bool { return queued.packetType == packetFrame })
}

// Flush ends the wait of the queued frames.
func (r *Remuxer) Flush() error {
	if r.err == nil && r.HasQueuedFrames() {
		r.err = r.flushQueue()
	}
	return r.err
}

// Close writes the queued frames.
func (r *Remuxer) Close() error {
	if r.err == nil || r.hasStarted() {
		r.err = cmp.Or(r.err, r.flushQueue())
	}
	return r.err
}

// addAggregate moves the tags in aggregate so that the first has its timestamp.
func (r *Remuxer) addAggregate(aggregate Tag) error {
	var offset *uint32
	err := ParseTags(aggregate.Body, func(tag Tag) error {
		if offset == nil {
			offset = new(aggregate.Milliseconds - tag.Milliseconds)
		}
		tag.Milliseconds += *offset
		return r.addTag(tag)
	})
	if errors.Is(err, errTruncated) {
		r.reportWarning("dropped the end of an aggregate message: %v", err)
		return nil
	}
	return err
}

func (r *Remuxer) addTag(tag Tag) error {
	if tag.Type == TypeData {
		return r.addDataMessage(tag)
	}
	if tag.Type != TypeVideo && tag.Type != TypeAudio {
		return nil
	}
	packets, err := parsePackets(tag)
	if err != nil {
		r.reportWarning("dropped an RTMP media message of %d bytes: %v", len(tag.Body), err)
		return nil
	}
	for _, parsed := range packets {
		err := r.addPacket(parsed)
		if err != nil {
			return err
		}
	}
	if r.queue.isFull() || !r.isWaiting() {
		return r.flushQueue()
	}
	return nil
}

func (r *Remuxer) addPacket(added packet) error {
	if added.isVideo && added.packetType == packetFrameWithoutOffset {
		added.packetType = packetFrame
	}
	switch isEmpty := len(added.data) == 0; {
	case added.packetType == packetSequenceEnd || added.packetType == packetMetadata && (added.isVideo || !added.codec.needsChannelLayout):
		return nil
	case isEmpty && (added.packetType != packetConfiguration || added.codec.newConverter == nil):
		return nil // ffmpeg announces a track with an empty sequence header.
	case added.codec.newConverter == nil:
		return protocol.Errorf(protocol.CodeBadRequest, "unsupported codec %s, expected %s", added.codec.name, carriedCodecs)
	case added.packetType != packetConfiguration && added.packetType != packetFrame && added.packetType != packetMetadata:
		r.reportWarning("%s: dropped a message of the unknown packet type %d", added.codec.name, added.packetType)
		return nil
	}
	target, err := r.findOrAddTrack(added)
	if err != nil {
		return err
	}
	queued := queuedPacket{added, target, target.converter}
	if added.packetType == packetFrame {
		target.listedConverter, target.lacksConfiguration = cmp.Or(target.listedConverter, target.converter), !queued.isConvertible()
	} else if len(added.data) > 0 && (target.lacksConfiguration || !target.hasFrame()) {
		return r.writePacket(queued) // It also applies to the queued frames, which the next frame releases.
	}
	if r.hasStarted() && len(r.queue.packets) == 0 && !target.lacksConfiguration {
		return r.writePacket(queued)
	}
	r.queue.addPacket(queued)
	return nil
}

func (r *Remuxer) findOrAddTrack(added packet) (*track, error) {
	const trackIDCount = 256
	getRank := func(key trackKey) int {
		if key.isVideo {
			return int(key.id)
		}
		return trackIDCount + int(key.id)
	}
	index, found := slices.BinarySearchFunc(r.tracks, getRank(added.trackKey), func(known *track, rank int) int { return getRank(known.trackKey) - rank })
	if !found {
		if r.countTracks(added.isVideo) == maxTracksPerKind {
			return nil, protocol.Errorf(protocol.CodeBadRequest, "too many RTMP tracks, expected at most %d of video and %[1]d of audio", maxTracksPerKind)
		}
		r.tracks = slices.Insert(r.tracks, index, &track{trackKey: added.trackKey})
	}
	target := r.tracks[index]
	if !found || (target.codecName != added.codec.name && len(added.data) > 0) {
		target.codecName, target.converter = added.codec.name, added.codec.newConverter()
	}
	return target, nil
}

func (r *Remuxer) countTracks(isVideo bool) (count int) {
	for _, known := range r.tracks {
		if known.isVideo == isVideo {
			count++
		}
	}
	return count
}

func (r *Remuxer) hasStarted() bool { return r.firstTrack != nil }

func (r *Remuxer) isWaiting() bool {
	if !r.hasStarted() && r.queue.duration < maxTrackWait && (r.countTracks(true) == 0 || r.countTracks(false) == 0) {
		return true
	}
	return slices.ContainsFunc(r.tracks, func(known *track) bool { return known.lacksConfiguration || (!r.hasStarted() && !known.hasFrame()) })
}

func (r *Remuxer) flushQueue() error {
	queue := r.queue
	r.queue = packetQueue{}
	if !r.hasStarted() {
		r.startTracks(queue)
	}
	for _, queued := range queue.packets {
		queued.track.lacksConfiguration = false
		if !queued.isConvertible() {
			result := queued.converter.(configurableConverter).inferConfiguration(queue.listFrames(queued))
			r.reportWarning("%s: the frames have no sequence header; %s", queued.codec.name, result)
		}
		err := r.writePacket(queued)
		if err != nil {
			return err
		}
	}
	return nil
}

// startTracks moves a track with an unrelated clock to that of the first track. It compares the
// latest frames, because a relay may give the first ones the timestamp 0.
func (r *Remuxer) startTracks(queue packetQueue) {
	for _, started := range r.tracks {
		milliseconds, found := queue.findLatestTimestamp(started)
		if !found {
			continue
		}
		if !r.hasStarted() {
			r.firstTrack, started.clock.inputTime = started, time.Duration(milliseconds)*time.Millisecond
		}
		if skew := subtractTimestamps(milliseconds, r.firstTrack.clock.getMilliseconds()); skew.Abs() > maxTrackSkew {
			started.clock.skew = skew
			r.reportWarning("%s: the timestamps differ from those of the first track by %v, and were aligned with them", started.codecName, skew)
		}
	}
}

// writePacket returns a converter's error only if that refuses the track.
func (r *Remuxer) writePacket(written queuedPacket) error {
	var frame accessUnit
	var err error
	switch video, isNAL := written.converter.(*nalConverter); {
	case written.packetType == packetFrame:
		frame, err = written.converter.convertFrame(written.packet)
	case written.packetType == packetMetadata:
		err = written.converter.(layoutConverter).setChannelLayout(written.data)
	case len(written.data) > maxConfigurationBytes:
		err = fmt.Errorf("ignored a sequence header of %d bytes, above the limit of %d", len(written.data), maxConfigurationBytes)
	case len(written.data) > 0 && isNAL && r.DefersConfiguration:
		err = video.deferConfiguration(written.data)
	case len(written.data) > 0:
		err = written.converter.setConfiguration(written.data)
	}
	if refusal, isRefused := errors.AsType[*protocol.Error](err); isRefused {
		return refusal
	} else if err != nil {
		r.reportWarning("%s: %v", written.codec.name, err)
	}
	if len(frame.data) == 0 {
		return nil
	}
	if !frame.isContinuation {
		written.track.clock.addFrame(written.packet, r.firstTrack.clock.getMilliseconds())
	}
	written.track.listedConverter = written.converter
	err = r.program.updateTables(r.tracks)
	if err != nil {
		return err
	}
	err = r.program.writeFrame(written.trackKey, frame, written.track.clock.times)
	if err != nil {
		return err
	}
	return r.flushEarlyData()
}

func (r *Remuxer) reportWarning(format string, arguments ...any) {
	r.warningCount++
	if r.warningCount < maxWarningCount {
		r.warn(fmt.Sprintf(format, arguments...))
	} else if isPowerOfTwo := r.warningCount&(r.warningCount-1) == 0; isPowerOfTwo {
		r.warn(fmt.Sprintf(format, arguments...) + fmt.Sprintf(" (warning_count=%d; the next is reported at %d)", r.warningCount, 2*r.warningCount))
	}
}
