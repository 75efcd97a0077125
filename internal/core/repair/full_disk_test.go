package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
)

func (c *testCluster) requireReadAndEnd() {
	c.t.Helper()
	c.requireReadable(0)
	c.runOperation(func(e *engine.Engine, done func(error)) { e.Ingest.EndStream(stream, 0, done) })
	require.EqualValues(c.t, len(c.published), c.readRecord().SealedEnd)
}

func TestAckedTailIsCopiedToDisksThatReportFull(t *testing.T) {
	c := newCluster(t)
	c.failOwnerWithTail(func() {
		c.waitUntil(func() bool { return int(c.encoder.acked) == len(c.published) })
		c.reportsFullDisks = true
		c.Nodes[0].Crash()
		c.Nodes[1].KillProcess() // It forgets the watermark.
		c.Nodes[1].Start()
	}, c.Nodes[1].ID)
	c.requireReadAndEnd()
}

func TestUnackedTailIsDroppedWhileEveryDiskRefusesAppends(t *testing.T) {
	c := newCluster(t)
	c.failOwnerWithTail(func() {
		c.setDisksFull(true)
		c.Nodes[0].Restart()
	})
	c.published = c.published[:segmentBytes]
	c.requireReadAndEnd()
}

func TestTailIsDroppedOnlyOnceAReturningReplicaShowsThatItWasNotAcked(t *testing.T) {
	c := newCluster(t)
	c.failOwnerWithTail(func() {
		c.setDisksFull(true)
		c.Nodes[1].KillProcess()
		c.Nodes[0].KillProcess()
		c.Nodes[0].Start()
	})
	c.published = c.published[:segmentBytes]
	_, _ = c.readStream(0)
	require.NotNil(t, c.readRecord().Open)
	c.Nodes[1].Start()
	c.RunFor(2 * time.Second)
	c.requireReadAndEnd()
}
