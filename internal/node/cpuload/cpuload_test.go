package cpuload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUtilizationIsRelativeToTheAvailableTime(t *testing.T) {
	for name, test := range map[string]struct {
		times                         cpuTimes
		cpuLimit                      int
		expectedHost, expectedProcess float64
	}{
		"quota on an idle host":        {cpuTimes{2, 30, 2}, 2, 1.0 / 16, 1},
		"a third of one shared CPU":    {cpuTimes{0.9, 0.1, 0.3}, 1, 0.9, 0.75},
		"small process on a busy host": {cpuTimes{32, 0, 0.2}, 8, 1, 0.1},
	} {
		next := new(sample).computeNext(test.times, time.Time{}.Add(time.Second), test.cpuLimit)
		require.InDelta(t, test.expectedHost, next.hostUtilization, 1e-9, name)
		require.InDelta(t, test.expectedProcess, next.processUtilization/processGain, 1e-9, name)
	}
}
