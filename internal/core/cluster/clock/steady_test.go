package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSteadyClockFollowsAForwardStepOnlyAfterItsProbation(t *testing.T) {
	const step = 1000 * time.Hour
	for stepAt := time.Hour; stepAt < 3*stepProbation; stepAt += 5 * time.Hour {
		var steady steadyClock
		for now := time.Duration(0); now < stepAt+3*stepProbation; now += time.Hour {
			trueTime := time.Unix(1e9, 0).Add(now)
			switch {
			case now < stepAt:
				require.Equal(t, trueTime, steady.addReading(trueTime, now))
			case now < stepAt+stepProbation:
				require.Equal(t, trueTime, steady.addReading(trueTime.Add(step), now))
			default:
				actual := steady.addReading(trueTime.Add(step), now)
				require.True(t, now < stepAt+2*stepProbation || actual.Equal(trueTime.Add(step)), "step_at=%v, now=%v", stepAt, now)
			}
		}
	}
}
