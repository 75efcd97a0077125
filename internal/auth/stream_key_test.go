package auth

import (
	"context"
	"maps"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func getErrorCode(_ Claims, err error) protocol.Code { return protocol.GetCode(err) }

func issueCompactToken(t testing.TB, keyring *Keyring, lifetime time.Duration) string {
	token, err := keyring.IssueCompactToken("news", time.Now().Add(lifetime))
	require.NoError(t, err)
	return token
}

func TestShortCredentialsOnlyPublishTheirStream(t *testing.T) {
	keyring := NewKeyring(GenerateKeys())
	for credential, expectedLength := range map[string]int{
		keyring.SignStreamKey("news", 127): 27, keyring.SignStreamKey("news", 1<<42-1): 34, keyring.SignStreamKey("news", math.MaxUint64): 39, issueCompactToken(t, keyring, time.Hour): 71,
	} {
		require.Len(t, credential, expectedLength)
		require.Empty(t, getErrorCode(keyring.AuthorizePublisher(credential, "news")))
		require.NotEmpty(t, getErrorCode(keyring.AuthorizePublisher(credential, "news2")))
		require.Equal(t, protocol.CodeInvalidToken, getErrorCode(NewKeyring(GenerateKeys()).AuthorizePublisher(credential, "news")))
		for _, action := range []Action{ActionRead, ActionKeys, ActionAdmin} {
			require.Equal(t, protocol.CodeForbidden, getErrorCode(keyring.Authorize(credential, "news", action)))
		}
		for index := range credential {
			altered := []byte(credential)
			altered[index] ^= 1
			require.Equal(t, protocol.CodeInvalidToken, getErrorCode(keyring.AuthorizePublisher(string(altered), "news")))
			require.Equal(t, protocol.CodeInvalidToken, getErrorCode(keyring.AuthorizePublisher(credential[:index], "news")))
		}
	}
	require.Equal(t, protocol.CodeForbidden, getErrorCode(keyring.Authorize(keyring.SignStreamKey("news", 1), "news", ActionPublish)), "Authorize checks no generation")
}

func TestCompactTokenExpiresAndCanBeRevoked(t *testing.T) {
	keyring := NewKeyring(GenerateKeys())
	require.Equal(t, protocol.CodeTokenExpired, getErrorCode(keyring.VerifyToken(issueCompactToken(t, keyring, -time.Second))))
	token := issueCompactToken(t, keyring, time.Hour)
	claims, err := keyring.ParseToken(token)
	require.NoError(t, err)
	keyring.SetRevocations("page", Revocations{claims.ID: claims.ExpiresAt.Unix()})
	require.Equal(t, protocol.CodeTokenRevoked, getErrorCode(keyring.VerifyToken(token)))
	require.Empty(t, getErrorCode(keyring.VerifyToken(issueCompactToken(t, keyring, time.Hour))))
}

func TestStreamKeyIsValidUntilItsSigningKeyIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := GenerateKeys()
		keyring, oldKeyID := NewKeyring(keys), keys.Active
		streamKey, token := keyring.SignStreamKey("news", 3), issueToken(t, keyring, "news", ActionPublish)
		keys.Secrets = maps.Clone(keys.Secrets)
		require.Error(t, keys.RetireKey(oldKeyID))
		require.NoError(t, keys.ActivateKey(keys.AddKey()))
		require.NoError(t, keys.RetireKey(oldKeyID))
		require.NoError(t, keys.Validate())
		keyring.SetKeys(keys)
		require.Equal(t, protocol.CodeInvalidToken, getErrorCode(keyring.AuthorizePublisher(token, "news")))

		claims, err := keyring.AuthorizePublisher(streamKey, "news")
		require.NoError(t, err)
		require.EqualValues(t, 3, claims.KeyGeneration)
		ctx, release := keyring.BindContext(t.Context(), claims)
		defer release()
		time.Sleep(50 * 365 * 24 * time.Hour)
		require.NoError(t, ctx.Err())

		require.NoError(t, keys.RemoveKey(oldKeyID))
		keyring.SetKeys(keys)
		require.Equal(t, protocol.CodeInvalidToken, protocol.GetCode(context.Cause(ctx)))
		require.Equal(t, protocol.CodeInvalidToken, getErrorCode(keyring.AuthorizePublisher(streamKey, "news")))
	})
}

func signJWT(t *testing.T, keyID, secret string, action Action, notBefore, expiry time.Duration) string {
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{
		"jti": "1", "nbf": time.Now().Add(notBefore).Unix(), "exp": time.Now().Add(expiry).Unix(), "streams": []string{AllStreams}, "actions": []Action{action},
	})
	token.Header["kid"] = keyID
	encoded, err := token.SignedString([]byte(secret))
	require.NoError(t, err)
	return encoded
}

func TestBackendKeySignsNoAdminTokenOrValue(t *testing.T) {
	keys := GenerateKeys()
	keyID := keys.AddBackendKey()
	keyring, secret := NewKeyring(keys), keys.BackendSecrets[keyID]
	require.NoError(t, keys.Validate())
	require.Error(t, keys.ActivateKey(keyID))
	require.Error(t, keys.RetireKey(keyID))
	for action, expected := range map[Action]protocol.Code{ActionPublish: "", ActionRead: "", ActionKeys: "", ActionAdmin: protocol.CodeInvalidToken} {
		require.Equal(t, expected, getErrorCode(keyring.Authorize(signJWT(t, keyID, secret, action, 0, time.Hour), "news", action)))
	}
	backend := NewKeyring(Keys{Active: keyID, Secrets: keys.BackendSecrets})
	require.False(t, keyring.VerifyValue("purpose", nil, backend.SignValue("purpose", nil)))
	require.Equal(t, protocol.CodeInvalidToken, getErrorCode(keyring.AuthorizePublisher(backend.SignStreamKey("news", 1), "news")))
	keys.Secrets["copy"] = secret
	require.ErrorContains(t, keys.Validate(), "has the secret of a backend key")
}

func TestOnlyNotBeforeAllowsClockSkew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := GenerateKeys()
		verifyTimes := func(notBefore, expiry time.Duration) protocol.Code {
			return getErrorCode(NewKeyring(keys).VerifyToken(signJWT(t, keys.Active, keys.Secrets[keys.Active], ActionRead, notBefore, expiry)))
		}
		require.Empty(t, verifyTimes(time.Minute, time.Hour))
		require.Equal(t, protocol.CodeInvalidToken, verifyTimes(time.Minute+time.Second, time.Hour))
		require.Equal(t, protocol.CodeTokenExpired, verifyTimes(-time.Hour, -time.Second))
	})
}

func FuzzAuthorizePublisher(f *testing.F) {
	issuer, verifier := NewKeyring(GenerateKeys()), NewKeyring(GenerateKeys())
	f.Add(issuer.SignStreamKey("news", 300))
	f.Add(issueCompactToken(f, issuer, time.Hour))
	f.Fuzz(func(t *testing.T, credential string) {
		require.Equal(t, protocol.CodeInvalidToken, getErrorCode(verifier.AuthorizePublisher(credential, "news")))
	})
}
