package hls

import (
	"context"
	"iter"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	packetBytes   = mpegts.PacketBytes
	frameDuration = 500 * time.Millisecond
	// scanPageSize is small, so that scans split at every kind of position.
	scanPageSize = 7
)

// memoryLog is a Log of one stream.
type memoryLog struct {
	record       record.Record
	sealed       []record.Descriptor
	chunks       []protocol.Chunk
	timestamp    time.Duration
	requestCount atomic.Int64
	// broadcastEnds are the ends after which the stream has continued.
	broadcastEnds []protocol.Offset
	// isForeign makes the payloads of apply other than MPEG-TS.
	isForeign bool
}

// apply changes the log, one step for each character of script. A frame has packetBytes.
//
//	.  a frame             K  a keyframe
//	d  a discontinuity     D  a discontinuity at a keyframe
//	|  seal the segment    E  end the stream    T  trim the sealed segments
//	S  start a session     s  a split
//	F  toggle isForeign
func (l *memoryLog) apply(script string) *memoryLog {
	for _, step := range script {
		l.record.Revision.Version++
		switch step {
		case '|', 'E':
			l.sealSegment()
			l.record.Ended = l.record.Ended || step == 'E'
		case 'S':
			l.sealSegment()
			l.record.Ended, l.record.SessionStart = false, l.getEnd()
		case 'F':
			l.isForeign = !l.isForeign
		case 'T':
			l.record.Trim(l.record.SealedEnd)
		default:
			flags := map[rune]protocol.ChunkFlags{'s': protocol.FlagSplit, 'K': protocol.FlagKeyframe, 'd': protocol.FlagDiscontinuity, 'D': protocol.FlagKeyframe | protocol.FlagDiscontinuity}
			l.appendChunk(flags[step], l.newPayload())
		}
	}
	return l
}

// newPayload returns a null packet, or as many zeros.
func (l *memoryLog) newPayload() []byte {
	payload := make([]byte, packetBytes)
	if !l.isForeign {
		copy(payload, []byte{mpegts.SyncByte, 0x1f, 0xff, 0x10})
	}
	return payload
}

func (l *memoryLog) appendChunk(flags protocol.ChunkFlags, payload []byte) {
	if l.record.Open == nil {
		l.record.Open = &record.Descriptor{ID: l.record.Revision, Start: l.record.SealedEnd, FlagsBefore: l.record.SealedFlags, Preceding: l.record.SealedLast}
	}
	if l.record.Ended {
		l.record.Ended, l.broadcastEnds, flags = false, append(l.broadcastEnds, l.getEnd()), flags|protocol.FlagDiscontinuity
	}
	if flags&protocol.FlagDiscontinuity != 0 {
		l.timestamp = 0
	}
	chunk := protocol.NewChunk(l.getEnd(), payload)
	chunk.Flags, chunk.Timestamp = flags, l.timestamp
	l.chunks, l.timestamp = append(l.chunks, chunk), l.timestamp+frameDuration
}

func (l *memoryLog) sealSegment() {
	if l.record.Open == nil {
		return
	}
	var flags record.FlagCounts
	for _, chunk := range l.getChunks(l.record.SealedEnd, l.getEnd()) {
		flags.Include(chunk.Flags)
	}
	l.record.SealOpenSegment(l.getEnd(), flags, time.UnixMilli(0))
	l.record.SetSealedLast(record.GetChunkTime(l.chunks[len(l.chunks)-1].ChunkHeader))
	l.sealed, l.record.Sealed = append(l.sealed, l.record.Sealed...), nil
}

func (l *memoryLog) getEnd() protocol.Offset {
	if len(l.chunks) == 0 {
		return 0
	}
	return l.chunks[len(l.chunks)-1].End()
}

func (l *memoryLog) getChunks(from, end protocol.Offset) []protocol.Chunk {
	findIndex := func(offset protocol.Offset) int {
		return sort.Search(len(l.chunks), func(index int) bool { return l.chunks[index].Offset >= offset })
	}
	return l.chunks[findIndex(from):findIndex(end)]
}

func (l *memoryLog) ResolveSnapshot(_ context.Context, stream string) (read.Snapshot, error) {
	return read.Snapshot{Stream: stream, Record: l.record, CommittedOffset: l.getEnd()}, nil
}

func (l *memoryLog) ListSealedSegments(_ context.Context, _ read.Snapshot, before protocol.Offset, maxCount int) ([]record.Descriptor, error) {
	l.requestCount.Add(1)
	segments := slices.DeleteFunc(slices.Clone(l.sealed), func(sealed record.Descriptor) bool {
		return sealed.Start >= before || sealed.End <= l.record.StartOffset
	})
	return segments[max(0, len(segments)-maxCount):], nil
}

func (*memoryLog) GetTime() time.Time { return time.Now() }

func (l *memoryLog) FindBroadcast(_ context.Context, _ read.Snapshot, offset protocol.Offset) (found record.Broadcast, err error) {
	for _, end := range l.broadcastEnds {
		if offset < end {
			found.End = end
			return found, nil
		}
		found.Start = end
	}
	if l.record.Ended {
		found.End = l.getEnd()
	}
	return found, nil
}

func (l *memoryLog) FetchMarks(_ context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error) {
	l.requestCount.Add(1)
	var headers []protocol.ChunkHeader
	for _, chunk := range l.getChunks(source.From, min(source.End, source.From+scanPageSize*packetBytes)) {
		headers = append(headers, chunk.ChunkHeader)
	}
	return read.SelectMarks(headers), nil
}

func (l *memoryLog) ReadRange(_ context.Context, _ string, from, end protocol.Offset) iter.Seq2[protocol.Chunk, error] {
	return func(yield func(protocol.Chunk, error) bool) {
		for _, chunk := range l.getChunks(from, end) {
			if !yield(chunk, nil) {
				return
			}
		}
	}
}
