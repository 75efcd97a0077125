package auth

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestStaleRevocationsEndTokensButNoStreamKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring := NewKeyring(Keys{Active: "a", Secrets: map[string]string{"a": "secret"}})
		bindClaims := func(keyGeneration uint64) context.Context {
			ctx, release := keyring.BindContext(t.Context(), Claims{KeyID: "a", KeyGeneration: keyGeneration, ExpiresAt: time.Now().Add(time.Hour)})
			t.Cleanup(release)
			return ctx
		}
		token, streamKey := bindClaims(0), bindClaims(1)
		keyring.SetFreshnessTimeout(time.Second)
		require.NoError(t, keyring.CheckFreshness())
		time.Sleep(2 * time.Second)
		require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(keyring.CheckFreshness()))
		require.NoError(t, token.Err())

		keyring.SetStale(true)
		require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(context.Cause(token)))
		require.Error(t, bindClaims(0).Err())
		require.NoError(t, streamKey.Err())
	})
}
