package direct

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/publish"
)

func TestInputOfPreemptedSendersIsBounded(t *testing.T) {
	const messageBytes, excessCount = 8 << 20, 3
	service := publish.New(publish.Config{Loop: host.NewLoop()})
	defer service.Close()
	var inputs largeInputList
	var disconnectedIndexes []int
	limiters := make([]inputLimiter, maxLargeInputBytes/messageBytes+excessCount)
	for index := range limiters {
		limiter, connection := &limiters[index], service.Open(nil)
		limiter.largeInputs, limiter.disconnect = &inputs, func(err error) {
			require.ErrorIs(t, err, errLargeInputLimit)
			disconnectedIndexes = append(disconnectedIndexes, index)
		}
		if limiter.currentConnection.Store(connection); index%2 == 0 {
			connection.Close(nil) // It was preempted during an earlier message.
		}
		limiter.ReserveInput(messageBytes)
		limiter.buffer.Release() // Preemption returns the buffer to the node.
	}
	require.Equal(t, []int{0, 1, 2}, disconnectedIndexes)
	for index := range limiters {
		limiters[index].ReleaseInput()
	}
	require.Zero(t, inputs.byteCount)
}
