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
	return claims, activateConnection(r, action, claims.GetRootID())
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

// authorizeAllStreams checks that the request may perform action on every stream. It fails while the revocations may be incomplete.
func (s *Server) authorizeAllStreams(r *http.Request, action auth.Action) error {
	freshnessErr := s.Keyring.CheckFreshness() // It comes first, as in Keyring.Authorize.
	_, err := s.authorizeRequest(r, auth.AllStreams, action)
	return cmp.Or(err, freshnessErr)
}

// authorizeCluster is like authorizeAllStreams, for the requests with which an operator examines a cluster without a quorum.
// While the revocations may be incomplete, it needs the copies of a majority, or else a new token.
func (s *Server) authorizeCluster(r *http.Request, action auth.Action) error {
	return s.authorizeWithoutQuorum(r, action, func(claims auth.Claims, copyErr error) error {
		if copyErr != nil && !s.Keyring.IsNewerThanRevocations(claims) {
			return newTokenAgeError("it has no quorum, and reaches no majority of the nodes")
		}
		return nil
	})
}

// authorizeMembershipChange cannot wait for the revocation list's quorum, which the change may restore.
// While the revocations may be incomplete, it needs both the copies of a majority and a recent token.
func (s *Server) authorizeMembershipChange(r *http.Request) error {
	return s.authorizeWithoutQuorum(r, auth.ActionAdmin, func(claims auth.Claims, copyErr error) error {
		if copyErr == nil && !s.Keyring.IsRecent(claims) {
			return newTokenAgeError("it has no quorum")
		}
		return copyErr
	})
}

// authorizeWithoutQuorum calls checkUnverified if the revocations may be incomplete, once it has added those of the reachable nodes.
func (s *Server) authorizeWithoutQuorum(r *http.Request, action auth.Action, checkUnverified func(claims auth.Claims, copyErr error) error) error {
	freshnessErr := s.Keyring.CheckFreshness()
	_, err := s.authorizeRequest(r, auth.AllStreams, action)
	if err != nil || freshnessErr == nil {
		return err
	}
	_, copyErr := host.Await(r.Context(), s.Loop, func(done func(struct{}, error)) {
		s.Revocations.CollectCopies(s.Engine.Membership.ListVoters(), func(err error) { done(struct{}{}, err) })
	})
	claims, err := s.authorizeRequest(r, auth.AllStreams, action)
	if err != nil {
		return err
	}
	return checkUnverified(claims, copyErr)
}

func newTokenAgeError(cause string) error {
	return protocol.Errorf(protocol.CodeNoQuorum, "the node cannot tell whether the access token is revoked, because %s: issue a new one with 'baton token', and use it within %.0f minutes", cause, auth.MaxRecentTokenAge.Minutes())
}
