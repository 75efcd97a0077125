package storage

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/core/witness"
	"github.com/covey-live/baton/protocol"
)

// ackRecorder implements env.Network and env.Metrics for a replica.
type ackRecorder struct{ acks []segment.AppendAck }

func (r *ackRecorder) Send(_ topology.NodeID, envelope env.Envelope) {
	r.acks = append(r.acks, *envelope.Message.(*segment.AppendAck))
}

func (*ackRecorder) Add(*env.Metric, int)               {}
func (*ackRecorder) Set(*env.Metric, float64)           {}
func (*ackRecorder) RegisterHistogram(*env.Metric)      {}
func (*ackRecorder) Observe(*env.Metric, time.Duration) {}

func TestReplicaDoesNotAcknowledgePastARefusedAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oneAppend := testLimits
		oneAppend.appendQueueBytes = 1
		store, recorder := openConfiguredStore(t, newFaultFS(), Config{}, oneAppend), &ackRecorder{}
		self := env.Sender{Node: "b/1", Boot: 1}
		router := env.NewRouter(self, recorder, store.loop)
		environment := &env.Env{StallMonitor: env.NewStallMonitor(store.loop), Self: self.Node, Boot: self.Boot, Router: router, Witness: witness.Open(nil, self.Boot), Metrics: recorder, Logger: slog.New(slog.DiscardHandler)}
		segment.NewReplica(environment, store.Chunks(), flow.NewController(environment, store.Registers(), flow.Options{}))
		key, chunks := newKey("s"), generateChunks(1, 0, 3, 100)
		deliverAppends := func(chunks ...protocol.Chunk) {
			store.loop.Run(func() {
				for _, chunk := range chunks {
					router.Deliver(env.Sender{Node: "a/1", Boot: 2}, env.Envelope{Message: &segment.Append{Key: key, Boot: self.Boot, Chunks: []protocol.Chunk{chunk}}})
				}
			})
			time.Sleep(time.Second)
		}

		// The goroutine that reports refusals loses the race for the event loop.
		store.chunks.refusals.submit(func() { time.Sleep(time.Minute) })
		deliverAppends(chunks[0], chunks[1])
		deliverAppends(chunks[2])
		time.Sleep(time.Minute)

		require.EqualValues(t, 100, store.findEnd(key, 0, true))
		failure := segment.AppendAck{Key: key, Status: segment.AppendFailed}
		require.Equal(t, []segment.AppendAck{{Key: key, Synced: 100}, failure, failure}, recorder.acks)
	})
}

func TestBarrierDoesNotOvertakeARefusedRegisterWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oneWrite := testLimits
		oneWrite.registerQueueBytes = 1
		store := openConfiguredStore(t, newFaultFS(), Config{}, oneWrite)
		store.chunks.refusals.submit(func() { time.Sleep(time.Minute) })
		var refusal error
		store.loop.Run(func() {
			store.Registers().Write([]env.KeyValue{{Key: "a", Value: []byte{1}}}, func(error) {})
			store.Registers().Write([]env.KeyValue{{Key: "b", Value: []byte{1}}}, func(err error) { refusal = err })
		})
		time.Sleep(time.Second)
		require.NoError(t, <-store.startWrite())
		require.ErrorIs(t, refusal, env.ErrQueueFull)
	})
}
