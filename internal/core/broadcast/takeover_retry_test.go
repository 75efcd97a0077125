package broadcast_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func TestRetriedTakeoverSendsOneResumption(t *testing.T) {
	for _, hasEarlyData := range []bool{false, true} {
		for _, isChosen := range []bool{false, true} {
			for index := range 20 {
				t.Run(fmt.Sprintf("has_early_data=%t,is_chosen=%t,index=%d", hasEarlyData, isChosen, index), func(t *testing.T) {
					offsets := runRetriedTakeover(t, isChosen, hasEarlyData, index)
					require.Len(t, offsets[protocol.EventBroadcastInterrupted], 1)
					require.Len(t, offsets[protocol.EventBroadcastResumed], 1)
				})
			}
		}
	}
}

// After a write-back, the highest record is not the retry's own proposal, so the log keeps the early data.
func TestRetriedTakeoverAfterAWriteBackReportsItsResumeOffset(t *testing.T) {
	resumedOffsets, resumeEpoch := retryAfterAWriteBack(t, true)
	require.Equal(t, protocol.Offset(200), resumedOffsets[resumeEpoch])
}

// An event's epoch only orders events, so it may be that of an earlier proposal of the takeover.
func TestRetriedTakeoverAfterAWriteBackSendsOneResumption(t *testing.T) {
	resumedOffsets, resumeEpoch := retryAfterAWriteBack(t, false)
	require.Len(t, resumedOffsets, 1)
	for epoch, offset := range resumedOffsets {
		require.LessOrEqual(t, epoch, resumeEpoch)
		require.Equal(t, protocol.Offset(100), offset)
	}
}

// retryAfterAWriteBack returns the offset of each resumed event, whose epoch must exceed that of the last interruption.
func retryAfterAWriteBack(t *testing.T, hasEarlyData bool) (_ map[protocol.Epoch]protocol.Offset, resumeEpoch protocol.Epoch) {
	c := newCluster(t, 3, true)
	resumedOffsets, interruptedEpoch := map[protocol.Epoch]protocol.Offset{}, protocol.Epoch(0)
	c.answerEvent = func(event protocol.Event) (time.Duration, error) {
		if event.Type == protocol.EventBroadcastInterrupted {
			interruptedEpoch = event.Data.Epoch
		}
		if event.Type == protocol.EventBroadcastResumed {
			require.Greater(t, event.Data.Epoch, interruptedEpoch)
			resumedOffsets[event.Data.Epoch] = event.Data.Offset
		}
		return time.Millisecond, nil
	}
	encoder, proposer := c.newEncoder("news"), c.Nodes[1]
	encoder.connect(c.Nodes[0])
	c.RunFor(10 * time.Second)

	hasProposed := false
	c.Network.Filter = func(packet world.Packet) world.Action {
		kind := fmt.Sprintf("%T", packet.Message)
		hasProposed = hasProposed || kind == "*lease.acceptRequest"
		if hasProposed && kind == "*lease.roundReply" && packet.To == proposer.ID {
			return world.Drop
		}
		return world.Deliver
	}
	encoder.connect(proposer)
	if hasEarlyData {
		encoder.earlyEnd = 200
		proposer.Run(func() { encoder.owner.Write(protocol.NewChunk(100, make([]byte, 100))) })
	}
	c.waitUntil(func() bool { return hasProposed })
	c.RunFor(200 * time.Millisecond)
	c.runOperation(func(e *engine.Engine, done func(error)) {
		const writeBackEpoch = 100
		e.Lease.Prepare("news", writeBackEpoch, lease.Claim{}, func(promise lease.Vote) {
			promise.Record.Revision.Epoch = writeBackEpoch
			e.Lease.Accept("news", promise.Record, func(lease.Vote) { done(nil) })
		})
	})
	c.Network.Filter = nil
	c.waitUntil(func() bool { return encoder.ackedAt != 0 })
	c.RunFor(10 * time.Second)
	require.Equal(t, max(encoder.earlyEnd, 100), encoder.resumeOffset)
	return resumedOffsets, encoder.hello.State.Epoch
}

// runRetriedTakeover returns the offset of each event, and requires one for the Resume.
// It loses the replies to the first proposal if isChosen, and otherwise its requests.
// index selects the proposer, and the time relative to the sweeps for undelivered events.
func runRetriedTakeover(t *testing.T, isChosen, hasEarlyData bool, index int) map[protocol.EventType]map[protocol.Epoch]protocol.Offset {
	c := newCluster(t, 3, true)
	offsets := map[protocol.EventType]map[protocol.Epoch]protocol.Offset{protocol.EventBroadcastStarted: {}, protocol.EventBroadcastInterrupted: {}, protocol.EventBroadcastResumed: {}}
	c.answerEvent = func(event protocol.Event) (time.Duration, error) {
		offsets[event.Type][event.Data.Epoch] = event.Data.Offset
		return time.Millisecond, nil
	}
	encoder, proposer := c.newEncoder("news"), c.Nodes[index%len(c.Nodes)]
	encoder.connect(c.Nodes[0])
	c.RunFor(10*time.Second + time.Duration(index)*100*time.Millisecond)

	hasProposed := false
	c.Network.Filter = func(packet world.Packet) world.Action {
		switch kind := fmt.Sprintf("%T", packet.Message); {
		case kind == "*lease.acceptRequest":
			hasProposed = true
			if !isChosen {
				return world.Drop
			}
		case kind == "*lease.roundReply" && hasProposed && packet.To == proposer.ID:
			return world.Drop
		case kind == "*lease.prepareRequest" && hasProposed:
			c.Network.Filter = nil
		}
		return world.Deliver
	}
	encoder.connect(proposer)
	if hasEarlyData {
		encoder.earlyEnd = 200
		proposer.Run(func() { encoder.owner.Write(protocol.NewChunk(100, make([]byte, 100))) })
	}
	c.waitUntil(func() bool { return encoder.ackedAt != 0 })
	c.RunFor(10 * time.Second)
	require.Nil(t, c.Network.Filter, "the takeover was not retried")
	require.Equal(t, protocol.Offset(100), encoder.resumeOffset)
	require.Equal(t, encoder.resumeOffset, offsets[protocol.EventBroadcastResumed][encoder.hello.State.Epoch])
	return offsets
}
