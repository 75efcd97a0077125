package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
)

func TestTokenThatIsNotValidYetCanBeRevoked(t *testing.T) {
	keys := auth.GenerateKeys()
	server := &Server{Keyring: auth.NewKeyring(keys)}
	adminToken, err := server.Keyring.IssueToken([]string{auth.AllStreams}, []auth.Action{auth.ActionAdmin}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	unsigned := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{
		"jti": "scheduled", "nbf": time.Now().Add(time.Hour).Unix(), "exp": time.Now().Add(2 * time.Hour).Unix(), "streams": []string{"news"}, "actions": []string{"publish"},
	})
	unsigned.Header["kid"] = keys.Active
	token, err := unsigned.SignedString([]byte(keys.Secrets[keys.Active]))
	require.NoError(t, err)
	_, err = server.Keyring.Authorize(token, "news", auth.ActionPublish)
	require.ErrorContains(t, err, "not valid yet")

	request := httptest.NewRequest(http.MethodPost, "/v1/revocations?token="+adminToken, strings.NewReader(`{"token":"`+token+`"}`))
	revoked, err := server.parseRevocation(httptest.NewRecorder(), request)
	require.NoError(t, err)
	require.Equal(t, "scheduled", revoked.ID)
}

func TestRevocationOfATokenWithAnExpiryInMillisecondsHasAReply(t *testing.T) {
	server := &Server{Keyring: auth.NewKeyring(auth.GenerateKeys())}
	token, err := server.Keyring.IssueToken([]string{auth.AllStreams}, []auth.Action{auth.ActionAdmin}, time.Unix(time.Now().UnixMilli(), 0))
	require.NoError(t, err)
	request := httptest.NewRequest(http.MethodPost, "/v1/revocations?token="+token, strings.NewReader(`{"token":"`+token+`"}`))
	revoked, err := server.parseRevocation(httptest.NewRecorder(), request)
	require.NoError(t, err)
	reply := httptest.NewRecorder()
	writeJSON(reply, Revocation{ID: revoked.ID, ExpiresAt: revoked.ExpiresAt})
	require.Contains(t, reply.Body.String(), "9999-12-31T23:59:59Z")
}
