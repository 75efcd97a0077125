package uplink

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// The probe has a queue of its own, so it finds room, and overtakes other pieces as after a loss.
func TestKnownIssueFullLinkWithFlowQueuesGetsFewConnections(t *testing.T) {
	const message = "connections that share the rate delay the oldest chunk"
	knownissue.ExpectFailure(t, "K1665", message)
	m := runModel(t, 1, 2e6, 20*second, modelLink{bitsPerSecond: 1.5e6, roundTrip: 80 * ms, queueDelay: 10 * second, hasFlowQueues: true})
	require.LessOrEqual(t, m.peakCount, burstConnections, message)
}
