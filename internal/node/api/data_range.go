package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/node/logreader"
	"github.com/covey-live/baton/protocol"
)

const (
	// pendingTimeTimeout covers the latency of a live stream, so that a read can start or end at the present.
	pendingTimeTimeout      = 3 * time.Second
	pendingTimePollInterval = 250 * time.Millisecond
)

// timeRange holds the parameters start_time and end_time. An absent one is the zero value.
type timeRange struct{ startTime, endTime time.Time }

func parseTimeRange(r *http.Request) (timeRange, error) {
	start, startError := parseTimeParameter(r, "start_time")
	end, endError := parseTimeParameter(r, "end_time")
	err := cmp.Or(startError, endError, checkExclusive(r, "offset", "start_offset", "start", "keyframe_before", "start_time"), checkExclusive(r, "end_offset", "end_time"))
	if err == nil && !end.IsZero() && !end.After(start) {
		err = protocol.Errorf(protocol.CodeBadRequest, "end_time=%s is not after start_time=%s", end.Format(time.RFC3339Nano), start.Format(time.RFC3339Nano))
	}
	return timeRange{start, end}, err
}

func checkExclusive(r *http.Request, names ...string) error {
	query := r.URL.Query()
	if present := slices.DeleteFunc(names, func(name string) bool { return !query.Has(name) }); len(present) > 1 {
		return protocol.Errorf(protocol.CodeBadRequest, "parameters %s and %s exclude each other", present[0], present[1])
	}
	return nil
}

// dataRange is the part of a stream that a read asks for.
type dataRange struct {
	timeRange
	offset, endOffset protocol.Offset
	// With startsAtKeyframe, the read starts at the last one up to keyframeLimit, which may be read.NoEnd.
	keyframeLimit            protocol.Offset
	startsAtKeyframe, follow bool
}

func parseDataRange(r *http.Request) (dataRange, error) {
	times, timeError := parseTimeRange(r)
	offset, offsetError := parseOffsetParameter(r, "offset", 0)
	endOffset, endError := parseOffsetParameter(r, "end_offset", read.NoEnd)
	keyframeLimit, keyframeError := parseOffsetParameter(r, "keyframe_before", read.NoEnd)
	follow, followError := parseBooleanParameter(r, "follow")
	query, err := r.URL.Query(), cmp.Or(timeError, offsetError, endError, keyframeError, followError)
	switch {
	case err != nil:
	case query.Has("start") && query.Get("start") != "keyframe":
		err = protocol.Errorf(protocol.CodeBadRequest, "parameter start=%.40q is not keyframe", query.Get("start"))
	case endOffset < offset:
		err = protocol.Errorf(protocol.CodeBadRequest, "end_offset=%d is below offset=%d", endOffset, offset)
	}
	return dataRange{times, offset, endOffset, keyframeLimit, query.Has("start") || query.Has("keyframe_before"), follow}, err
}

// dataSource is an open dataRange.
type dataSource struct {
	*logreader.Cursor
	// incompleteError, if not nil, says that the cursor ends before the range does, and that the rest may still arrive.
	incompleteError error
}

func (s *Server) openDataRange(ctx context.Context, stream string, requested dataRange, allowed auth.ReadRange) (source dataSource, err error) {
	start, end := read.Position{Offset: requested.offset}, read.Position{Offset: requested.endOffset}
	if !requested.endTime.IsZero() && !requested.follow { // The cursor's snapshot must not precede this one.
		end, err = waitForTime(stream, "end_time", requested.endTime, false, func() (read.Position, error) {
			return s.Reader.FindEndTime(ctx, stream, requested.endTime, false)
		})
	}
	if err == nil && requested.startsAtKeyframe {
		start, err = s.Reader.FindKeyframe(ctx, stream, requested.keyframeLimit)
	} else if err == nil && !requested.startTime.IsZero() {
		start, err = s.findStartTime(ctx, stream, requested.startTime, requested.follow)
	}
	if err == nil {
		source.Cursor, err = s.Reader.OpenRead(ctx, stream, max(start.Offset, requested.offset), requested.follow)
	}
	if err != nil {
		return source, err
	}
	if err = s.limitCursor(ctx, source.Cursor, stream, allowed); err == nil {
		err = s.limitSource(ctx, &source, stream, requested, end)
	}
	if err != nil {
		source.Close()
	}
	return source, err
}

