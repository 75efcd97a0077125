package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"strconv"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/node/logreader"
	"github.com/covey-live/baton/protocol"
)

// liveRange holds the parts of a read that concern live logs.
type liveRange struct {
	// usesLiveLog is set by live=true and by protocol.LiveEpochHeader, whose value is lastEpoch. Only the former sets skipsWhenLate.
	usesLiveLog, skipsWhenLate bool
	lastEpoch                  protocol.Epoch
	// logEpoch is the parameter live_log, or 0.
	logEpoch  protocol.Epoch
	hasOffset bool
	// joinDeadline is joinDeadlineParameter, or 0.
	joinDeadline int64
}

// parseLiveRange takes the rest of the request as parsed.
func parseLiveRange(r *http.Request, parsed dataRange) (live liveRange, err error) {
	query, header := r.URL.Query(), r.Header.Get(protocol.LiveEpochHeader)
	isLive, liveError := parseBooleanParameter(r, "live")
	logEpoch, logError := parseIntegerParameter(r, "live_log", 0, 1, math.MaxInt64)
	lastEpoch, headerError := strconv.ParseUint(cmp.Or(header, "0"), 10, 63)
	joinDeadline, deadlineError := parseIntegerParameter(r, joinDeadlineParameter, 0, 1, math.MaxInt64)
	live = liveRange{isLive || header != "", isLive, protocol.Epoch(lastEpoch), protocol.Epoch(logEpoch), query.Has("offset"), int64(joinDeadline)}
	switch {
	case liveError != nil || logError != nil || deadlineError != nil:
		err = cmp.Or(liveError, logError, deadlineError)
	case headerError != nil:
		err = protocol.Errorf(protocol.CodeBadRequest, "header %s=%.40q is not an epoch", protocol.LiveEpochHeader, header)
	case !live.usesLiveLog && live.logEpoch == 0:
	case live.usesLiveLog != parsed.follow || live.logEpoch != 0 && (parsed.follow || parsed.startsAtKeyframe):
		err = protocol.Errorf(protocol.CodeBadRequest, "live=true needs follow=true, and live_log excludes both and start")
	case isMP4Request(r):
		err = protocol.Errorf(protocol.CodeBadRequest, "live and live_log need format=raw or format=chunks")
	case parsed.timeRange != timeRange{} || parsed.endOffset != read.NoEnd || !parsed.bytes.selectsAll() || live.hasOffset && !parsed.hasFrames:
		err = protocol.Errorf(protocol.CodeBadRequest, "a read with live or live_log may skip, so it takes no time, end_offset or Range header, and an offset only with format=chunks")
	}
	return live, err
}

func (r liveRange) isRequested() bool { return r.usesLiveLog || r.logEpoch != 0 }

func (s *Server) openLiveCursor(ctx context.Context, stream string, requested dataRange) (*logreader.Cursor, error) {
	live := requested.live
	if live.logEpoch != 0 {
		return s.openLiveLog(ctx, stream, requested)
	}
	from := read.LivePosition{Offset: requested.offset, Epoch: live.lastEpoch}
	if !live.hasOffset {
		start, err := s.findLiveStart(ctx, stream, requested.broadcastOffset)
		if err != nil {
			return nil, err
		}
		from, requested.broadcastOffset = read.LivePosition{Offset: start.Offset, Epoch: start.LiveEpoch}, min(requested.broadcastOffset, start.BroadcastOffset)
	}
	cursor, err := s.Reader.OpenLiveRead(ctx, stream, from, requested.broadcastOffset)
	if err != nil {
		return nil, err
	}
	if live.skipsWhenLate {
		cursor.SkipWhenLate()
	}
	if live.joinDeadline != 0 && !live.hasOffset && s.Reader.GetTime().UnixMilli() > live.joinDeadline {
		cursor.SkipToNextKeyframe()
	}
	return cursor, nil
}

// findLiveStart returns the end of the broadcast that has broadcastOffset, if another has followed it.
func (s *Server) findLiveStart(ctx context.Context, stream string, broadcastOffset protocol.Offset) (read.Position, error) {
	start, err := s.Reader.FindLiveStart(ctx, stream)
	if err != nil || start.BroadcastOffset <= broadcastOffset {
		return start, err
	}
	snapshot, err := s.Reader.ResolveSnapshot(ctx, stream)
	if err != nil {
		return start, err
	}
	followed, err := s.Reader.FindBroadcast(ctx, snapshot, broadcastOffset)
	if followed.End != 0 {
		start.Offset, start.LiveEpoch = followed.End, 0
	}
	return start, err
}

func (s *Server) openLiveLog(ctx context.Context, stream string, requested dataRange) (*logreader.Cursor, error) {
	snapshot, err := s.Reader.ResolveSnapshot(ctx, stream)
	if err != nil {
		return nil, err
	}
	from := read.NoEnd
	if requested.live.hasOffset {
		from = requested.offset
	}
	return s.Reader.OpenLiveLog(ctx, snapshot, requested.live.logEpoch, from)
}
