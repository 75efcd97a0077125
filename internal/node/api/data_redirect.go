package api

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// broadcastOffsetParameter is protocol.BroadcastOffsetHeader for a client that repeats only its URL.
const broadcastOffsetParameter = "broadcast_offset"

// joinDeadlineParameter is a time in Unix milliseconds, joinTimeout after the redirect of a live read. A later request is
// a reconnect, whose client may have a part of the latest GOP, so it starts at the next keyframe.
const joinDeadlineParameter, joinTimeout = "join_deadline", time.Second

// redirectCacheControl makes ffmpeg keep the target for its reconnects: it reads only s-maxage, which 5.1 needs
// first. By the other directives, neither a browser nor a CDN reuses the redirect.
const redirectCacheControl = "s-maxage=86400, private, max-age=0"

// unfixedURLError has the offsets that a later request for the same URL could resolve differently.
type unfixedURLError struct {
	// broadcastOffset is read.LatestBroadcast if the URL needs none.
	offset, broadcastOffset protocol.Offset
	// endOffset is 0 if the URL keeps its end.
	endOffset protocol.Offset
	// joinDeadline replaces offset for a live read.
	joinDeadline time.Time
	// version is empty if the offsets alone name the MP4 file.
	version fileVersion
}

func (e unfixedURLError) Error() string {
	return fmt.Sprintf("the URL now resolves to offset=%d, broadcast_offset=%d and end_offset=%d", e.offset, e.broadcastOffset, e.endOffset)
}

// checkFixedURL returns an unfixedURLError if a client that accepts a redirect could not resume its URL exactly.
func (s *Server) checkFixedURL(source dataSource, requested dataRange) error {
	switch isLive := requested.live.isRequested(); {
	case !requested.acceptsRedirect || source.isStartPending || source.origin > requested.endOffset:
		return nil
	case isLive && requested.follow && requested.live.joinDeadline == 0 && s.hasMinRelease5():
		return unfixedURLError{broadcastOffset: source.GetBroadcastOffset(), joinDeadline: s.Reader.GetTime().Add(joinTimeout)}
	case isLive:
		return nil
	case requested.follow && requested.broadcastOffset == read.LatestBroadcast && s.hasMinRelease5(): // Release 4 refuses the parameter.
		return unfixedURLError{offset: source.origin, broadcastOffset: source.GetBroadcastOffset()}
	case !source.hasFixedStart:
		return unfixedURLError{offset: source.origin, broadcastOffset: read.LatestBroadcast}
	default:
		return nil
	}
}

// writeDataError is writeError, but redirects for an unfixedURLError.
func writeDataError(w http.ResponseWriter, r *http.Request, err error) {
	fixed, found := errors.AsType[unfixedURLError](err)
	if !found {
		writeError(w, err)
		return
	}
	query := r.URL.Query()
	query.Del("start")
	query.Del("start_time")
	if fixed.joinDeadline.IsZero() {
		query.Set("offset", fmt.Sprint(uint64(fixed.offset)))
	} else {
		query.Set(joinDeadlineParameter, fmt.Sprint(fixed.joinDeadline.UnixMilli()))
	}
	if fixed.broadcastOffset != read.LatestBroadcast {
		query.Set(broadcastOffsetParameter, fmt.Sprint(uint64(fixed.broadcastOffset)))
	}
	if fixed.endOffset != 0 {
		query.Del("end_time")
		query.Set("end_offset", fmt.Sprint(uint64(fixed.endOffset)))
	}
	if fixed.version != "" {
		query.Set(fileVersionParameter, string(fixed.version))
	}
	w.Header().Set("Cache-Control", redirectCacheControl)
	w.Header().Set("Location", "data?"+query.Encode()) // It is relative, since a proxy may have removed a prefix of the path.
	w.WriteHeader(http.StatusTemporaryRedirect)
}
