package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTokenIsRecentFor15MinutesAndNewUntilAVerification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring := NewKeyring(GenerateKeys())
		claims, err := keyring.ParseToken(issueToken(t, keyring, AllStreams, ActionAdmin))
		require.NoError(t, err)
		time.Sleep(MaxRecentTokenAge)
		require.True(t, keyring.IsRecent(claims))
		require.True(t, keyring.IsNewerThanRevocations(claims))
		require.False(t, NewKeyring(GenerateKeys()).IsNewerThanRevocations(claims), "the node has started since")
		keyring.SetFreshnessTimeout(time.Second)
		require.False(t, keyring.IsNewerThanRevocations(claims))
		time.Sleep(time.Second)
		for _, issuedAt := range []time.Time{claims.issuedAt, {}, time.Now().Add(time.Hour)} {
			require.False(t, keyring.IsRecent(Claims{issuedAt: issuedAt}), issuedAt)
		}
	})
}
