package world

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Initial latencies of a Disk.
const (
	DefaultSyncLatency = 2 * time.Millisecond
	DefaultReadLatency = 200 * time.Microsecond
)

// Disk holds the synced data of a node across its boots.
// The exported fields may be changed at any time, and survive restarts unless stated.
type Disk struct {
	ChunkSyncLatency    time.Duration
	RegisterSyncLatency time.Duration
	ReadLatency         time.Duration
	RegisterReadLatency time.Duration
	// MaxJitter limits a random extra latency of each sync and read.
	MaxJitter time.Duration
	// DrawSyncTime, if not nil, returns the duration of one sync of a store. Writes then also wait for the next whole sync.
	DrawSyncTime func() time.Duration
	// IsFull makes chunk appends fail with env.ErrDiskFull. Registers use the reserve.
	IsFull bool
	// SpareBytes is the result of GetSpareBytes. Appends do not lower it.
	SpareBytes int64
	// DamagedAtStart lists the segments that the next start finds corrupt.
	DamagedAtStart []record.SegmentKey
	// WriteBandwidth and ReadBandwidth apply to chunks, in addition to the latencies.
	WriteBandwidth, ReadBandwidth Bandwidth
	// Device, if not nil, is a further limit with one queue for chunk writes, chunk reads and register
	// writes, as on a virtual disk. Several disks may share it.
	Device *Bandwidth

	// A store refuses writes with env.ErrQueueFull while it has this many bytes pending.
	AppendQueueBytes, RegisterQueueBytes int
	// RefusalProbability is that of the same error for any append or chunk query, as when other
	// streams fill the queues, or the process lacks file descriptors.
	RefusalProbability float64
	// RegisterReadRefusalProbability is the same for register reads. A start resets it.
	RegisterReadRefusalProbability float64
	// MaxRefusalDelay and MaxDeletionDelay limit the time for which later requests overtake a
	// refused append, and a deletion.
	MaxRefusalDelay, MaxDeletionDelay time.Duration
	// IsRebuildingIndex makes the chunk store refuse queries and deletions, and report a failure.
	IsRebuildingIndex bool
	// HasReadErrors makes each read of a payload fail with an I/O error, which ends before it counts as permanent.
	HasReadErrors bool
	// CachesAllChunks makes Read return even a corrupt chunk intact, until a read of the device finds the corruption.
	CachesAllChunks bool

	// AppendCount counts the appends of chunks that the store has accepted.
	AppendCount int

	// OnRegistersSynced, if not nil, observes each register write as it becomes durable.
	OnRegistersSynced func(entries []env.KeyValue)
	// OnChunksRemoved, if not nil, is called after the node deleted or overwrote synced chunks.
	OnChunksRemoved func(key record.SegmentKey)
	// OnRegistersReplaced, if not nil, is called after a wipe, a rollback or CorruptRegisters.
	OnRegistersReplaced func()

	node      *Node
	image     DiskImage
	hasFailed bool
	// lastSequence is that of the latest stored chunk.
	lastSequence uint32
	// discardedSequences are those of the chunks that DiscardChunks or RestoreSnapshot removed since the last start.
	discardedSequences []uint32
	// deletedChunks have no index entry, but may still be in a chunk file.
	deletedChunks []deletedChunk
}

type deletedChunk struct {
	protocol.Chunk
	key record.SegmentKey
}

// DiskImage is the synced contents of a disk. The zero value is an empty disk.
type DiskImage struct {
	// segments holds no empty list.
	segments  map[record.SegmentKey]chunkList
	registers registerTable
	// lastSequence is that of the disk at TakeSnapshot.
	lastSequence uint32
}

func newDisk(node *Node) *Disk {
	return &Disk{
		ChunkSyncLatency:    DefaultSyncLatency,
		RegisterSyncLatency: DefaultSyncLatency,
		ReadLatency:         DefaultReadLatency,
		RegisterReadLatency: DefaultReadLatency,
		AppendQueueBytes:    env.AppendQueueBytes,
		RegisterQueueBytes:  env.RegisterQueueBytes,
		SpareBytes:          math.MaxInt64,
		node:                node,
		image:               DiskImage{}.clone(),
	}
}

func (i DiskImage) clone() DiskImage {
	segments := make(map[record.SegmentKey]chunkList, len(i.segments))
	for key, chunks := range i.segments {
		segments[key] = slices.Clone(chunks)
	}
	return DiskImage{segments: segments, registers: i.registers.clone()}
}

// TakeSnapshot returns a crash-consistent copy of the disk.
func (d *Disk) TakeSnapshot() DiskImage {
	image := d.image.clone()
	image.lastSequence = d.lastSequence
	return image
}

// RestoreSnapshot rolls the disk back to image. The node must be stopped.
func (d *Disk) RestoreSnapshot(image DiskImage) {
	d.replaceImage("is rolled back", image)
	if image.lastSequence < d.lastSequence {
		d.discardedSequences = append(d.discardedSequences, image.lastSequence+1)
	}
}

// Wipe empties the disk. The node must be stopped.
func (d *Disk) Wipe() { d.replaceImage("is wiped", DiskImage{}) }

// CorruptRegisters makes the register store open empty, and keeps the chunks.
// The node must be stopped.
func (d *Disk) CorruptRegisters() {
	d.replaceImage("has a corrupt register store", DiskImage{segments: d.image.segments})
}

func (d *Disk) replaceImage(description string, image DiskImage) {
	if d.node.IsRunning() {
		panic(fmt.Sprintf("replace the disk of node %q: it is running", d.node.ID))
	}
	d.node.world.Tracef("%s disk %s", d.node.ID, description)
	d.image, d.deletedChunks = image.clone(), nil
	if d.OnRegistersReplaced != nil {
		d.OnRegistersReplaced()
	}
}

