package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim"
)

func TestShortTimeoutAwaitsOnlyASilentNodeOfADirectEncoder(t *testing.T) {
	for name, script := range map[string]string{
		"pause": `
			pause b
			run 20s
			resume b
			connect b kind=direct as=next => resumed=100
			events within=1s => [started@0 interrupted@100 resumed@100]`,
		"pause before a renewal": `
			run 24s
			pause b
			run 19s
			events => [started@0 interrupted@100]
			resume b
			append b => acked=200`,
		"crash before a renewal": `
			run 24s
			crash b
			events within=45s => [started@0 interrupted@100 ended@100]`,
		"close of an idle encoder": `
			run 15s
			disconnect b
			events within=7s => [started@0 interrupted@100 ended@100]`,
		"crash": `
			crash b
			events within=28s => [started@0 interrupted@100 ended@100]`,
		"close": `
			disconnect b
			events within=7s => [started@0 interrupted@100 ended@100]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newClusterConfig(t, 5)
			config.HasReceiver, config.Options.Repair.BroadcastTimeout = true, 5*time.Second
			require.NoError(t, sim.RunScript(config, `
				connect b kind=direct => resumed=0
				append b => acked=100
				events within=1s => [started@0]`+script))
		})
	}
}
