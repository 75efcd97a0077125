package ingestserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestKeyMonitorReportsOnlyTheRevocationOfTheCurrentKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor keyMonitor
		var checks []func(error)
		pollKey := func(generation uint64) error {
			return monitor.pollKey(generation, func(done func(error)) { checks = append(checks, done) })
		}
		require.NoError(t, pollKey(0))
		require.Empty(t, checks, "a token needs no check")

		revocation := protocol.Errorf(protocol.CodeTokenRevoked, "the key was reset")
		for index, result := range []error{nil, protocol.Errorf(protocol.CodeNoQuorum, "no acceptor replied"), revocation} {
			time.Sleep(keyCheckInterval)
			require.NoError(t, pollKey(1))
			require.NoError(t, pollKey(1))
			require.Len(t, checks, index+1)
			checks[index](result)
		}
		require.ErrorIs(t, pollKey(1), revocation)

		require.NoError(t, pollKey(2))
		checks[3](revocation)
		require.NoError(t, pollKey(3))
		require.NoError(t, pollKey(3))
		require.Len(t, checks, 5)
	})
}

func TestKeyMonitorRepeatsAFailedCheckEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor keyMonitor
		revocation := protocol.Errorf(protocol.CodeTokenRevoked, "the key was reset")
		require.NoError(t, monitor.pollKey(1, func(done func(error)) { done(protocol.Errorf(protocol.CodeNoQuorum, "no acceptor replied")) }))
		reportRevocation := func(done func(error)) { done(revocation) }
		require.NoError(t, monitor.pollKey(1, reportRevocation))
		time.Sleep(keyRetryInterval)
		require.NoError(t, monitor.pollKey(1, reportRevocation))
		require.ErrorIs(t, monitor.pollKey(1, reportRevocation), revocation)
	})
}
