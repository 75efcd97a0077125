package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/serverkit/budget"
)

func TestHandshakeWaitsForItsCPUShare(t *testing.T) {
	t.Parallel()
	dialer, acceptor := newPair(t)
	acceptor.handshakes = budget.New("peer handshakes", 1)
	dialer.handshakes = acceptor.handshakes // A side that held its slot while it waits would deadlock.
	release, err := acceptor.handshakes.AcquireSlot(t.Context())
	require.NoError(t, err)
	startWithOneDialer(dialer, acceptor)
	time.Sleep(observationPeriod)
	require.Empty(t, dialer.connects)
	release()
	exchangeOnEveryLane(dialer, acceptor)
}
