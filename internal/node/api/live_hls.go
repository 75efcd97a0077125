package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/llhls"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

const (
	// A live playlist lists the shared URL of a part, since a redirect would add a round trip to each. That URL expires
	// minPartValidity after the end of its period. The first period starts partPeriodLead before the segment's time.
	partRenewalInterval, minPartValidity, partPeriodLead = 10 * time.Second, 8 * time.Second, time.Second
	// In release 4, a URL expires release4URLValidity after the start of the hour of its segment.
	release4URLValidity = 2 * time.Hour
)

var errPartTimeout = protocol.Errorf(protocol.CodeUnavailable, "the stream did not reach the file before its URL expired: load the playlist again")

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
	ctx, release := s.Keyring.BindContext(budget.WithTenant(r.Context(), claims.GetRootID()), claims)
	defer release()
	playlist, err := s.LiveHLS.GetPlaylist(ctx, stream, position)
	err = cmp.Or(context.Cause(ctx), err)
	if err != nil {
		return err
	}
	now := s.Keyring.GetTime().Truncate(time.Second)
	sign := s.newLiveSigner(stream, claims.KeyID, now, playlist.IsEnded())
	if !s.hasMinRelease5() {
		sign = s.newRelease4LiveSigner(stream, claims.KeyID, now)
	}
	text, viewerQuery := playlist.GetText(claims.KeyID, now, sign), s.Keyring.SignViewer(claims, stream)
	// A cached playlist would put a joining viewer behind for good. The URL of a blocking reload names its content.
	cacheControl := "no-cache"
	if position != nil && playlist.HasPosition(*position) {
		cacheControl = playlistCacheControl
	}
	setContentHeaders(w, r, "application/vnd.apple.mpegurl", countViewerBytes(viewerQuery, text), cacheControl)
	writeViewerText(func(data []byte) { _, _ = w.Write(data) }, viewerQuery, text) // A failure closes the connection.
	return nil
}

func (s *Server) newLiveSigner(stream, keyID string, now time.Time, isEnded bool) llhls.Signer {
	return func(file llhls.File, segmentTime time.Time) string {
		path := stream + "/" + file.GetScope()
		switch {
		case file.Kind == llhls.InitFile: // It is never shared, so all segments can list one URL.
			return s.formatViewerQuery(keyID, path, 0)
		case file.Kind == llhls.PartFile && !isEnded: // A player does not reload an ended playlist.
			return s.Keyring.SignSegmentPath(keyID, path, s.Keyring.LimitToFreshness(computePartExpiry(segmentTime, now), now))
		default:
			return s.formatViewerQuery(keyID, path, hls.ComputePhase(segmentTime))
		}
	}
}

// computePartExpiry returns the same time to all viewers who are at the live end, also with a keyframe interval of 8 s.
func computePartExpiry(segmentTime, now time.Time) time.Time {
	start := segmentTime.Truncate(time.Second).Add(-partPeriodLead)
	shift := start.Sub(start.Truncate(partRenewalInterval))
	return now.Add(-shift).Truncate(partRenewalInterval).Add(shift + partRenewalInterval + minPartValidity)
}

// newRelease4LiveSigner lists the shared URLs of release 4, whose nodes accept no viewer URL.
func (s *Server) newRelease4LiveSigner(stream, keyID string, now time.Time) llhls.Signer {
	return func(file llhls.File, segmentTime time.Time) string {
		if now.Sub(segmentTime).Abs() > release4URLValidity/4 {
			segmentTime = now
		}
		return s.Keyring.SignSegmentPath(keyID, stream+"/"+file.GetScope(), segmentTime.Truncate(time.Hour).Add(release4URLValidity))
	}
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
	access, err := s.authorizeMediaFile(r, stream, file.GetScope())
	if err != nil {
		return err
	}
	if access.needsRedirect(r) && file.Kind != llhls.InitFile { // An initialization segment is about as small as a redirect.
		return s.redirectToSharedURL(w, r, access, stream, file.Offset)
	}
	ctx, cancel := context.WithTimeoutCause(r.Context(), access.validity, errPartTimeout)
	defer cancel()
	pieces, err := s.LiveHLS.GetFile(ctx, stream, file)
	if err != nil {
		return err
	}
	var byteCount int
	for _, piece := range pieces {
		byteCount += len(piece)
	}
	defer chargeSlowReply(r, byteCount)()
	setContentHeaders(w, r, "video/mp4", byteCount, access.formatCacheControl(false))
	for _, piece := range pieces {
		_, _ = w.Write(piece) // A failure closes the connection.
	}
	return nil
}
