package auth

import (
	"context"
	"errors"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestTokensExpireByTheKeyringsClock(t *testing.T) {
	for _, offset := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			keyring, startTime := NewKeyring(GenerateKeys()), time.Now()
			keyring.GetTime = func() time.Time { return time.Now().Add(offset) }
			token, err := keyring.IssueToken([]string{"news"}, []Action{ActionRead}, startTime.Add(offset+time.Hour))
			require.NoError(t, err)
			claims, err := keyring.VerifyToken(token)
			require.NoError(t, err)

			ctx, release := keyring.BindContext(t.Context(), claims)
			defer release()
			<-ctx.Done()
			require.Equal(t, time.Hour, time.Since(startTime))
			require.Equal(t, protocol.CodeTokenExpired, protocol.GetCode(context.Cause(ctx)))
			_, err = keyring.VerifyToken(token)
			require.Equal(t, protocol.CodeTokenExpired, protocol.GetCode(err))
		})
	}
}

func TestCredentialsAreRefusedWithoutAConfirmedTime(t *testing.T) {
	keyring, clockErr := NewKeyring(GenerateKeys()), protocol.Errorf(protocol.CodeNoQuorum, "no confirmed time")
	expiresAt := time.Now().Add(time.Hour)
	token, err := keyring.IssueToken([]string{AllStreams}, []Action{ActionRead, ActionPublish, ActionAdmin}, expiresAt)
	require.NoError(t, err)
	query, err := url.ParseQuery(keyring.SignSegmentPath(keyring.GetActiveKeyID(), "news/0-1.ts", expiresAt))
	require.NoError(t, err)
	viewerQuery := parseQuery(t, keyring.SignViewer(Claims{ID: "id", ExpiresAt: expiresAt, KeyID: keyring.GetActiveKeyID()}, "news"))
	getError := func(_ any, err error) error { return err }
	checkCredentials := func() map[string]error {
		return map[string]error{
			"readiness":   keyring.CheckFreshness(),
			"listing":     getError(keyring.VerifyToken(token)),
			"read":        getError(keyring.Authorize(token, "news", ActionRead)),
			"membership":  getError(keyring.Authorize(token, AllStreams, ActionAdmin)),
			"status":      getError(keyring.Authorize(token, AllStreams, ActionRead)),
			"publisher":   getError(keyring.AuthorizePublisher(token, "news")),
			"stream key":  getError(keyring.AuthorizePublisher(keyring.SignStreamKey("news", 1), "news")),
			"segment URL": getError(keyring.VerifySegmentPath("news/0-1.ts", query, keyring.GetTime())),
			"viewer URL":  getError(keyring.VerifyViewer("news", viewerQuery, keyring.GetTime())),
		}
	}
	keyring.SetClockStatus(clockErr, false)
	for name, err := range checkCredentials() {
		require.Equal(t, name != "status", errors.Is(err, clockErr), "%s: %v", name, err)
	}
	keyring.SetClockStatus(clockErr, true)
	for _, offset := range []time.Duration{2 * time.Hour, 0} { // A valid token must not be called expired.
		keyring.GetTime = func() time.Time { return time.Now().Add(offset) }
		for name, err := range checkCredentials() {
			require.ErrorIs(t, err, clockErr, name)
		}
	}
	keyring.SetClockStatus(nil, false)
	for name, err := range checkCredentials() {
		require.NoError(t, err, name)
	}
}
