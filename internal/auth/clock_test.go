package auth

import (
	"context"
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

func TestTokenThatMayHaveExpiredIsRefused(t *testing.T) {
	keyring := NewKeyring(GenerateKeys())
	keyring.SetClockUncertainty(30 * time.Minute)
	for validity, expected := range map[time.Duration]protocol.Code{20 * time.Minute: protocol.CodeNoQuorum, time.Hour: ""} {
		token, err := keyring.IssueToken([]string{"news"}, []Action{ActionRead}, time.Now().Add(validity))
		require.NoError(t, err)
		_, err = keyring.VerifyToken(token)
		require.Equal(t, expected, protocol.GetCode(err))
	}
}
