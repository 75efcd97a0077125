package livefirst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The delay is raised for 1 s, as by jitter or the slow start of a new connection, at each phase of the probe.
func TestProbeOutlastsATransientQueue(t *testing.T) {
	const oldRoundTrip, roundTrip, interval = 50 * time.Millisecond, 600 * time.Millisecond, 40 * time.Millisecond
	for _, queueDelay := range []time.Duration{30 * time.Millisecond, 700 * time.Millisecond} {
		for queueStart := baseDelayTimeout - time.Second; queueStart < baseDelayTimeout+time.Second; queueStart += interval {
			w := window{roundTrip: oldRoundTrip}
			for sentAt := time.Duration(0); sentAt < baseDelayTimeout+3*time.Second; sentAt += interval {
				receivedAt := sentAt + roundTrip
				if sentAt >= queueStart && sentAt < queueStart+time.Second {
					receivedAt += queueDelay
				}
				w.recordDelay(receivedAt, sentAt)
			}
			require.InDelta(t, roundTrip, w.getBaseDelay(), float64(2*baseDelayTolerance), "queueDelay=%v, queueStart=%v", queueDelay, queueStart)
		}
	}
}