// storeChunk reports whether chunk replaced another.
func (d *Disk) storeChunk(key record.SegmentKey, chunk protocol.Chunk) (hasOverwritten bool) {
	d.lastSequence++
	d.image.segments[key], hasOverwritten = d.image.segments[key].insertChunk(storedChunk{Chunk: chunk, sequence: d.lastSequence})
	return hasOverwritten
}

// deleteChunks deletes the chunks of a segment that were stored up to lastSequence.
func (d *Disk) deleteChunks(key record.SegmentKey, lastSequence uint32) {
	d.node.world.Tracef("%s deletes segment %s", d.node.ID, key)
	d.image.segments[key] = slices.DeleteFunc(d.image.segments[key], func(stored storedChunk) bool {
		if stored.sequence <= lastSequence && !stored.isCorrupt {
			d.deletedChunks = append(d.deletedChunks, deletedChunk{stored.Chunk, key})
		}
		return stored.sequence <= lastSequence
	})
	if len(d.image.segments[key]) == 0 {
		delete(d.image.segments, key)
	}
}

// DiscardChunks removes a segment, like the loss of a chunk file. The node must be stopped.
func (d *Disk) DiscardChunks(key record.SegmentKey) {
	for _, stored := range d.image.segments[key] {
		d.discardedSequences = append(d.discardedSequences, stored.sequence)
	}
	delete(d.image.segments, key)
}

// RestoreDeletedChunks restores a random subset of the deleted chunks, as an index rebuild does.
func (d *Disk) RestoreDeletedChunks() {
	for _, deleted := range d.deletedChunks {
		if _, found := d.image.segments[deleted.key].findChunk(deleted.Offset); !found && d.node.world.DrawBool(0.7) {
			d.storeChunk(deleted.key, deleted.Chunk)
		}
	}
	d.deletedChunks = nil
}

// resetBootState forgets what a store keeps only in memory.
func (d *Disk) resetBootState() {
	d.hasFailed, d.RegisterReadRefusalProbability = false, 0
	for _, chunks := range d.image.segments {
		for index := range chunks {
			chunks[index].isKnownCorrupt, chunks[index].hasFailedRead = false, false
		}
	}
}

// CorruptChunk makes the chunk that contains offset fail its checksum, which the store learns
// when it next reads the payload. It reports whether that chunk is stored.
func (d *Disk) CorruptChunk(key record.SegmentKey, offset protocol.Offset) bool {
	chunks := d.image.segments[key]
	index, found := chunks.findChunk(offset)
	if found {
		d.node.world.Tracef("%s disk has a corrupt chunk: segment=%s, offset=%d", d.node.ID, key, chunks[index].Offset)
		chunks[index].isCorrupt = true
	}
	return found
}

// ClearChunkTimes leaves every chunk as release 3 stored it. The node must be stopped.
func (d *Disk) ClearChunkTimes() {
	for _, chunks := range d.image.segments {
		for index := range chunks {
			chunks[index].Time = 0
		}
	}
}

// HasUndetectedCorruption reports whether any corrupt chunk has not been read yet.
func (d *Disk) HasUndetectedCorruption() bool {
	for _, chunks := range d.image.segments {
		if slices.ContainsFunc(chunks, func(stored storedChunk) bool { return stored.isCorrupt && !stored.isKnownCorrupt }) {
			return true
		}
	}
	return false
}

// Fail makes every pending and later write, and register read, of the current boot fail
// with env.ErrDiskFailed.
func (d *Disk) Fail() {
	d.node.world.Tracef("%s disk fails", d.node.ID)
	d.hasFailed = true
}

// HasFailed reports whether Fail was called since the node last started.
func (d *Disk) HasFailed() bool { return d.hasFailed }

// ListSegments returns, in order, the keys that have synced chunks.
func (d *Disk) ListSegments() []record.SegmentKey {
	return slices.SortedFunc(maps.Keys(d.image.segments), record.SegmentKey.Compare)
}

// ListChunks returns, in order, the synced chunks of a segment that are not corrupt.
func (d *Disk) ListChunks(key record.SegmentKey) []protocol.Chunk {
	var chunks []protocol.Chunk
	for _, stored := range d.image.segments[key] {
		if !stored.isCorrupt {
			chunks = append(chunks, stored.Chunk)
		}
	}
	return chunks
}

// FindChunk returns the synced chunk that contains offset, unless it is missing or corrupt.
func (d *Disk) FindChunk(key record.SegmentKey, offset protocol.Offset) (protocol.Chunk, bool) {
	chunks := d.image.segments[key]
	if index, found := chunks.findChunk(offset); found && !chunks[index].isCorrupt {
		return chunks[index].Chunk, true
	}
	return protocol.Chunk{}, false
}

// ListRegisters returns, in order, the synced entries of the register store.
func (d *Disk) ListRegisters() []env.KeyValue { return d.image.registers.clone() }

// reserveBandwidth queues a transfer in bandwidth, which may be nil, and in Device, and returns the time until it completes.
func (d *Disk) reserveBandwidth(bandwidth *Bandwidth, byteCount int) (delay time.Duration) {
	now := d.node.world.now
	for _, limit := range [...]*Bandwidth{bandwidth, d.Device} {
		if limit != nil {
			delay = max(delay, limit.reserveBytes(now, byteCount)-now)
		}
	}
	return delay
}

func (d *Disk) drawLatency(base time.Duration) time.Duration {
	return base + d.node.world.DrawDuration(d.MaxJitter)
}
