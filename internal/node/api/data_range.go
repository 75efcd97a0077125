package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/node/logreader"
	"github.com/covey-live/baton/protocol"
)

const (
	// startTimeTimeout covers the latency of a live stream, so that a read can start at the present.
	startTimeTimeout      = 3 * time.Second
	startTimePollInterval = 250 * time.Millisecond
)

// timeRange holds the parameters start_time and end_time. An absent one is the zero value.
type timeRange struct{ startTime, endTime time.Time }

func parseTimeRange(r *http.Request) (timeRange, error) {
	start, startError := parseTimeParameter(r, "start_time")
	end, endError := parseTimeParameter(r, "end_time")
	err := cmp.Or(startError, endError, checkExclusive(r, "offset", "start_offset", "start", "start_time"), checkExclusive(r, "end_offset", "end_time"))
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
	offset, endOffset        protocol.Offset
	startsAtKeyframe, follow bool
}

func parseDataRange(r *http.Request) (dataRange, error) {
	times, timeError := parseTimeRange(r)
	offset, offsetError := parseOffsetParameter(r, "offset", 0)
	endOffset, endError := parseOffsetParameter(r, "end_offset", read.NoEnd)
	follow, followError := parseBooleanParameter(r, "follow")
	query, err := r.URL.Query(), cmp.Or(timeError, offsetError, endError, followError)
	switch {
	case err != nil:
	case query.Has("start") && query.Get("start") != "keyframe":
		err = protocol.Errorf(protocol.CodeBadRequest, "parameter start=%.40q is not keyframe", query.Get("start"))
	case endOffset < offset:
		err = protocol.Errorf(protocol.CodeBadRequest, "end_offset=%d is below offset=%d", endOffset, offset)
	}
	return dataRange{times, offset, endOffset, query.Has("start"), follow}, err
}

func (s *Server) openDataRange(ctx context.Context, stream string, requested dataRange) (cursor *logreader.Cursor, err error) {
	start := read.Position{Offset: requested.offset}
	if requested.startsAtKeyframe {
		start, err = s.Reader.FindLatestKeyframe(ctx, stream)
	} else if !requested.startTime.IsZero() {
		start, err = s.findStartTime(ctx, stream, requested.startTime, requested.follow)
	}
	if err == nil {
		cursor, err = s.Reader.OpenRead(ctx, stream, start.Offset, requested.follow)
	}
	if err != nil {
		return nil, err
	}
	if cursor.LimitOffset(requested.endOffset); !requested.endTime.IsZero() {
		if err := s.Reader.LimitTime(ctx, cursor, requested.endTime); err != nil {
			cursor.Close()
			return nil, err
		}
	}
	return cursor, nil
}

// findStartTime returns no pending position with mustBeReached, since earlier media may still follow that.
func (s *Server) findStartTime(ctx context.Context, stream string, at time.Time, mustBeReached bool) (read.Position, error) {
	for deadline := time.Now().Add(startTimeTimeout); time.Now().Before(deadline); time.Sleep(startTimePollInterval) {
		if position, err := s.Reader.FindStartTime(ctx, stream, at); err != nil || !position.IsPending || !mustBeReached {
			return position, err
		}
	}
	return read.Position{}, protocol.Errorf(protocol.CodeUnavailable, "stream %q has not reached start_time=%s", stream, at.Format(time.RFC3339Nano))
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
