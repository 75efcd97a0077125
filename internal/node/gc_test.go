package node

import (
	"os"
	"runtime"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallHeapHasTheHeadroomOfTheBallast(t *testing.T) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		t.Skip("GOGC or GOMEMLIMIT is set")
	}
	configureGarbageCollector()
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	require.GreaterOrEqual(t, samples[0].Value.Uint64()-samples[1].Value.Uint64(), uint64(BallastBytes*gcPercent/100))
	require.EqualValues(t, gcPercent, samples[2].Value.Uint64())
}
