package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestThrottleFillsADiskWithoutALongQueue(t *testing.T) {
	const fetchTime, duration = 40 * time.Millisecond, 30 * time.Second
	for _, writeTime := range []time.Duration{time.Millisecond, 4 * time.Millisecond, 20 * time.Millisecond} {
		simulated := world.New(world.Config{Seed: 1, Map: world.NewMap(3, 1, 1), OnStart: func(*world.Node) {}})
		env := simulated.Nodes[0].Env
		limiter := throttle{env: env, window: initialWindow}
		var idleAt, busyTime, maxLatency time.Duration
		var copyBatch func(releaseSlot)
		copyBatch = func(release releaseSlot) {
			env.AfterFunc(fetchTime, func() {
				idleAt, busyTime = max(idleAt, env.Now())+writeTime, busyTime+writeTime
				latency, isOutlier := idleAt-env.Now(), env.Random.IntN(20) == 0
				maxLatency = max(maxLatency, latency)
				env.AfterFunc(latency, func() { release(latency > maxAppendLatency || isOutlier) })
				limiter.acquireSlot(0, batchBytes, copyBatch)
			})
		}
		for range maxWindow / batchBytes {
			simulated.Nodes[0].Run(func() { limiter.acquireSlot(0, batchBytes, copyBatch) })
		}
		simulated.RunFor(duration)
		require.Greater(t, busyTime, duration*9/10, "write_time=%v", writeTime)
		require.Less(t, maxLatency, 100*time.Millisecond, "write_time=%v", writeTime)
	}
}
