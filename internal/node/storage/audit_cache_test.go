package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// auditedCopy is one copy, and the first offset of the latest read of its entries.
type auditedCopy struct {
	*auditCache
	t             *testing.T
	end, readFrom protocol.Offset
	onRead        func()
}

func (c *auditedCopy) requireAudit(start, expectedReadFrom protocol.Offset) {
	c.t.Helper()
	end, err := c.findEnd(newKey("a"), start, func(_ record.SegmentKey, from protocol.Offset) (protocol.Offset, error) {
		c.readFrom = from
		if c.onRead != nil {
			c.onRead()
		}
		return max(from, c.end), nil
	})
	require.NoError(c.t, err)
	require.Equal(c.t, c.end, end)
	require.Equal(c.t, expectedReadFrom, c.readFrom)
}

func TestRepeatedAuditReadsOnlyNewEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &auditedCopy{auditCache: newAuditCache(), t: t, end: 100}
		c.requireAudit(10, 10)
		c.end = 200
		c.requireAudit(10, 100)
		c.invalidateEntries([]recordHeader{{key: newKey("b")}})
		c.requireAudit(10, 200)
		c.requireAudit(0, 0)
		time.Sleep(auditedRangeLifetime + time.Second)
		c.requireAudit(0, 0)
	})
}

func TestAuditThatOverlapsRemovalIsNotCached(t *testing.T) {
	c := &auditedCopy{auditCache: newAuditCache(), t: t, end: 100}
	c.onRead = func() { c.invalidateEntries([]recordHeader{{key: newKey("a")}}) }
	c.requireAudit(0, 0)
	c.end = 50
	c.requireAudit(0, 0)
}

func TestRepeatedAuditFindsDamageAndDeletion(t *testing.T) {
	store, key, chunks := openTestStore(t, newFaultFS()), newKey("a"), generateChunks(1, 0, 3, 100)
	require.NoError(t, <-store.startAppend(key, chunks))
	requireEnd := func(expected protocol.Offset) {
		t.Helper()
		end, err := store.chunks.findAuditedEnd(key, 0)
		require.NoError(t, err)
		require.Equal(t, expected, end)
	}
	requireEnd(chunks[2].End())
	headers, err := store.chunks.findRecords(key, chunks[1].Offset, chunks[1].End(), limitCount(1))
	require.NoError(t, err)
	store.chunks.corruptRecords.Add(headers[0].location, damage{header: &headers[0]})
	requireEnd(chunks[0].End())
	store.chunks.corruptRecords.Purge()
	requireEnd(chunks[2].End())
	require.NoError(t, <-store.startDelete(key))
	requireEnd(0)
}
