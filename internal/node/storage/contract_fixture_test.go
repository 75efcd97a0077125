package storage

import (
	"bytes"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// contractQueueBytes bounds both write queues of a storeFixture.
const contractQueueBytes = 4 << 20

// storeFixture controls one implementation of the stores, on virtual time.
type storeFixture interface {
	runEvent(event func(env.ChunkStore, env.RegisterStore))
	advanceTime(duration time.Duration)
	// restartAfterPowerLoss loses every unsynced write.
	restartAfterPowerLoss()
	setSyncLatency(latency time.Duration)
	setFull(isFull bool)
	failSyncs()
	corruptChunk(key record.SegmentKey, chunk protocol.Chunk)
	// rebuildIndex starts a rebuild that takes duration.
	rebuildIndex(duration time.Duration)
}

// runContract runs test against the real and the simulated stores.
func runContract(t *testing.T, test func(*testing.T, contractStore)) {
	t.Run("real", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			fixture := &realFixture{t: t}
			fixture.openStore(newFaultFS())
			test(t, contractStore{fixture, t})
		})
	})
	t.Run("simulated", func(t *testing.T) {
		simulated := world.New(world.Config{Map: world.NewMap(1, 1, 1)})
		node := simulated.Nodes[0]
		node.Disk.AppendQueueBytes, node.Disk.RegisterQueueBytes = contractQueueBytes, contractQueueBytes
		node.Disk.MaxRefusalDelay, node.Disk.MaxDeletionDelay = completionTimeout/2, completionTimeout/2
		test(t, contractStore{simulatedFixture{simulated, node}, t})
	})
}

type realFixture struct {
	t           *testing.T
	files       *faultFS
	store       *testStore
	syncLatency atomic.Int64
}

func (f *realFixture) openStore(files *faultFS) {
	reduced := defaultLimits
	reduced.appendQueueBytes, reduced.registerQueueBytes = contractQueueBytes, contractQueueBytes
	config := Config{GetSyncDelay: func(int) time.Duration { return time.Duration(f.syncLatency.Load()) }}
	f.files, f.store = files, openConfiguredStore(f.t, files, config, reduced)
}

func (f *realFixture) runEvent(event func(env.ChunkStore, env.RegisterStore)) {
	f.store.loop.Run(func() { event(f.store.Chunks(), f.store.Registers()) })
}

func (f *realFixture) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func (f *realFixture) restartAfterPowerLoss() {
	synced := f.files.cloneAfterCrash(0, 0)
	require.NoError(f.t, f.store.Close())
	f.openStore(synced)
}

func (f *realFixture) setSyncLatency(latency time.Duration) { f.syncLatency.Store(int64(latency)) }

func (f *realFixture) setFull(isFull bool) {
	f.files.setAvailableBytes(map[bool]uint64{false: testDiskBytes, true: maxReserveBytes}[isFull])
}

func (f *realFixture) failSyncs() {
	f.files.injectFault("sync", "", func() error { return syscall.EIO })
}

func (f *realFixture) corruptChunk(_ record.SegmentKey, chunk protocol.Chunk) {
	path := findFiles(f.t, f.files, "/data", chunkFileSuffix)[0]
	data, err := f.files.readFile(path)
	require.NoError(f.t, err)
	f.files.flipBit(f.t, path, 8*bytes.Index(data, chunk.Payload))
}

func (f *realFixture) rebuildIndex(duration time.Duration) {
	completionTime := time.Now().Add(duration)
	f.files.injectFault("read", chunkFileSuffix, func() error {
		time.Sleep(time.Until(completionTime))
		return nil
	})
	f.store.chunks.reclaimer.requestRebuild()
	synctest.Wait()
}

type simulatedFixture struct {
	*world.World
	node *world.Node
}

func (f simulatedFixture) runEvent(event func(env.ChunkStore, env.RegisterStore)) {
	f.node.Run(func() { event(f.node.Chunks, f.node.Registers) })
}

func (f simulatedFixture) advanceTime(duration time.Duration) { f.RunFor(duration) }
func (f simulatedFixture) restartAfterPowerLoss()             { f.node.Restart() }
func (f simulatedFixture) setFull(isFull bool)                { f.node.Disk.IsFull = isFull }
func (f simulatedFixture) failSyncs()                         { f.node.Disk.Fail() }

func (f simulatedFixture) setSyncLatency(latency time.Duration) {
	f.node.Disk.ChunkSyncLatency, f.node.Disk.RegisterSyncLatency = latency, latency
}

func (f simulatedFixture) corruptChunk(key record.SegmentKey, chunk protocol.Chunk) {
	f.node.Disk.CorruptChunk(key, chunk.Offset)
}

func (f simulatedFixture) rebuildIndex(duration time.Duration) {
	f.node.Disk.IsRebuildingIndex = true
	f.AfterFunc(duration, func() { f.node.Disk.IsRebuildingIndex = false })
}
