package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim"
	"github.com/covey-live/baton/protocol"
)

type idleEncoder struct{}

func (idleEncoder) Resume(ingest.ResumeState, protocol.Offset) {}
func (idleEncoder) Ack(protocol.Offset)                        {}
func (idleEncoder) UpdateState(ingest.ResumeState)             {}
func (idleEncoder) Close(error)                                {}

func TestPendingInputIsAwaitedWhileASessionRegainsItsLease(t *testing.T) {
	cluster := sim.NewCluster(newClusterConfig(t, 3))
	cluster.RunFor(3 * time.Second)
	ownerNode, nextNode := cluster.Nodes[0], cluster.Nodes[1]
	segment := record.Descriptor{Owner: ownerNode.ID}
	for _, latest := range []record.Record{
		{Owner: ownerNode.ID, Open: &segment},
		{Owner: nextNode.ID, Revision: record.Revision{Epoch: 2, Version: 1}, Sealed: []record.Descriptor{segment}},
	} {
		latest.Session, latest.Attributes.ReconnectWindow = 7, time.Minute
		hello := ingest.Hello{Stream: "news", State: ingest.ResumeState{Session: 7}, Attempt: 1, GetInputWait: func() time.Duration { return 0 }}
		ownerNode.Run(func() { cluster.GetEngine(ownerNode).Ingest.Connect(hello, idleEncoder{}).HandleFence() })
		isDone := false
		nextNode.Run(func() { cluster.GetEngine(nextNode).Ingest.WaitForPendingInput(latest, func() { isDone = true }) })
		cluster.RunFor(500 * time.Millisecond)
		require.False(t, isDone, "is_open=%t", latest.Open != nil)
		cluster.RunFor(time.Second)
		require.True(t, isDone, "is_open=%t", latest.Open != nil)
	}
}

func TestShortReadsOfABacklogAreNotAWaitForInput(t *testing.T) {
	cluster := sim.NewCluster(newClusterConfig(t, 3))
	cluster.RunFor(3 * time.Second)
	node := cluster.Nodes[0]
	var inputWait time.Duration
	waitPerPoll, isDone := 4*time.Millisecond, false
	node.Run(func() {
		service := cluster.GetEngine(node).Ingest
		service.Connect(ingest.Hello{Stream: "news", State: ingest.ResumeState{Session: 7}, Attempt: 1, GetInputWait: func() time.Duration {
			inputWait += waitPerPoll
			return inputWait
		}}, idleEncoder{})
		latest := record.Record{Session: 7, Open: &record.Descriptor{Owner: node.ID}, Attributes: record.SessionAttributes{ReconnectWindow: time.Minute}}
		service.WaitForPendingInput(latest, func() { isDone = true })
	})
	cluster.RunFor(10 * time.Second)
	require.False(t, isDone)
	waitPerPoll = 50 * time.Millisecond
	cluster.RunFor(400 * time.Millisecond)
	require.True(t, isDone)
}
