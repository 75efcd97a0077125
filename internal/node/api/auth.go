package api

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// getToken returns the bearer token of the request, or else its "token" query parameter.
func getToken(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return r.URL.Query().Get(tokenParameter)
}

// authorizeRequest checks the token, and then the connection limit.
func (s *Server) authorizeRequest(r *http.Request, stream string, action auth.Action) (auth.Claims, error) {
	claims, err := s.Keyring.Authorize(getToken(r), stream, action)
	if err != nil {
		return claims, err
	}
	// An administrator's status request must not wait behind viewers. Its read of one stream is a viewer's.
	if stream == auth.AllStreams && claims.Allows(stream, auth.ActionAdmin) {
		action = auth.ActionAdmin
	}
	return claims, activateConnection(r, action)
}

// authorizeStream validates the path value "name", and checks that the request may perform action
// on that stream.
func (s *Server) authorizeStream(r *http.Request, action auth.Action) (stream string, claims auth.Claims, err error) {
	stream, err = parseStreamName(r)
	if err != nil {
		return "", auth.Claims{}, err
	}
	claims, err = s.authorizeRequest(r, stream, action)
	return stream, claims, err
}

// authorizeAnyAction is like authorizeStream, but any action on the stream suffices.
func (s *Server) authorizeAnyAction(r *http.Request) (stream string, err error) {
	for _, action := range []auth.Action{auth.ActionAdmin, auth.ActionKeys, auth.ActionPublish, auth.ActionRead} {
		stream, _, err = s.authorizeStream(r, action)
		if protocol.GetCode(err) != protocol.CodeForbidden {
			break
		}
	}
	return stream, err
}

// authorizeCluster checks that the request may perform action on every stream.
func (s *Server) authorizeCluster(r *http.Request, action auth.Action) error {
	_, err := s.authorizeRequest(r, auth.AllStreams, action)
	return err
}

// authorizeAllStreams is like authorizeCluster, but fails while the revocations may be incomplete.
// Only the requests with which an operator restores a quorum must work then.
func (s *Server) authorizeAllStreams(r *http.Request, action auth.Action) error {
	freshnessErr := s.Keyring.CheckFreshness() // It comes first, as in Keyring.Authorize.
	return cmp.Or(s.authorizeCluster(r, action), freshnessErr)
}

// authorizeMembershipChange cannot wait for the revocation list's quorum, which the change may restore.
// While the revocations may be incomplete, it checks the token against the copies of the other nodes.
func (s *Server) authorizeMembershipChange(r *http.Request) error {
	freshnessErr := s.Keyring.CheckFreshness()
	err := s.authorizeCluster(r, auth.ActionAdmin)
	if err != nil || freshnessErr == nil {
		return err
	}
	_, copyErr := host.Await(r.Context(), s.Loop, func(done func(struct{}, error)) {
		s.Revocations.CollectCopies(s.Engine.Membership.ListVoters(), func(err error) { done(struct{}{}, err) })
	})
	return cmp.Or(s.authorizeCluster(r, auth.ActionAdmin), copyErr)
}
