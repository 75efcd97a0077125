package api

import (
	"context"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/node/logreader"
	"github.com/covey-live/baton/protocol"
)

// maxStartLookups bounds the repetitions of a lookup whose result retention has removed.
const maxStartLookups = 3

// dataSource is an open dataRange.
type dataSource struct {
	*logreader.Cursor
	stream string
	// requiredEnd is the offset that a complete reply reaches. It is 0 if every reply is complete,
	// and read.NoEnd if none is.
	requiredEnd protocol.Offset
	// backlogError, if not nil, fails the reply after the committed part, so that the client continues from there.
	backlogError error
	// isStartPending reports that bytes before the requested start may still arrive at the cursor's offset.
	isStartPending bool
	// isStartProvisional is read.Position.IsProvisional.
	isStartProvisional bool
	// isEndUnknown is set for a resumed follower whose first request may have followed a later broadcast than the cursor does.
	isEndUnknown bool

	// origin and limit bound the reply without a Range header. hasFixedStart reports that its URL always has that origin.
	origin, limit protocol.Offset
	hasFixedStart bool
	// selected is nil unless the cursor is narrowed to a Range header.
	selected *contentRange
}

// checkEnd returns an error if a reply that ends at end lacks bytes that may still arrive.
func (d dataSource) checkEnd(end protocol.Offset) error {
	if d.isEndUnknown && end < d.GetLimit() {
		return newRangeConflictError(fmt.Sprintf("a broadcast ends at offset=%d, and the request does not name the one that it follows; pass offset to read on", end))
	}
	if d.backlogError == nil && end < d.requiredEnd {
		return protocol.Errorf(protocol.CodeIncomplete, "stream %q has not reached the end of the requested range, and its publisher has not ended it", d.stream)
	}
	return d.backlogError
}

// isMarkedIncomplete reports whether the header of the reply can already say that checkEnd will fail.
func (d dataSource) isMarkedIncomplete() bool { return d.checkEnd(d.GetEnd()) != nil }

// openDataRange returns a source that the caller must close. prepare runs before the status of the reply is chosen.
func (s *Server) openDataRange(ctx context.Context, stream string, requested dataRange, prepare func(dataSource) error) (dataSource, error) {
	for range maxStartLookups {
		source, err := s.attemptOpen(ctx, stream, requested)
		if err == nil {
			err = s.checkFixedURL(source, requested)
		}
		if err == nil {
			err = source.applyByteRange(ctx, requested)
		}
		if err == nil {
			err = prepare(source)
		}
		if err == nil && requested.needsStartLookup() {
			err = detectTrim(ctx, source.Cursor)
		}
		if err != nil && source.Cursor != nil {
			source.Close()
		}
		if !requested.needsStartLookup() || protocol.GetCode(err) != protocol.CodeOffsetTrimmed {
			return source, err
		}
	}
	return dataSource{}, protocol.Errorf(protocol.CodeUnavailable, "retention trimmed stream %q during each of %d lookups of the start", stream, maxStartLookups)
}

// detectTrim waits briefly for the first chunk. The reply's body repeats any other failure.
func detectTrim(ctx context.Context, cursor *logreader.Cursor) error {
	err := cursor.WaitForChunks(ctx, time.After(protocol.NodeHeartbeatInterval))
	if protocol.GetCode(err) == protocol.CodeOffsetTrimmed {
		return err
	}
	return nil
}

func (r dataRange) needsStartLookup() bool { return r.startsAtKeyframe || !r.startTime.IsZero() }

// attemptOpen may return a cursor together with an error.
func (s *Server) attemptOpen(ctx context.Context, stream string, requested dataRange) (source dataSource, err error) {
	source.stream = stream
	if requested.live.isRequested() {
		source.Cursor, err = s.openLiveCursor(ctx, stream, requested)
		return source, err
	}
	if requested.follow {
		cursor, err := s.openFollowingCursor(ctx, &source, requested)
		source.Cursor = cursor
		return source, err
	}
	// Each lookup holds only for the bytes that were committed then, and the cursor may end later.
	end := read.Position{Offset: requested.endOffset}
	if !requested.endTime.IsZero() {
		var awaitsBacklog bool
		end, awaitsBacklog, err = s.findEndTime(ctx, stream, requested.endTime)
		if err != nil {
			return source, err
		}
		if awaitsBacklog {
			source.backlogError = newBacklogError(stream, "end_time", requested.endTime)
		}
	}
	start, from, err := s.findFirstByte(ctx, &source, requested)
	if err == nil {
		source.Cursor, err = s.Reader.OpenRead(ctx, stream, from)
	}
	if err != nil {
		return source, err
	}
	source.limit = end.Offset
	source.LimitOffset(end.Offset)
	if start.IsPending {
		source.isStartPending = true
		source.LimitOffset(start.Offset)
	}
	if end.IsPending {
		source.requiredEnd = read.NoEnd
	} else if requested.endOffset != read.NoEnd && (start.IsPending || !source.IsStreamEnded()) {
		source.requiredEnd = requested.endOffset
	}
	return source, nil
}

func (s *Server) openFollowingCursor(ctx context.Context, source *dataSource, requested dataRange) (*logreader.Cursor, error) {
	start, from, err := s.findFirstByte(ctx, source, requested)
	if err != nil {
		return nil, err
	}
	if requested.startsAtKeyframe {
		requested.broadcastOffset = min(requested.broadcastOffset, start.BroadcastOffset)
	}
	if from > start.Offset {
		err := s.checkResumeOffset(ctx, source.stream, from)
		if err == nil && requested.broadcastOffset == read.LatestBroadcast {
			requested.broadcastOffset, source.isEndUnknown, err = s.findResumedBroadcast(ctx, source.stream, from)
		}
		if err != nil {
			return nil, err
		}
	}
	cursor, err := s.Reader.OpenBroadcastRead(ctx, source.stream, from, requested.broadcastOffset)
	if err != nil {
		return nil, err
	}
	cursor.LimitOffset(requested.endOffset)
	if !requested.endTime.IsZero() {
		err = s.Reader.LimitTime(ctx, cursor, requested.endTime)
	}
	return cursor, err
}

func (s *Server) findStart(ctx context.Context, stream string, requested dataRange) (read.Position, error) {
	switch {
	case requested.startsAtKeyframe:
		return s.Reader.FindLatestKeyframe(ctx, stream)
	case requested.startTime.IsZero():
		return read.Position{Offset: requested.offset}, nil
	}
	// A raw reply waits for its final start, from which a later request with a Range header counts.
	for ; ; time.Sleep(pendingTimePollInterval) {
		start, err := s.findStartTime(ctx, stream, requested.startTime, requested.follow)
		if err != nil || !start.IsProvisional || requested.hasFrames || !time.Now().Before(requested.startDeadline) {
			return start, err
		}
	}
}
