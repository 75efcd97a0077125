package hls

import (
	"context"
	"iter"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/protocol"
)

const (
	// probeBytes at either end of a segment's first chunks show whether it is MPEG-TS. In more, random bytes imitate packets.
	probeBytes          = 8 << 10
	maxConcurrentProbes = 64
	// maxFormatCacheBytes holds 170,000 sessions.
	maxFormatCacheBytes = 64 << 20
)

// formatRun is consecutive segments that no start of a session separates. A client of the protocol may
// set keyframe flags on any payload, so the first of them is probed.
type formatRun struct {
	first    Segment
	isMPEGTS bool
}

// findRuns relies on a session starting both a log segment and a timeline.
func (s *playlistSource) findRuns(segments iter.Seq[Segment]) (runs []formatRun) {
	var previous Segment
	for segment := range segments {
		if runs == nil || segment.Discontinuity != previous.Discontinuity && s.findPartStart(segment.Start) > previous.Start {
			runs = append(runs, formatRun{first: segment})
		}
		previous = segment
	}
	return runs
}

func (s *Service) probeRuns(ctx context.Context, stream string, runs []formatRun) error {
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(maxConcurrentProbes)
	for index := range runs {
		run, key := &runs[index], discontinuityKey{stream, runs[index].first.Discontinuity}
		var isCached bool
		run.isMPEGTS, isCached = s.formats.getValue(key)
		if isCached {
			continue
		}
		probes.Go(func() (err error) {
			run.isMPEGTS, err = s.probeSegment(ctx, stream, run.first)
			if err == nil {
				s.formats.putValue(key, run.isMPEGTS, 0)
			}
			return err
		})
	}
	return probes.Wait()
}

func (s *Service) countUnprobedRuns(stream string, runs []formatRun) (count int) {
	for _, run := range runs {
		if _, isCached := s.formats.getValue(discontinuityKey{stream, run.first.Discontinuity}); !isCached {
			count++
		}
	}
	return count
}

func (s *Service) probeSegment(ctx context.Context, stream string, segment Segment) (isMPEGTS bool, err error) {
	var prefix []byte
	for chunk, err := range s.log.ReadRange(ctx, stream, segment.Start, min(segment.End, segment.Start+probeBytes)) {
		if protocol.GetCode(err) == protocol.CodeOffsetTrimmed {
			return false, newMissingSegmentError(stream, segment.Start)
		}
		if err != nil {
			return false, err
		}
		prefix = append(prefix, chunk.Payload...)
	}
	// A chunk includes the foreign bytes that precede its frame.
	length := min(len(prefix), probeBytes)
	return hasPackets(prefix[:length]) || hasPackets(prefix[len(prefix)-length:]), nil
}

func hasPackets(data []byte) bool {
	tables, _ := summarizeTables(newChunkSource(protocol.Chunk{Payload: data})) // Only reading the log fails.
	return tables.packetCount > 0
}

// findPartStart returns the start of the log segment that holds offset.
func (s *playlistSource) findPartStart(offset protocol.Offset) protocol.Offset {
	return s.parts[sort.Search(len(s.parts), func(index int) bool { return s.parts[index].start > offset })-1].start
}

// selectMPEGTS returns the segments that the playlist can list. Its sequence numbers are consecutive,
// so it can omit other formats only at its start and, unless it is live, at its end.
func (s *Service) selectMPEGTS(ctx context.Context, selection Selection, segments iter.Seq[Segment], runs []formatRun) (iter.Seq[Segment], error) {
	err := s.probeRuns(ctx, selection.Stream, runs)
	if err != nil || len(runs) == 0 {
		return segments, err
	}
	end := len(runs)
	for selection.Kind == Replay && end > 1 && !runs[end-1].isMPEGTS {
		end--
	}
	start := end
	for start > 0 && runs[start-1].isMPEGTS {
		start--
	}
	if start == end {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "stream %q is not MPEG-TS at offset %d: HLS needs MPEG-TS; read other formats from /data", selection.Stream, runs[end-1].first.Start)
	}
	for index := 0; selection.Kind == Replay && index < start; index++ {
		if runs[index].isMPEGTS {
			return nil, protocol.Errorf(protocol.CodeBadRequest, "stream %q is not MPEG-TS at offset %d, between sessions that are: select one side with broadcast, end_offset or start_offset=%d",
				selection.Stream, runs[start-1].first.Start, runs[start].first.Start)
		}
	}
	return func(yield func(Segment) bool) {
		for segment := range segments {
			if end < len(runs) && segment.Start >= runs[end].first.Start || segment.Start >= runs[start].first.Start && !yield(segment) {
				return
			}
		}
	}, nil
}
