package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// appendChunk returns once the chunk is committed.
func (c *testCluster) appendChunk() (ackDelay time.Duration) {
	start, chunk := c.Now(), protocol.NewChunk(protocol.Offset(len(c.published)), make([]byte, chunkBytes))
	c.published = append(c.published, chunk.Payload...)
	c.Nodes[0].Run(func() { c.owner.Write(chunk) })
	require.True(c.t, c.RunUntil(5*time.Second, func() bool { return c.GetCounter("baton_committed_bytes_total") == len(c.published) }))
	return c.Now() - start
}

// newTwoCopyCluster leaves an open segment whose last chunks are only on the first two nodes.
func newTwoCopyCluster(t *testing.T) (c *testCluster, disconnect func()) {
	c = newCluster(t, withArchive(true), func(c *testCluster) { c.options.Ingest.OmitsThirdCopy, c.options.Repair.OmitsThirdCopy = true, true })
	disconnect = c.openSegment(record.SessionAttributes{})
	for range 20 {
		c.appendChunk()
	}
	require.Len(t, c.Nodes[2].Disk.ListChunks(getKey(*c.readRecord().Open)), segmentBytes/chunkBytes)
	return c, disconnect
}

func TestOmittedThirdCopyIsNeitherCountedNorRepairedBeforeTheUpload(t *testing.T) {
	c, disconnect := newTwoCopyCluster(t)
	disconnect()
	c.waitUntil(func() bool {
		require.Zero(t, c.countUnderReplicated())
		return c.countStoredCopies() == 0
	})
	require.Zero(t, c.GetCounter("baton_repaired_bytes_total"))
	c.requireReadable(0)
}

func TestOmittedThirdCopyIsCountedAndRepairedWhileTheArchiveIsDown(t *testing.T) {
	c, disconnect := newTwoCopyCluster(t)
	c.store.IsUnavailable = true
	c.blockRepair()
	disconnect()
	c.waitForCount(1)
	c.Network.Filter = nil
	c.waitForCopies(3)
}

func TestHolderOfOneOfTwoCopiesMayNotBeErased(t *testing.T) {
	c, disconnect := newTwoCopyCluster(t)
	c.store.IsUnavailable = true
	c.blockRepair()
	disconnect()
	c.RunFor(time.Second)
	c.Nodes[1].Crash()
	c.requireEraseRefused(c.Nodes[1], "1 sealed segments")
	require.Equal(t, 1, c.countUnderReplicated())
}

func TestOwnerWithoutAThirdCopyRollsAwayFromASilentSecond(t *testing.T) {
	c, _ := newTwoCopyCluster(t)
	c.store.IsUnavailable = true
	exposedBytes := len(c.published) - segmentBytes
	c.Network.Isolate(c.Nodes[1].ID)
	require.Less(t, c.appendChunk(), 500*time.Millisecond)
	c.RunFor(35 * time.Second)
	require.Equal(t, exposedBytes, c.GetCounter("baton_repaired_bytes_total"))
}

func TestOwnerReturnsToTwoCopiesOnceItsOwnDiskRecovers(t *testing.T) {
	c, _ := newTwoCopyCluster(t)
	for _, isFull := range []bool{true, false} {
		c.Nodes[0].Disk.IsFull = isFull
		c.RunFor(5 * time.Second)
	}
	for range 10 {
		c.appendChunk()
	}
	key, storedCount := getKey(*c.readRecord().Open), 0
	for _, node := range c.Nodes {
		storedCount += len(node.Disk.ListChunks(key))
	}
	require.Equal(t, 2*10+1, storedCount)
}

func TestCorruptionOfAnOpenSegmentIsRepairedWithoutAReader(t *testing.T) {
	c, _ := newTwoCopyCluster(t)
	c.store.IsUnavailable = true
	require.True(t, c.Nodes[0].Disk.CorruptChunk(getKey(*c.readRecord().Open), 2*segmentBytes))
	c.RunFor(40 * time.Second)
	wipeNode(c.Nodes[1])
	c.RunFor(5 * time.Second)
	c.requireReadable(0)
}

func TestOmittedThirdCopyIsAddedTwoMinutesAfterTheSeal(t *testing.T) {
	c, disconnect := newTwoCopyCluster(t)
	c.store.IsUnavailable = true
	disconnect()
	c.RunFor(2*time.Minute + 3*time.Second)
	require.True(t, c.hasCopies(3))
}
