package auth

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func issueToken(t testing.TB, keyring *Keyring, pattern string, action Action) string {
	token, err := keyring.IssueToken([]string{pattern}, []Action{action}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	return token
}

func TestTokenScope(t *testing.T) {
	keyring := NewKeyring(GenerateKeys())
	for _, test := range []struct {
		pattern, stream    string
		granted, requested Action
		expected           protocol.Code
	}{
		{"news", "news", ActionRead, ActionRead, ""},
		{"news", "news", ActionRead, ActionPublish, protocol.CodeForbidden},
		{"news", "news", ActionPublish, ActionRead, protocol.CodeForbidden},
		{"news", "news", ActionPublish, ActionAdmin, protocol.CodeForbidden},
		{"news", "news", ActionAdmin, ActionPublish, ""},
		{"news", "news2", ActionAdmin, ActionRead, protocol.CodeForbidden},
		{"news-*", "news-1", ActionRead, ActionRead, ""},
		{"news-*", "news", ActionRead, ActionRead, protocol.CodeForbidden},
		{"news-*", AllStreams, ActionAdmin, ActionRead, protocol.CodeForbidden},
		{AllStreams, AllStreams, ActionRead, ActionRead, ""},
		{AllStreams, "news", ActionRead, ActionRead, ""},
	} {
		_, err := keyring.Authorize(issueToken(t, keyring, test.pattern, test.granted), test.stream, test.requested)
		require.Equal(t, test.expected, protocol.GetCode(err), "%+v", test)
	}
}

func TestIssueTokenRefusesBadScope(t *testing.T) {
	keyring := NewKeyring(GenerateKeys())
	for expected, claims := range map[string]Claims{
		"at least one stream":    {Actions: []Action{ActionRead}},
		`"a*b" does not match`:   {Streams: []string{"a*b"}, Actions: []Action{ActionRead}},
		`unknown action "write"`: {Streams: []string{"a"}, Actions: []Action{"write"}},
		"above the limit":        {Streams: slices.Repeat([]string{"stream"}, 1000), Actions: []Action{ActionRead}},
	} {
		_, err := keyring.IssueToken(claims.Streams, claims.Actions, time.Now())
		require.ErrorContains(t, err, expected)
	}
}

func TestTokensFromAnotherIssuer(t *testing.T) {
	keys := GenerateKeys()
	secret, future := []byte(keys.Secrets[keys.Active]), time.Now().Add(time.Hour).Unix()
	valid := jwt.MapClaims{"jti": "1", "exp": future}
	for name, test := range map[string]struct {
		method   jwt.SigningMethod
		secret   any
		claims   jwt.MapClaims
		expected protocol.Code
	}{
		"valid":              {jwt.SigningMethodHS256, secret, valid, ""},
		"forged":             {jwt.SigningMethodHS256, []byte("other"), valid, protocol.CodeInvalidToken},
		"unsigned":           {jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, valid, protocol.CodeInvalidToken},
		"other algorithm":    {jwt.SigningMethodHS512, secret, valid, protocol.CodeInvalidToken},
		"expired":            {jwt.SigningMethodHS256, secret, jwt.MapClaims{"jti": "1", "exp": 1}, protocol.CodeTokenExpired},
		"forged and expired": {jwt.SigningMethodHS256, []byte("other"), jwt.MapClaims{"jti": "1", "exp": 1}, protocol.CodeInvalidToken},
		"no expiry":          {jwt.SigningMethodHS256, secret, jwt.MapClaims{"jti": "1"}, protocol.CodeInvalidToken},
		"no ID":              {jwt.SigningMethodHS256, secret, jwt.MapClaims{"exp": future}, protocol.CodeInvalidToken},
		"oversized":          {jwt.SigningMethodHS256, secret, jwt.MapClaims{"jti": "1", "exp": future, "sub": strings.Repeat("x", MaxTokenBytes)}, protocol.CodeInvalidToken},
	} {
		token := jwt.NewWithClaims(test.method, test.claims)
		token.Header["kid"] = keys.Active
		encoded, err := token.SignedString(test.secret)
		require.NoError(t, err)
		_, err = NewKeyring(keys).VerifyToken(encoded)
		require.Equal(t, test.expected, protocol.GetCode(err), name)
	}
}

func TestStaleKeyringAllowsOnlyClusterRequests(t *testing.T) {
	keyring := NewKeyring(GenerateKeys())
	keyring.SetStale(true)
	for stream, expected := range map[string]protocol.Code{"news": protocol.CodeNoQuorum, AllStreams: ""} {
		_, err := keyring.Authorize(issueToken(t, keyring, AllStreams, ActionAdmin), stream, ActionRead)
		require.Equal(t, expected, protocol.GetCode(err), stream)
	}
}

func TestKeyRotation(t *testing.T) {
	keys := GenerateKeys()
	oldKeyID, newKeyID := keys.Active, keys.AddKey()
	lagging := NewKeyring(Keys{Active: keys.Active, Secrets: maps.Clone(keys.Secrets)})
	oldToken, oldSignature := issueToken(t, lagging, "news", ActionRead), lagging.SignValue("resume", nil)
	require.ErrorContains(t, keys.RemoveKey(oldKeyID), "is active")
	require.ErrorContains(t, keys.ActivateKey("missing"), `no signing key "missing"`)

	require.NoError(t, keys.ActivateKey(newKeyID))
	rotated := NewKeyring(keys)
	_, oldErr := rotated.VerifyToken(oldToken)
	_, newErr := lagging.VerifyToken(issueToken(t, rotated, "news", ActionRead))
	require.NoError(t, errors.Join(oldErr, newErr))
	require.True(t, rotated.VerifyValue("resume", nil, oldSignature))

	require.NoError(t, keys.RemoveKey(oldKeyID))
	rotated.SetKeys(keys)
	_, err := rotated.VerifyToken(oldToken)
	require.Equal(t, protocol.CodeInvalidToken, protocol.GetCode(err))
	require.False(t, rotated.VerifyValue("resume", nil, oldSignature))
}

func TestSignatureCoversPurposeAndValue(t *testing.T) {
	keyring := NewKeyring(GenerateKeys())
	signature := keyring.SignValue("ab", []byte("c"))
	require.True(t, keyring.VerifyValue("ab", []byte("c"), signature))
	require.False(t, keyring.VerifyValue("a", []byte("bc"), signature))
	require.False(t, keyring.VerifyValue("ab", []byte("d"), signature))
	require.False(t, keyring.VerifyValue("ab", []byte("c"), nil))
}

func TestBoundContextEndsWithItsToken(t *testing.T) {
	for expected, invalidate := range map[protocol.Code]func(*Keyring, Claims){
		protocol.CodeTokenExpired: func(*Keyring, Claims) { time.Sleep(2 * time.Hour) },
		protocol.CodeTokenRevoked: func(k *Keyring, claims Claims) { k.SetRevocations("page", Revocations{claims.ID: 0}) },
		protocol.CodeInvalidToken: func(k *Keyring, _ Claims) { k.SetKeys(GenerateKeys()) },
	} {
		synctest.Test(t, func(t *testing.T) {
			keyring := NewKeyring(GenerateKeys())
			claims, err := keyring.VerifyToken(issueToken(t, keyring, "news", ActionRead))
			require.NoError(t, err)
			earlier, releaseEarlier := keyring.BindContext(t.Context(), claims)
			keyring.SetRevocations("page", Revocations{"another token": 0})
			require.NoError(t, earlier.Err())

			invalidate(keyring, claims)
			later, releaseLater := keyring.BindContext(t.Context(), claims)
			require.Equal(t, expected, protocol.GetCode(context.Cause(earlier)))
			require.Equal(t, expected, protocol.GetCode(context.Cause(later)))
			releaseEarlier()
			releaseLater()
			require.Empty(t, keyring.bindings)
		})
	}
}

func TestPeerHandshakeRequiresMutualTrust(t *testing.T) {
	first, firstErr := GenerateAuthority()
	second, secondErr := GenerateAuthority()
	require.NoError(t, errors.Join(firstErr, secondErr))
	newConfig := func(issuer KeyPair, trusted ...[]byte) *tls.Config {
		pair, err := IssueCertificate(issuer, "ams/1", nil)
		require.NoError(t, err)
		credentials, err := ParsePeerCredentials(slices.Concat(trusted...), pair)
		require.NoError(t, err)
		return NewPeerTLSConfig(func() *PeerCredentials { return credentials })
	}
	member := newConfig(first, first.Certificate)
	foreign := newConfig(second, first.Certificate, second.Certificate)
	require.NoError(t, runHandshake(t, member, member))
	require.NoError(t, runHandshake(t, foreign, newConfig(first, first.Certificate, second.Certificate)))
	require.ErrorContains(t, runHandshake(t, foreign, member), "unknown authority")
	require.ErrorContains(t, runHandshake(t, member, foreign), "unknown authority")
	require.ErrorContains(t, runHandshake(t, &tls.Config{InsecureSkipVerify: true}, member), "provide a certificate")
}

func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	serverResult := make(chan error)
	go func() { serverResult <- tls.Server(accepted, serverConfig).Handshake() }()
	return errors.Join(tls.Client(dialed, clientConfig).Handshake(), <-serverResult)
}

func FuzzVerifyToken(f *testing.F) {
	keyring := NewKeyring(GenerateKeys())
	issued := issueToken(f, keyring, "news", ActionRead)
	f.Add(issued)
	f.Add(issued[:len(issued)-1])
	f.Fuzz(func(t *testing.T, token string) {
		// Base64 decoding ignores line breaks.
		_, err := keyring.VerifyToken(token)
		if strings.Join(strings.Fields(token), "") != issued {
			require.Equal(t, protocol.CodeInvalidToken, protocol.GetCode(err))
		}
	})
}
