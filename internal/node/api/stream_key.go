package api

import (
	"cmp"
	"fmt"
	"math"
	"net/http"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

func (s *Server) handleIssueKey(w http.ResponseWriter, r *http.Request) {
	stream, _, err := s.authorizeStream(r, auth.ActionKeys)
	if err != nil {
		writeError(w, err)
		return
	}
	generation, err := host.Await(r.Context(), s.Loop, func(done func(uint64, error)) { s.Engine.Ingest.IssueKey(stream, done) })
	writeResult(w, s.newStreamKey(stream, generation), err)
}

// getRequestGeneration returns the generation that r revokes. Without one, a delayed copy of r could revoke a later key.
func (s *Server) getRequestGeneration(r *http.Request, stream string) (uint64, error) {
	if r.URL.Query().Has("generation") {
		return parseIntegerParameter(r, "generation", 0, 1, math.MaxInt64)
	}
	generation, err := host.Await(r.Context(), s.Loop, func(done func(uint64, error)) { s.Engine.Lease.ReadKeyGeneration(stream, done) })
	current := fmt.Sprintf("the key of stream %q now has generation=%d", stream, generation)
	if generation == 0 {
		current = fmt.Sprintf("stream %q has no key", stream)
	}
	return 0, cmp.Or(err, protocol.Errorf(protocol.CodeBadRequest, "parameter generation is required, so that a delayed request cannot revoke a later key: %s", current))
}

func (s *Server) handleResetKey(w http.ResponseWriter, r *http.Request) {
	stream, _, err := s.authorizeStream(r, auth.ActionKeys)
	if err != nil {
		writeError(w, err)
		return
	}
	revoked, err := s.getRequestGeneration(r, stream)
	if err != nil {
		writeError(w, err)
		return
	}
	generation, err := host.Await(r.Context(), s.Loop, func(done func(uint64, error)) { s.Engine.Ingest.ResetKey(stream, revoked, done) })
	if err == nil {
		s.Logger.Info("stream key reset", "stream", stream, "generation", generation, "client_address", r.RemoteAddr)
	}
	writeResult(w, s.newStreamKey(stream, generation), err)
}

func (s *Server) newStreamKey(stream string, generation uint64) protocol.StreamKey {
	return protocol.StreamKey{Stream: stream, Key: s.Keyring.SignStreamKey(stream, generation), Generation: generation}
}

// authorizePublisher is like authorizeStream for auth.ActionPublish, but also accepts a stream key.
func (s *Server) authorizePublisher(r *http.Request) (stream string, claims auth.Claims, err error) {
	stream, err = parseStreamName(r)
	if err != nil {
		return "", claims, err
	}
	claims, err = s.Keyring.AuthorizePublisher(getToken(r), stream)
	if err != nil {
		return stream, claims, err
	}
	return stream, claims, s.Publisher.ActivateConnection(getConnection(r), stream)
}
