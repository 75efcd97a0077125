// Package demux splits the chunks of a stream into frames, for every output. It does no I/O.
//
// Invariants:
//   - The frames that start between two chunks with flags are consecutive in the result. Their bytes and times do
//     not depend on the flagged chunk at which the Demuxer started, except for faults of the first few timestamps.
//   - Video starts at a keyframe, also after a discontinuity. A keyframe has its parameter sets.
//   - Times are those of the input, unwrapped like the timestamps of its chunks, without jumps and outliers. The
//     decode times of a session's pictures increase, and may therefore exceed their presentation times.
//   - Timeline joins the sessions. It and AudioGrid make the audio gapless, so that muxers only serialize.
//   - The work is linear in the input. Frames are passed on as they complete, so their size does not add up over a chunk.
package demux

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxBytesBeforeProgram is 0.5 s, the longest usual interval between tables, at 128 Mbps.
	maxBytesBeforeProgram = 8 << 20
	// maxQueuedFrames wait for a PES packet that started before their flagged chunk. It is then ended.
	maxQueuedFrames = 64
	// maxHeldFrames and maxHeldBytes wait for the timestamps that decide their times. They exceed maxOutlierTicks of usual streams.
	maxHeldFrames, maxHeldBytes = 256, 4 << 20
	// maxPendingMarks are the keyframe flags of 9 hours.
	maxPendingMarks = 1 << 14
)

// ErrNoProgram is the result of a stream that no output can carry.
var ErrNoProgram = protocol.Errorf(protocol.CodeBadRequest, "the stream is not MPEG-TS with video or audio: %d bytes have no PAT and PMT that list a track", maxBytesBeforeProgram)

var errTooManyMarks = protocol.Errorf(protocol.CodeBadRequest, "the stream has more than %d chunks with flags and no frame between them", maxPendingMarks)

// VisitFunc takes one frame. Its error stops the Demuxer.
type VisitFunc func(Frame) error

// FindSetsFunc returns the parameter sets for the keyframe of the flagged chunk at offset, if they are retained. Its error stops the Demuxer.
type FindSetsFunc func(codec mpegts.Codec, offset protocol.Offset) (mpegts.ParameterSets, error)

// Demuxer takes consecutive chunks. After an error, every call returns that error. The zero value is ready for use.
type Demuxer struct {
	// WaitsForNextPicture is for a file. A picture then never ends with its chunk, which a muxer may do only at times.
	WaitsForNextPicture bool
	// FindSets, if not nil, is called at most once per video track, for a keyframe whose parameter sets precede the input,
	// and once per first audio track, for AAC whose mpegts.ProgramConfig does.
	FindSets FindSetsFunc

	// visit is that of the current call.
	visit     VisitFunc
	err       error
	setCopies mpegts.SetCopyLimiter

	endOffset protocol.Offset
	framer    mpegts.Framer
	scanner   mpegts.ProgramScanner
	// entries is nil until the first PMT. Until then, earlyChunks holds the input.
	entries     []mpegts.Entry
	earlyChunks []protocol.Chunk
	earlyBytes  int
	tracks      [MaxTrackCount]track

	// clock restarts with each session, near chunkTicks. That and receiptTime belong to the current chunk.
	clock                   mpegts.Clock
	hasClockStarted         bool
	chunkTicks, receiptTime int64
	// pictureTicks is the decode time of the session's last picture that visit has got, if hasPicture.
	pictureTicks int64
	hasPicture   bool

	// markCount counts the flagged chunks. marks are the last of them, which no frame has yet.
	markCount int
	// markOffset is that of the last flagged chunk.
	markOffset protocol.Offset
	marks      []protocol.ChunkHeader
	// queue holds queuedBytes.
	queue       []queuedFrame
	queuedBytes int
}

type queuedFrame struct {
	Frame
	markCount int
	reasons   holdReasons
}

// AddChunk passes the frames that chunk completes to visit.
func (d *Demuxer) AddChunk(chunk protocol.Chunk, visit VisitFunc) error {
	d.endOffset, d.visit = chunk.End(), visit
	if d.entries != nil {
		d.scanChunk(chunk)
	} else if d.err == nil {
		d.addEarlyChunk(chunk)
	}
	d.emitFrames()
	return d.err
}

func (d *Demuxer) addEarlyChunk(chunk protocol.Chunk) {
	d.earlyChunks, d.earlyBytes = append(d.earlyChunks, chunk), d.earlyBytes+max(len(chunk.Payload), mpegts.PacketBytes)
	d.framer.Scan(chunk.Payload, func(span []byte, kind mpegts.SpanKind) {
		if kind == mpegts.SpanPacket && d.entries == nil {
			d.scanTables(span)
		}
	})
	if d.entries == nil && d.earlyBytes > maxBytesBeforeProgram {
		d.setError(ErrNoProgram)
	}
	if d.entries != nil {
		d.framer = mpegts.Framer{}
		for _, early := range d.earlyChunks {
			d.scanChunk(early)
		}
		d.earlyChunks, d.earlyBytes = nil, 0
	}
}

// Flush passes the remaining frames to visit at the end of the input.
func (d *Demuxer) Flush(visit VisitFunc) error {
	d.visit = visit
	d.framer.Flush(d.scanSpan)
	for index := range d.tracks {
		d.completePES(&d.tracks[index])
	}
	d.releaseAllFrames()
	d.emitFrames()
	return d.err
}

