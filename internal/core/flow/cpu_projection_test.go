package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstIsAdmittedUpToTheProjectedUtilization(t *testing.T) {
	var projection cpuProjection
	sessionCount := 600
	for projection.projectUtilization(time.Minute, 0.6, sessionCount) <= targetUtilization && sessionCount < DefaultMaxStreams {
		sessionCount++
	}
	require.InDelta(t, 900, sessionCount, baseSessionCount)
	require.InDelta(t, 0.7, projection.projectUtilization(2*time.Minute, 0.7, sessionCount), 0.001)
}
