package direct

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/publish"
)

func TestInputOfPreemptedSendersIsBounded(t *testing.T) {
	const messageBytes, excessCount = 8 << 20, 3
	service := publish.New(publish.Config{Loop: host.NewLoop()})
	defer service.Close()
	var inputs largeInputList
	var disconnectedIndexes []int
	limiters := make([]inputLimiter, media.MaxLargeInputBytes/messageBytes+excessCount)
	for index := range limiters {
		limiter, connection := &limiters[index], service.Open(nil)
		limiter.largeInputs, limiter.disconnect = &inputs, func(err error) {
			require.ErrorIs(t, err, media.ErrInputLimit)
			disconnectedIndexes = append(disconnectedIndexes, index)
		}
		limiter.currentConnection.Store(connection)
		if index%2 == 0 {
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

func TestQueuedInputIsBounded(t *testing.T) {
	const queuedBytes = 4 << 20
	var inputs largeInputList
	var disconnectedIndexes []int
	limiters := make([]inputLimiter, media.MaxLargeInputBytes/queuedBytes+1)
	for index := range limiters {
		limiters[index].largeInputs, limiters[index].disconnect = &inputs, func(error) { disconnectedIndexes = append(disconnectedIndexes, index) }
		limiters[index].SetQueuedBytes(queuedBytes / 2)
		limiters[index].SetQueuedBytes(queuedBytes)
	}
	require.Equal(t, []int{0}, disconnectedIndexes)
	for index := range limiters {
		limiters[index].SetQueuedBytes(0)
	}
	require.Zero(t, inputs.byteCount)
}
