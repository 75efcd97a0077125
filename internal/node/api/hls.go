package api

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/protocol"
)

const (
	segmentFileFormat       = "%d-%d.ts"
	segmentSignaturePurpose = "hls-segment"
	// Without "public", a shared cache does not store the reply to an Authorization header.
	playlistCacheControl = "max-age=1"
	// A day limits how long a CDN serves the segments of a deleted stream.
	segmentCacheControl = "public, max-age=86400, immutable"
)

// handleHLS serves GET /v1/streams/{name}/hls/{file}.
func (s *Server) handleHLS(w http.ResponseWriter, r *http.Request) {
	var err error
	switch r.PathValue("file") {
	case "index.m3u8":
		err = s.sendPlaylist(w, r, hls.Live)
	case "replay.m3u8":
		err = s.sendPlaylist(w, r, hls.Replay)
	default:
		err = s.sendMediaSegment(w, r)
	}
	if err != nil {
		writeError(w, err)
	}
}

func (s *Server) sendPlaylist(w http.ResponseWriter, r *http.Request, kind hls.Kind) error {
	stream, _, err := s.authorizeStream(r, auth.ActionRead)
	if err != nil {
		return err
	}
	targetSeconds, err := parseIntegerParameter(r, "target_duration", uint64(hls.DefaultTargetDuration/time.Second), 1, uint64(hls.MaxTargetDuration/time.Second))
	if err != nil {
		return err
	}
	playlist, err := s.HLS.BuildPlaylist(r.Context(), stream, kind)
	if err != nil {
		return err
	}
	text := playlist.Encode(time.Duration(targetSeconds)*time.Second, func(segment hls.Segment) string {
		file := fmt.Sprintf(segmentFileFormat, segment.Start, segment.End)
		signature := s.Keyring.SignValue(segmentSignaturePurpose, getSignedPath(stream, file))
		return file + "?signature=" + base64.RawURLEncoding.EncodeToString(signature)
	})
	setContentHeaders(w.Header(), "application/vnd.apple.mpegurl", len(text), playlistCacheControl)
	sendStreamingBody(w, r, func(body *bodyWriter) error {
		body.write(text)
		return body.err
	})
	return nil
}

func (s *Server) sendMediaSegment(w http.ResponseWriter, r *http.Request) error {
	stream := r.PathValue("name")
	start, end, err := s.authorizeMediaSegment(r, stream)
	if err != nil {
		return err
	}
	tables, err := s.HLS.FindMissingTables(r.Context(), stream, start, end)
	if err != nil {
		return err
	}
	cursor := s.Reader.OpenRange(stream, start, end)
	defer cursor.Close()
	setContentHeaders(w.Header(), "video/mp2t", len(tables)+int(end-start), segmentCacheControl)
	sendStreamingBody(w, r, func(body *bodyWriter) error {
		body.write(tables)
		return sendPayloads(r.Context(), body, cursor)
	})
	return nil
}

// authorizeMediaSegment checks that a playlist listed the requested URL. The signature covers the
// offsets as well as the stream, so a leaked URL gives access to no other segment.
func (s *Server) authorizeMediaSegment(r *http.Request, stream string) (start, end protocol.Offset, err error) {
	if err := protocol.ValidateStreamName(stream); err != nil {
		return 0, 0, err
	}
	file := r.PathValue("file")
	if _, err := fmt.Sscanf(file, segmentFileFormat, &start, &end); err != nil {
		return 0, 0, protocol.Errorf(protocol.CodeNotFound, "file %.80q is not index.m3u8, replay.m3u8 or a media segment", file)
	}
	signature, err := base64.RawURLEncoding.DecodeString(r.URL.Query().Get("signature"))
	if err != nil || !s.Keyring.VerifyValue(segmentSignaturePurpose, getSignedPath(stream, file), signature) {
		return 0, 0, protocol.Errorf(protocol.CodeForbidden, "parameter signature is missing or not valid for file %.80q of stream %q", file, stream)
	}
	return start, end, nil
}

func getSignedPath(stream, file string) []byte { return []byte(stream + "/" + file) }

func setContentHeaders(header http.Header, contentType string, length int, cacheControl string) {
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(length))
	header.Set("Cache-Control", cacheControl)
}
