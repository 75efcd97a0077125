package api

import (
	"net/http"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/auth/revocation"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// maxJSONUnixTime is the end of the year 9999. RFC 3339 has no later time, but a token may.
const maxJSONUnixTime = 253_402_300_799

// Revocation is the body of POST /v1/revocations, with either Token or both ID and ExpiresAt.
// The reply has ID and ExpiresAt.
type Revocation struct {
	Token     string    `json:"token,omitempty"`
	ID        string    `json:"id,omitempty"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

func (s *Server) handleRevocation(w http.ResponseWriter, r *http.Request) {
	token, err := s.parseRevocation(w, r)
	if err == nil {
		_, err = host.Await(r.Context(), s.Loop, func(done func(struct{}, error)) {
			s.Revocations.Revoke(token, func(err error) { done(struct{}{}, err) })
		})
		err = explainChangeError(err)
	}
	if err != nil {
		writeError(w, err)
		return
	}
	s.Logger.Info("token revoked", "token_id", token.ID, "expires_at", token.ExpiresAt, "client_address", r.RemoteAddr)
	writeJSON(w, Revocation{ID: token.ID, ExpiresAt: token.ExpiresAt})
}

func (s *Server) parseRevocation(w http.ResponseWriter, r *http.Request) (revocation.Token, error) {
	err := s.authorizeAllStreams(r, auth.ActionAdmin)
	if err != nil {
		return revocation.Token{}, err
	}
	var body Revocation
	err = decodeBody(w, r, 2*auth.MaxTokenBytes, &body)
	if err != nil {
		return revocation.Token{}, err
	}
	if body.Token != "" {
		claims, err := s.Keyring.ParseUnexpiredToken(body.Token)
		if err != nil {
			return revocation.Token{}, protocol.Errorf(protocol.CodeBadRequest, "the token to revoke is not valid: %v", err)
		}
		expiresAt := time.Unix(min(claims.ExpiresAt.Unix(), maxJSONUnixTime), 0).UTC()
		return revocation.Token{ID: claims.ID, ExpiresAt: expiresAt, KeyID: claims.KeyID}, nil
	}
	if body.ID == "" || len(body.ID) > auth.MaxTokenIDBytes || !body.ExpiresAt.After(s.Keyring.GetTime()) {
		return revocation.Token{}, protocol.Errorf(protocol.CodeBadRequest, "expected a token, or an id of 1 to %d bytes with a future expires_at", auth.MaxTokenIDBytes)
	}
	return revocation.Token{ID: body.ID, ExpiresAt: body.ExpiresAt, KeyID: s.Keyring.GetActiveKeyID()}, nil
}
