package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/hls"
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
	offset, endOffset, broadcastOffset  protocol.Offset
	startsAtKeyframe, follow, hasFrames bool
	// bytes is nil for the whole reply.
	bytes *byteRange
	// hasRangeHeader is also set if that selects bytes of an MP4 file. acceptsRedirect is set if it starts at 0,
	// as in the first request of a player. Plain curl, which follows no redirect, sends none.
	hasRangeHeader, acceptsRedirect bool
	live                            liveRange
	// startDeadline ends the wait for a provisional start, so that the wait for endTime does not add to it.
	startDeadline time.Time
}

func parseDataRange(r *http.Request) (dataRange, error) {
	times, timeError := parseTimeRange(r)
	offset, offsetError := parseOffsetParameter(r, "offset", 0)
	endOffset, endError := parseOffsetParameter(r, "end_offset", read.NoEnd)
	follow, followError := parseBooleanParameter(r, "follow")
	broadcastOffset, broadcastError := parseBroadcastOffset(r)
	bytes, bytesError := parseByteRange(r)
	query, err := r.URL.Query(), cmp.Or(timeError, offsetError, endError, followError, broadcastError, bytesError)
	switch {
	case err != nil:
	case query.Has("start") && query.Get("start") != "keyframe":
		err = protocol.Errorf(protocol.CodeBadRequest, "parameter start=%.40q is not keyframe", query.Get("start"))
	case endOffset < offset:
		err = protocol.Errorf(protocol.CodeBadRequest, "end_offset=%d is below offset=%d", endOffset, offset)
	}
	parsed := dataRange{
		timeRange: times, offset: offset, endOffset: endOffset, broadcastOffset: broadcastOffset, bytes: bytes, startDeadline: time.Now().Add(pendingTimeTimeout),
		startsAtKeyframe: query.Has("start"), follow: follow, hasFrames: query.Get("format") == "chunks",
	}
	if err == nil {
		parsed.live, err = parseLiveRange(r, parsed)
	}
	parsed.acceptsRedirect = parsed.bytes != nil && !parsed.bytes.skipsBytes() && !parsed.hasFrames
	if parsed.live.isRequested() {
		parsed.startsAtKeyframe, parsed.bytes = parsed.live.usesLiveLog && !parsed.live.hasOffset, nil
	}
	parsed.hasRangeHeader = parsed.bytes != nil
	return parsed, err
}

// parseBroadcastOffset returns read.LatestBroadcast for a request that continues no earlier one.
func parseBroadcastOffset(r *http.Request) (protocol.Offset, error) {
	text := r.Header.Get(protocol.BroadcastOffsetHeader)
	if text == "" {
		return parseOffsetParameter(r, broadcastOffsetParameter, read.LatestBroadcast)
	}
	offset, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, protocol.Errorf(protocol.CodeBadRequest, "header %s=%.40q is not an offset", protocol.BroadcastOffsetHeader, text)
	}
	return protocol.Offset(offset), nil
}

// findStartTime returns no pending position with mustBeReached, since earlier media may still follow that.
func (s *Server) findStartTime(ctx context.Context, stream string, at time.Time, mustBeReached bool) (read.Position, error) {
	var timeout time.Duration
	if mustBeReached {
		timeout = pendingTimeTimeout
	}
	position, err := waitForTime(timeout, func() (read.Position, error) { return s.Reader.FindStartTime(ctx, stream, at) })
	switch {
	case err != nil || !mustBeReached:
	case position.IsOverdue:
		err = read.NewTimedOutError(stream, position.Offset)
	case position.IsPending:
		err = newBacklogError(stream, "start_time", at)
	}
	return position, err
}

// findEndTime sets awaitsBacklog if the media up to at is due, and has not arrived.
func (s *Server) findEndTime(ctx context.Context, stream string, at time.Time) (end read.Position, awaitsBacklog bool, err error) {
	timeout, isDue := getEndTimeTimeout(s.Reader.GetTime().Sub(at))
	end, err = waitForTime(timeout, func() (read.Position, error) { return s.Reader.FindEndTime(ctx, stream, at, false) })
	return end, isDue && end.IsPending && !end.IsOverdue, err
}

// getEndTimeTimeout returns how long a request waits for an end_time that was age ago.
func getEndTimeTimeout(age time.Duration) (timeout time.Duration, isDue bool) {
	if age <= -pendingTimeTimeout/2 {
		return 0, false
	}
	return pendingTimeTimeout - max(age, 0), true
}

// waitForTime returns the last result of findPosition. It repeats that for up to timeout
// while the position is pending and not overdue.
func waitForTime(timeout time.Duration, findPosition func() (read.Position, error)) (read.Position, error) {
	for deadline := time.Now().Add(timeout); ; time.Sleep(pendingTimePollInterval) {
		position, err := findPosition()
		if err != nil || !position.IsPending || position.IsOverdue || !time.Now().Before(deadline) {
			return position, err
		}
	}
}

func newBacklogError(stream, parameter string, at time.Time) error {
	return protocol.Errorf(protocol.CodeUnavailable, "stream %q has not reached %s=%s; its publisher may have a backlog", stream, parameter, at.Format(time.RFC3339Nano))
}

// applyStartTime narrows selection to the HLS segments that end after at.
func (s *Server) applyStartTime(ctx context.Context, selection *hls.Selection, at time.Time) error {
	if at.IsZero() {
		return nil
	}
	start, err := s.findStartTime(ctx, selection.Stream, at, true)
	selection.Start = max(selection.Start, start.Offset)
	return err
}

// applyEndTime narrows selection to the HLS segments that start before at, unless the stream has not reached that.
func (s *Server) applyEndTime(ctx context.Context, selection *hls.Selection, at time.Time) (isPending bool, err error) {
	if at.IsZero() {
		return false, nil
	}
	end, err := s.Reader.FindEndTime(ctx, selection.Stream, at, true)
	if err != nil || end.IsPending {
		return end.IsPending, err
	}
	selection.End = min(cmp.Or(selection.End, read.NoEnd), end.Offset)
	if selection.End <= selection.Start {
		return false, protocol.Errorf(protocol.CodeBadRequest, "stream %q retains no media between start_time and end_time", selection.Stream)
	}
	return false, nil
}
