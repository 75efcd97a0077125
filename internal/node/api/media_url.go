package api

import (
	"bytes"
	"fmt"
	"net/http"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/protocol"
)

const (
	// viewerMarker stands for the query of Keyring.SignViewer in the text that all viewers share. No playlist has that byte.
	viewerMarker = "\x00"
	// viewerTextStepBytes bounds the copy of a playlist that a stalled viewer holds.
	viewerTextStepBytes = 16 << 10

	// maxSegmentAge limits how long a CDN serves the segments of a deleted stream.
	maxSegmentAge            = 24 * time.Hour
	maxProvisionalSegmentAge = 30 * time.Second
)

// hasMinRelease5 reports whether every node accepts viewer URLs and the derived tokens of release 5.
func (s *Server) hasMinRelease5() bool {
	if !s.isRelease5Reached.Load() {
		s.Loop.Run(func() { s.isRelease5Reached.Store(s.Engine.Env.HasMinRelease(topology.Release5)) })
	}
	return s.isRelease5Reached.Load()
}

// formatViewerQuery returns the query of a viewer URL, with viewerMarker. It is the same in every reload.
func (s *Server) formatViewerQuery(keyID, path string, phase hls.Phase) string {
	return viewerMarker + "&" + s.Keyring.SignListing(keyID, path, int(phase))
}

// countViewerBytes returns the number of bytes that writeViewerText writes.
func countViewerBytes(viewerQuery string, parts ...[]byte) (byteCount int) {
	for _, part := range parts {
		byteCount += len(part) + bytes.Count(part, []byte(viewerMarker))*(len(viewerQuery)-len(viewerMarker))
	}
	return byteCount
}

// writeViewerText writes parts with viewerQuery in place of each viewerMarker.
func writeViewerText(write func([]byte), viewerQuery string, parts ...[]byte) {
	buffer := make([]byte, 0, min(countViewerBytes(viewerQuery, parts...), 2*viewerTextStepBytes))
	for _, remaining := range parts {
		for len(remaining) > 0 {
			text, after, found := bytes.Cut(remaining, []byte(viewerMarker))
			buffer, remaining = append(buffer, text...), after
			if found {
				buffer = append(buffer, viewerQuery...)
			}
			if len(buffer) >= viewerTextStepBytes {
				write(buffer)
				buffer = buffer[:0]
			}
		}
	}
	write(buffer)
}

// mediaAccess is the authorization of one request for a media file.
type mediaAccess struct {
	// validity is the time from authorizedAt until the shared URL expires.
	validity     time.Duration
	authorizedAt time.Time
	// sharedQuery is that of the shared URL, or empty if the request has it.
	sharedQuery string
}

// authorizeMediaFile checks a viewer URL or a shared URL. Their signatures cover scope as well as the
// stream, so a URL gives access to no other segment.
func (s *Server) authorizeMediaFile(r *http.Request, stream, scope string) (mediaAccess, error) {
	now, query, path := s.Keyring.GetTime(), r.URL.Query(), stream+"/"+scope
	access := mediaAccess{authorizedAt: time.Now()}
	if !query.Has(auth.ViewerParameter) {
		expiresAt, err := s.Keyring.VerifySegmentPath(path, query, now)
		if err != nil {
			return access, err
		}
		access.validity = expiresAt.Sub(now)
		return access, activateFileConnection(r, stream)
	}
	keyID, err := s.Keyring.VerifyViewer(stream, query, now)
	if err != nil {
		return access, err
	}
	phase, err := s.Keyring.VerifyListing(path, query)
	if err != nil {
		return access, err
	}
	expiresAt := hls.Phase(phase).ComputeExpiry(now)
	access.validity, access.sharedQuery = expiresAt.Sub(now), s.Keyring.SignSegmentPath(keyID, path, expiresAt)
	return access, activateFileConnection(r, stream)
}

// needsRedirect is false with an Authorization header, because no CDN caches the reply to that.
func (a mediaAccess) needsRedirect(r *http.Request) bool {
	return a.sharedQuery != "" && r.Header.Get("Authorization") == ""
}

// redirectToSharedURL refuses a deleted segment, of which a CDN may still have a copy.
func (s *Server) redirectToSharedURL(w http.ResponseWriter, r *http.Request, access mediaAccess, stream string, start protocol.Offset) error {
	err := s.HLS.CheckRetention(r.Context(), stream, start)
	if err != nil {
		return err
	}
	// The location is relative, as in the playlist, so that it keeps the path prefix of a proxy.
	w.Header().Set("Location", r.PathValue("file")+"?"+access.sharedQuery)
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(http.StatusFound)
	return nil
}

// formatCacheControl keeps a cache from serving a file after its URL has expired, or for a viewer URL.
func (a mediaAccess) formatCacheControl(isProvisional bool) string {
	if a.sharedQuery != "" {
		return "no-store"
	}
	maxAge, suffix := maxSegmentAge, ", immutable"
	if isProvisional {
		maxAge, suffix = maxProvisionalSegmentAge, ""
	}
	return fmt.Sprintf("public, max-age=%d%s", max(min(maxAge, a.validity-time.Since(a.authorizedAt)), 0)/time.Second, suffix)
}
