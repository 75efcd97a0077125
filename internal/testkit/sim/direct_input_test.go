package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim"
)

// runDirectScripts starts each script with a direct session on node b that has committed 100 bytes.
func runDirectScripts(t *testing.T, broadcastTimeout time.Duration, scripts map[string]string) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newClusterConfig(t, 5)
			config.HasReceiver, config.Options.Repair.BroadcastTimeout = true, broadcastTimeout
			require.NoError(t, sim.RunScript(config, `
				connect b kind=direct => resumed=0
				append b => acked=100`+script))
		})
	}
}

func TestEndKeepsDirectInput(t *testing.T) {
	runDirectScripts(t, time.Hour, map[string]string{
		"paused node": `
			pause b
			append b => pending
			end a wait=30s => unavailable
			resume b
			end a wait=30s => unavailable
			connect b kind=direct as=next => acked=200
			end a => ok
			read c => [0, 200)`,
		"isolated node": `
			isolate b
			append b => no_quorum
			end a wait=30s => unavailable
			heal
			run 3s
			connect b kind=direct as=next => acked=200
			end a => ok
			read c => [0, 200)`,
		"owner that sealed without a write quorum": `
			fill-disk a b c d e
			append b wait=10s => no_quorum
			end a wait=30s => unavailable`,
	})
}

func TestStreamOfADeadDirectNodeCanBeEnded(t *testing.T) {
	const refusal = `
		crash b
		end a wait=30s => unavailable`
	runDirectScripts(t, time.Hour, map[string]string{
		"restart": refusal + `
			restart b
			end a wait=5s => ok`,
		"declaration": refusal + `
			destroy b
			declare-lost b via=a
			end a wait=5s => ok`,
		"key reset": refusal + `
			reset-key a => key=2
			end a => ok`,
		"deletion": refusal + `
			delete a => ok`,
		"another encoder": refusal + `
			connect c encoder=next => resumed=100
			end a => ok`,
		"earlier close": `
			disconnect b
			run 1s
			crash b
			end a => ok`,
	})
}

func TestTimeoutKeepsDirectInput(t *testing.T) {
	runDirectScripts(t, 5*time.Second, map[string]string{
		"paused node": `
			pause b
			append b => pending
			events within=60s => [started@0 interrupted@100 ended@100]
			resume b
			connect b kind=direct as=next => acked=200
			events within=1s => [started@0 interrupted@100 ended@100 started@100]`,
	})
}

// The node's input, if it has any, then becomes a remainder.
func TestTimedOutStreamIsEndedWithoutItsSilentNode(t *testing.T) {
	const end = `
		end a wait=30s => unavailable
		events within=60s => [started@0 interrupted@100 ended@100]
		end a wait=30s => ok`
	runDirectScripts(t, time.Minute, map[string]string{
		"crash": "\ncrash b" + end,
		"pause": "\npause b" + end + `
			resume b
			run 3s
			connect b kind=direct as=next => stream_ended`,
	})
}