// limitSource applies the end of requested. That is end, unless the read follows the stream up to a time.
func (s *Server) limitSource(ctx context.Context, source *dataSource, stream string, requested dataRange, end read.Position) error {
	isIncomplete := end.IsPending && end.Offset < source.GetLimit()
	switch source.LimitOffset(end.Offset); {
	case requested.follow && !requested.endTime.IsZero():
		return s.Reader.LimitTime(ctx, source.Cursor, requested.endTime)
	case !requested.follow && requested.endOffset != read.NoEnd:
		if err := source.WaitForEnd(ctx, nil); err != nil || source.GetEnd() == source.GetLimit() {
			return err
		}
		snapshot, err := s.Reader.ResolveSnapshot(ctx, stream)
		if err != nil {
			return err
		}
		isIncomplete = !snapshot.Record.Ended || snapshot.CommittedOffset > source.GetEnd()
	}
	if isIncomplete {
		source.incompleteError = protocol.Errorf(protocol.CodeIncomplete, "stream %q is not ended by its publisher, and has not reached the end of the requested range", stream)
	}
	return nil
}

// findStartTime returns no pending position with mustBeReached, since earlier media may still follow that.
func (s *Server) findStartTime(ctx context.Context, stream string, at time.Time, mustBeReached bool) (read.Position, error) {
	return waitForTime(stream, "start_time", at, mustBeReached, func() (read.Position, error) { return s.Reader.FindStartTime(ctx, stream, at) })
}

// waitForTime repeats findPosition, for up to pendingTimeTimeout, while the media of the time at may be on its way.
// Only without mustBeReached does it return a pending position: that of a future time, or one that is overdue.
func waitForTime(stream, parameter string, at time.Time, mustBeReached bool, findPosition func() (read.Position, error)) (read.Position, error) {
	deadline := time.Now().Add(pendingTimeTimeout)
	for ; time.Now().Before(deadline); time.Sleep(pendingTimePollInterval) {
		if position, err := findPosition(); err != nil || !position.IsPending || !mustBeReached && (position.IsOverdue || at.After(deadline)) {
			return position, err
		}
	}
	return read.Position{}, protocol.Errorf(protocol.CodeUnavailable, "stream %q has not reached %s=%s; its publisher may have a backlog", stream, parameter, at.Format(time.RFC3339Nano))
}

// applyTimeRange narrows selection to the HLS segments that overlap the request's time range.
func (s *Server) applyTimeRange(r *http.Request, selection *hls.Selection) error {
	if query := r.URL.Query(); !query.Has("start_time") && !query.Has("end_time") {
		return nil
	}
	start, end := read.Position{}, read.Position{IsPending: true}
	times, err := parseTimeRange(r)
	if err == nil && !times.startTime.IsZero() {
		start, err = s.findStartTime(r.Context(), selection.Stream, times.startTime, true)
	}
	if err == nil && !times.endTime.IsZero() {
		end, err = s.Reader.FindEndTime(r.Context(), selection.Stream, times.endTime, true)
	}
	if selection.Start = max(selection.Start, start.Offset); err != nil || end.IsPending {
		return err
	}
	if selection.End = min(cmp.Or(selection.End, read.NoEnd), end.Offset); selection.End <= selection.Start {
		return protocol.Errorf(protocol.CodeBadRequest, "stream %q retains no media between start_time and end_time", selection.Stream)
	}
	return nil
}
