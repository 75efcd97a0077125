package read_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// helloObserver passes the answer to a Hello to done.
type helloObserver struct{ done func(protocol.Offset, error) }

func (o helloObserver) Resume(_ ingest.ResumeState, committed protocol.Offset) {
	o.done(committed, nil)
}
func (o helloObserver) Close(err error)              { o.done(0, err) }
func (helloObserver) Ack(protocol.Offset)            {}
func (helloObserver) UpdateState(ingest.ResumeState) {}

func TestLossOfBothCopiesBelowTheThirdReplicasWatermarkIsReported(t *testing.T) {
	for _, isSealedFirst := range []bool{false, true} {
		t.Run(fmt.Sprintf("sealed_first=%t", isSealedFirst), func(t *testing.T) {
			c := startClusterWithOptions(t, 1, func(*world.Node) engine.Options {
				options := engine.DefaultOptions()
				options.Ingest.OmitsThirdCopy = true
				return options
			})
			p := c.startPublisher("a/1", streamName)
			c.RunFor(20 * time.Second)
			p.stopGenerating()
			c.RunFor(2 * time.Second) // The renewals carry the watermark.
			open := p.state.Segment
			survivor := c.findSiteWithoutReplica(open)[0]
			for _, replica := range open.Replicas {
				node := c.GetNode(replica.Node)
				if _, isHolder := node.Disk.FindChunk(record.SegmentKey{Stream: streamName, ID: open.ID}, p.acked-chunkBytes); isHolder {
					node.Crash()
					node.Disk.Wipe()
					node.Start()
				}
			}
			c.RunFor(500 * time.Millisecond)
			if isSealedFirst {
				c.RunFor(20 * time.Second)
			}
			_, err := awaitResult(c, survivor, func(e *engine.Engine, done func(protocol.Offset, error)) {
				e.Ingest.Connect(ingest.Hello{Stream: streamName, State: p.state, Attempt: p.attempt + 1, AckedOffset: p.acked}, helloObserver{done})
			})
			require.Equal(t, protocol.CodeDataLoss, protocol.GetCode(err), "%v", err)

			next := c.startPublisher(survivor, streamName)
			require.Equal(t, p.acked, next.acked, "a committed offset was reused")
			next.connectTo(survivor)
		})
	}
}
