package api

import (
	"cmp"
	"context"
	"math"
	"net/http"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/node/logreader"
	"github.com/covey-live/baton/protocol"
)

// resolveSelection returns the part of stream that the parameters of a playlist select, within allowed.
func (s *Server) resolveSelection(r *http.Request, stream string, allowed auth.ReadRange) (selection hls.Selection, err error) {
	start, startErr := parseIntegerParameter(r, "start_offset", 0, 0, math.MaxInt64-1)
	end, endErr := parseIntegerParameter(r, "end_offset", 0, start+1, math.MaxInt64)
	if err := cmp.Or(startErr, endErr); err != nil {
		return selection, err
	}
	id := r.URL.Query().Get("broadcast")
	requested, err := allowed.Intersect(auth.ReadRange{Broadcast: id, StartOffset: protocol.Offset(start), EndOffset: protocol.Offset(end)})
	if err != nil {
		return selection, err
	}
	selection = hls.Selection{Stream: stream, Start: requested.StartOffset, End: requested.EndOffset}
	if requested.Broadcast != "" || r.URL.Query().Has("broadcast") {
		found, err := s.findBroadcast(r.Context(), stream, requested.Broadcast)
		if err != nil {
			return selection, err
		}
		selection.LimitToBroadcast(found)
	}
	if err := s.applyTimeRange(r, &selection); err != nil {
		return selection, err
	}
	if selection.End != 0 && selection.End <= selection.Start && allowed != (auth.ReadRange{}) {
		return selection, allowed.NewForbiddenError()
	}
	return selection, nil
}

// getFirstOffset returns the lowest offset of a valid range.
func getFirstOffset(allowed auth.ReadRange) protocol.Offset {
	_, broadcastStart, _ := protocol.ParseBroadcastID(allowed.Broadcast) // It is 0 without a broadcast.
	return max(allowed.StartOffset, broadcastStart)
}

// limitCursor makes cursor, which has not been read, end with allowed. It fails if cursor starts outside it.
func (s *Server) limitCursor(ctx context.Context, cursor *logreader.Cursor, stream string, allowed auth.ReadRange) (err error) {
	findEnd := func(ctx context.Context) (protocol.Offset, error) {
		found, err := s.findBroadcast(ctx, stream, allowed.Broadcast)
		return min(cmp.Or(found.End, read.NoEnd), cmp.Or(allowed.EndOffset, read.NoEnd)), err
	}
	end := cmp.Or(allowed.EndOffset, read.NoEnd)
	if allowed.Broadcast != "" {
		if end, err = findEnd(ctx); err != nil {
			return err
		}
		cursor.LimitBroadcast(findEnd)
	}
	if first := getFirstOffset(allowed); cursor.GetOffset() < first || cursor.GetOffset() > end {
		allowed.StartOffset = first
		return allowed.NewForbiddenError()
	}
	cursor.LimitOffset(end)
	return nil
}