func (d *Demuxer) setError(err error) { d.err = cmp.Or(d.err, err) }

// GetEndOffset returns the end of the last chunk.
func (d *Demuxer) GetEndOffset() protocol.Offset { return d.endOffset }

// CountHeldBytes returns the memory of the input that no VisitFunc has got yet.
func (d *Demuxer) CountHeldBytes() int {
	byteCount := d.earlyBytes + d.queuedBytes + cap(d.marks)*markBytes + cap(d.framer.GetPending())
	for index := range d.tracks {
		byteCount += cap(d.tracks[index].pes.data) + cap(d.tracks[index].remainder) + d.tracks[index].setBytes
	}
	return byteCount
}

func startsSession(flags protocol.ChunkFlags) bool {
	return flags&protocol.FlagDiscontinuity != 0 && flags&protocol.FlagSplit == 0
}

func (d *Demuxer) scanChunk(chunk protocol.Chunk) {
	if len(d.marks) > maxPendingMarks {
		d.setError(errTooManyMarks)
	}
	if d.err != nil {
		return
	}
	if startsSession(chunk.Flags) {
		d.addPictureEnd(chunk)
		d.endSession(0)
	}
	if chunk.Flags != 0 {
		d.markCount, d.markOffset, d.marks = d.markCount+1, chunk.Offset, append(d.marks, chunk.ChunkHeader)
	}
	d.chunkTicks, d.receiptTime = int64(chunk.Timestamp/time.Millisecond)*(mpegts.ClockRate/1000), chunk.Time
	d.framer.Scan(chunk.Payload, d.scanSpan)
	// A chunk usually ends with a frame. The wait for the next PES packet would delay that by one frame.
	// The first picture does wait, to show whether the muxer splits frames.
	if video := &d.tracks[VideoTrack]; video.pes.hasEnded && video.hasKeyframe && !video.splitsFrames && !d.WaitsForNextPicture && len(d.framer.GetPending()) == 0 {
		d.completePES(video)
	}
}

func (d *Demuxer) scanSpan(span []byte, kind mpegts.SpanKind) {
	if len(d.queue) > maxQueuedFrames && d.err == nil {
		d.emitFrames()
	}
	if kind != mpegts.SpanPacket || d.err != nil {
		return
	}
	d.setCopies.AddInput(len(span))
	packet := mpegts.Packet(span)
	pid := packet.GetPID()
	for index, entry := range d.entries {
		if entry.PID == pid && entry.Codec != (mpegts.Codec{}) {
			d.addPacket(&d.tracks[index], packet)
			return
		}
	}
	d.scanTables(packet)
}

// scanTables selects the first video track and the first audio tracks.
func (d *Demuxer) scanTables(packet mpegts.Packet) {
	program := d.scanner.ScanPacket(packet)
	if program == nil || len(program.Tracks) == 0 {
		return
	}
	entries := make([]mpegts.Entry, FirstAudioTrack)
	for _, entry := range program.ListEntries() {
		if !entry.Codec.IsVideo && len(entries) < MaxTrackCount {
			entries = append(entries, entry)
		} else if entry.Codec.IsVideo && entries[VideoTrack] == (mpegts.Entry{}) {
			entries[VideoTrack] = entry
		}
	}
	if slices.Equal(entries, d.entries) {
		return
	}
	for index := range d.tracks {
		var entry mpegts.Entry
		if index < len(entries) {
			entry = entries[index]
		}
		if t := &d.tracks[index]; t.entry != entry {
			d.completePES(t)
			d.releaseAllFrames()
			*t = track{index: index, entry: entry}
		}
	}
	d.entries = entries
}

// emitFrames leaves in the queue the frames that follow the flagged chunk which an incomplete PES packet precedes,
// and those from the first whose times are not final.
func (d *Demuxer) emitFrames() {
	limit := d.markCount
	for index := range d.tracks {
		t := &d.tracks[index]
		if t.pes.markCount < d.markCount && len(d.queue) > maxQueuedFrames {
			d.completePES(t)
		}
		if t.pes.isOpen {
			limit = min(limit, t.pes.markCount)
		}
	}
	d.confirmJumps()
	if len(d.queue) > maxHeldFrames || d.queuedBytes > maxHeldBytes {
		d.releaseAllFrames()
	}
	slices.SortStableFunc(d.queue, func(a, b queuedFrame) int { return a.markCount - b.markCount })
	emittedCount := 0
	for _, next := range d.queue {
		if next.markCount > limit || next.reasons != 0 || d.err != nil {
			break
		}
		emittedCount, d.queuedBytes = emittedCount+1, d.queuedBytes-next.CountHeldBytes()
		if count := len(d.marks) - (d.markCount - next.markCount); count > 0 {
			next.Marks, d.marks = slices.Clone(d.marks[:count]), d.marks[count:]
		}
		d.orderPicture(&next.Frame)
		d.err = d.visit(next.Frame)
	}
	d.queue = slices.Delete(d.queue, 0, emittedCount)
	if len(d.queue) == 0 && cap(d.queue) > 2*maxHeldFrames {
		d.queue = nil
	}
}

func (d *Demuxer) queueFrame(t *track, frame Frame) {
	d.queue, d.queuedBytes = append(d.queue, queuedFrame{frame, t.pes.markCount, t.times.nextReasons}), d.queuedBytes+frame.CountHeldBytes()
	t.times.heldReasons |= t.times.nextReasons
}
