package budget_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

func TestOneTenantGetsIdleSlotsAndYieldsAFairShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, tasks := budget.NewFairSlots("downloads", 6, time.Second), map[string][]context.Context{}
		// acquireAll takes slots until one is refused.
		acquireAll := func(tenant string) {
			for {
				startTime := time.Now()
				ctx, release, err := slots.AcquireSlot(t.Context(), tenant)
				if err != nil {
					require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
					require.Equal(t, time.Second, time.Since(startTime))
					return
				}
				require.Zero(t, time.Since(startTime))
				context.AfterFunc(ctx, release)
				tasks[tenant] = append(tasks[tenant], ctx)
			}
		}
		acquireAll("site")
		require.Len(t, tasks["site"], 6)
		acquireAll("second")
		require.Len(t, tasks["second"], 3)
		require.NoError(t, tasks["site"][2].Err())
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(context.Cause(tasks["site"][3])))
		acquireAll("third")
		require.Len(t, tasks["third"], 2)
		acquireAll("site")
		require.Len(t, tasks["site"], 6)
	})
}

func TestShortTaskOvertakesLongOnesInAShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share := budget.New("steps", 1)
		runSteps := func(ctx context.Context, stepCount int) error {
			pacer := budget.NewPacer(share)
			defer pacer.Pause()
			for range stepCount {
				err := pacer.WaitForTurn(ctx)
				if err != nil {
					return err
				}
				time.Sleep(time.Millisecond)
			}
			return nil
		}
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error)
		for range 8 {
			go func() { results <- runSteps(ctx, 1000) }()
		}
		time.Sleep(2 * time.Second)
		startTime := time.Now()
		require.NoError(t, runSteps(t.Context(), 2))
		require.LessOrEqual(t, time.Since(startTime), 4*time.Millisecond)
		cancel()
		for range 8 {
			require.ErrorIs(t, <-results, context.Canceled)
		}
	})
}
