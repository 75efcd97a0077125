package auth

import (
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestRevocationReachesDescendantsAndNoAncestor(t *testing.T) {
	keyring := NewKeyring(GenerateKeys())
	tokens := []string{issueToken(t, keyring, AllStreams, ActionAdmin)}
	claims, err := keyring.ParseToken(tokens[0])
	require.NoError(t, err)
	ids, expiresAt := []string{claims.ID}, claims.ExpiresAt
	for range maxParentCount {
		var token string
		token, claims, err = keyring.DeriveReadToken(claims, "news", ReadRange{}, expiresAt.Add(time.Hour))
		require.NoError(t, err)
		require.Equal(t, expiresAt, claims.ExpiresAt)
		tokens, ids = append(tokens, token), append(ids, claims.ID)
	}
	_, _, err = keyring.DeriveReadToken(claims, "news", ReadRange{}, expiresAt)
	require.ErrorContains(t, err, "derived 4 times")

	for revokedIndex, id := range ids {
		keyring.SetRevocations("page", Revocations{id: expiresAt.Unix()})
		for index, token := range tokens {
			_, err := keyring.Authorize(token, "news", ActionRead)
			require.Equal(t, index >= revokedIndex, protocol.GetCode(err) == protocol.CodeTokenRevoked, "index=%d, revoked_index=%d: %v", index, revokedIndex, err)
		}
	}
}

func TestIntersectNeverWidensARange(t *testing.T) {
	for _, test := range []struct{ allowed, requested, expected ReadRange }{
		{ReadRange{}, ReadRange{"news~0", 1, 2}, ReadRange{"news~0", 1, 2}},
		{ReadRange{"news~0", 10, 20}, ReadRange{}, ReadRange{"news~0", 10, 20}},
		{ReadRange{"", 10, 20}, ReadRange{"", 5, 15}, ReadRange{"", 10, 15}},
		{ReadRange{"", 10, 0}, ReadRange{"", 15, 30}, ReadRange{"", 15, 30}},
		{ReadRange{"", 10, 20}, ReadRange{"", 20, 0}, ReadRange{}},
		{ReadRange{"", 10, 20}, ReadRange{"", 0, 10}, ReadRange{}},
		{ReadRange{Broadcast: "news~0"}, ReadRange{Broadcast: "news~9"}, ReadRange{}},
	} {
		common, err := test.allowed.Intersect(test.requested)
		require.Equal(t, test.expected, common, "%+v", test)
		require.Equal(t, test.expected == ReadRange{}, protocol.GetCode(err) == protocol.CodeForbidden, "%+v", test)
	}
}

func TestBackendTokenWithARangeMustBeUnambiguous(t *testing.T) {
	keys := GenerateKeys()
	for _, test := range []struct {
		stream, action string
		limit          map[string]any
		expected       protocol.Code
	}{
		{"news", "read_range", map[string]any{"broadcast": "news~0"}, ""},
		{"news", "read", map[string]any{"broadcast": "news~0"}, protocol.CodeInvalidToken},
		{"news", "read_range", map[string]any{"misspelled": 1}, protocol.CodeInvalidToken},
		{"news", "read_range", map[string]any{"start_offset": 1, "end": 2}, protocol.CodeInvalidToken},
		{"news", "read_range", map[string]any{"broadcast": "sports~0"}, protocol.CodeInvalidToken},
		{"news", "read_range", map[string]any{"start_offset": 2, "end_offset": 2}, protocol.CodeInvalidToken},
		{"news", "read_range", map[string]any{"start_offset": 2, "end_offset": 0}, protocol.CodeInvalidToken},
		{"new*", "read_range", map[string]any{"end_offset": 2}, protocol.CodeInvalidToken},
	} {
		token := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{
			"jti": "1", "exp": time.Now().Add(time.Hour).Unix(), "streams": []string{test.stream}, "actions": []string{test.action}, "read_range": test.limit,
		})
		token.Header["kid"] = keys.Active
		signed, err := token.SignedString([]byte(keys.Secrets[keys.Active]))
		require.NoError(t, err)
		_, err = NewKeyring(keys).Authorize(signed, "news", ActionReadRange)
		require.Equal(t, test.expected, protocol.GetCode(err), "%+v: %v", test, err)
	}
}

func TestSegmentURLExpiresAndCannotBeExtended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring, expiresAt := NewKeyring(GenerateKeys()), time.Now().Add(time.Hour)
		signPath := func(expiresAt time.Time) url.Values {
			query, err := url.ParseQuery(keyring.SignSegmentPath("news/0-188.ts", expiresAt))
			require.NoError(t, err)
			return query
		}
		expiring, permanent := signPath(expiresAt), signPath(time.Time{})
		verified, err := keyring.VerifySegmentPath("news/0-188.ts", expiring)
		require.NoError(t, err)
		require.Equal(t, expiresAt, verified)
		_, err = keyring.VerifySegmentPath("news/0-376.ts", expiring)
		require.ErrorContains(t, err, "not valid")
		for _, expires := range [][]string{nil, {""}, {"9999999999"}, {"x"}} {
			changed := url.Values{"signature": expiring["signature"]}
			if expires != nil {
				changed["expires"] = expires
			}
			_, err = keyring.VerifySegmentPath("news/0-188.ts", changed)
			require.ErrorContains(t, err, "not valid", "expires=%q", expires)
		}

		time.Sleep(time.Hour)
		_, err = keyring.VerifySegmentPath("news/0-188.ts", expiring)
		require.ErrorContains(t, err, "expired")
		_, err = keyring.VerifySegmentPath("news/0-188.ts", permanent)
		require.NoError(t, err)
	})
}
