package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/llhls"
	"github.com/covey-live/baton/protocol"
)

// A URL of live.m3u8 expires liveURLValidity after the start of the hour of its segment.
const liveURLValidity = 2 * time.Hour

// sendLivePlaylist serves live.m3u8.
func (s *Server) sendLivePlaylist(w http.ResponseWriter, r *http.Request) error {
	stream, claims, err := s.authorizeStream(r, auth.ActionRead)
	if err != nil {
		return err
	}
	position, err := parseReloadPosition(r)
	if err != nil {
		return err
	}
	ctx, release := s.Keyring.BindContext(r.Context(), claims)
	defer release()
	playlist, err := s.LiveHLS.GetPlaylist(ctx, stream, position)
	err = cmp.Or(context.Cause(ctx), err)
	if err != nil {
		return err
	}
	getTime := sync.OnceValue(s.Reader.GetTime)
	text := playlist.GetText(claims.KeyID, func(scope string, listedAt time.Time) string {
		now := getTime()
		if listedAt.IsZero() || listedAt.After(now.Add(time.Hour)) || (playlist.IsEnded() && now.Sub(listedAt) > liveURLValidity/4) {
			listedAt = now
		}
		return s.Keyring.SignSegmentPath(claims.KeyID, stream+"/"+scope, listedAt.Truncate(time.Hour).Add(liveURLValidity))
	})
	// A cached playlist would put a joining viewer behind for good. The URL of a blocking reload names its content.
	cacheControl := "no-cache"
	if position != nil && playlist.HasPosition(*position) {
		cacheControl = playlistCacheControl
	}
	setContentHeaders(w, r, "application/vnd.apple.mpegurl", len(text), cacheControl)
	_, _ = w.Write(text) // A failure closes the connection.
	return nil
}

// parseReloadPosition returns nil for a request that does not block.
func parseReloadPosition(r *http.Request) (*llhls.Position, error) {
	query := r.URL.Query()
	if !query.Has("_HLS_msn") && !query.Has("_HLS_part") {
		return nil, nil
	}
	if !query.Has("_HLS_msn") {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "parameter _HLS_part requires _HLS_msn")
	}
	segment, segmentErr := parseIntegerParameter(r, "_HLS_msn", 0, 0, math.MaxInt64)
	part, partErr := parseIntegerParameter(r, "_HLS_part", 0, 0, math.MaxInt64)
	return &llhls.Position{Segment: segment, Part: part, HasPart: query.Has("_HLS_part")}, cmp.Or(segmentErr, partErr)
}

// sendLiveFile serves a file that live.m3u8 lists. The reply has no more than replyTimeout.
func (s *Server) sendLiveFile(w http.ResponseWriter, r *http.Request, file llhls.File) error {
	stream, err := parseStreamName(r)
	if err != nil {
		return err
	}
	expiresAt, err := s.Keyring.VerifySegmentPath(stream+"/"+file.GetScope(), r.URL.Query())
	if err != nil {
		return err
	}
	now, offset := s.Reader.GetTime(), file.Offset
	if file.Kind == llhls.InitFile {
		offset = read.NoEnd
	}
	if !now.Before(expiresAt) {
		err = s.HLS.CheckExpiry(r.Context(), stream, offset, expiresAt)
	}
	err = cmp.Or(err, activateConnection(r, auth.ActionRead))
	if err != nil {
		return err
	}
	pieces, err := s.LiveHLS.GetFile(r.Context(), stream, file)
	if err != nil {
		return err
	}
	var byteCount int
	for _, piece := range pieces {
		byteCount += len(piece)
	}
	defer chargeSlowReply(r, byteCount)()
	setContentHeaders(w, r, "video/mp4", byteCount, formatSegmentCacheControl(now, expiresAt, false))
	for _, piece := range pieces {
		_, _ = w.Write(piece) // A failure closes the connection.
	}
	return nil
}
