package env

import (
	"errors"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Errors that stores wrap.
var (
	// ErrNotStored reports that no stored chunk contains the requested offset.
	ErrNotStored = errors.New("offset is not stored")
	// ErrCorrupt reports that stored bytes fail their checksum, or that the device or the filesystem
	// has lost them. No error but this one and ErrNotStored says anything about what is stored.
	ErrCorrupt = errors.New("stored data fails its checksum")
	// ErrUnreadable reports an I/O error, which may pass.
	ErrUnreadable = errors.New("stored data is unreadable for now")
	// ErrPersistentReadError accompanies an ErrUnreadable of FindEnd that has lasted long enough to be a bad block.
	ErrPersistentReadError = errors.New("the I/O error may be permanent")
	// ErrDiskFull reports a write that was refused for lack of space. Later writes may succeed.
	ErrDiskFull = errors.New("disk is full")
	// ErrQueueFull reports a request that was refused because too many are pending, or for lack of
	// file descriptors or memory. It had no effect, and may succeed later.
	ErrQueueFull = errors.New("disk queue is full")
	// ErrDiskFailed reports a failed write or sync. Every later write of this boot fails too (S7).
	ErrDiskFailed = errors.New("disk failed")
	// ErrWriteNotStarted accompanies ErrDiskFailed for a register write that followed the failure, and so had no effect.
	ErrWriteNotStarted = errors.New("the write was not started")
)

// ChunkStore holds chunks by (segment, offset). It enforces no protocol rule.
// Only synced chunks are visible to reads.
type ChunkStore interface {
	// Append stores chunks, replacing any at the same offsets of the segment, and calls done once
	// they are synced. The store must not read a pooled payload after that, nor return its
	// Buffer. Successful appends complete in call order, but a failure may be reported before
	// or after any other completion: a success says nothing about earlier appends.
	Append(key record.SegmentKey, chunks []protocol.Chunk, done func(error))
	// AppendDeferred is like Append, but may wait up to maxDelay for other appends to share the sync.
	AppendDeferred(key record.SegmentKey, chunks []protocol.Chunk, maxDelay time.Duration, done func(error))
	// StartSync ends the wait of all deferred appends.
	StartSync()
	// Read returns verified, contiguous chunks, starting with the one that contains from. It stops
	// at end, at a missing or corrupt chunk, or once it has maxBytes of payload or as many
	// chunks as the store allows. If the first chunk is missing or corrupt,
	// the error wraps ErrNotStored or ErrCorrupt.
	Read(key record.SegmentKey, from, end protocol.Offset, maxBytes int, done func([]protocol.Chunk, error))
	// ReadUncached is like Read, but reads the device even if the chunks are cached.
	ReadUncached(key record.SegmentKey, from, end protocol.Offset, maxBytes int, done func([]protocol.Chunk, error))
	// ReadHeaders is like Read for at most maxCount headers, and reads no payload.
	ReadHeaders(key record.SegmentKey, from, end protocol.Offset, maxCount int, done func([]protocol.ChunkHeader, error))
	// FindEnd returns the end of the contiguous chunks that begin at start, or start if there are
	// none. It excludes chunks known to be corrupt; with verify, it first reads them from the device and checks them.
	// With ErrUnreadable, the chunks reach the returned end and may continue there.
	FindEnd(key record.SegmentKey, start protocol.Offset, verify bool, done func(protocol.Offset, error))
	// FindEnds is FindEnd without verify for many segments. No other request waits behind it.
	FindEnds(starts []SegmentStart, done func([]protocol.Offset, error))
	// ListSegments returns, in order, at most maxCount keys above after that have stored chunks. It may
	// be slow after many deletions, and no other kind of request waits behind it.
	ListSegments(after record.SegmentKey, maxCount int, done func([]record.SegmentKey, error))
	// ListStreamSegments is ListSegments for after.Stream. Deletions of other streams do not slow it.
	ListStreamSegments(after record.SegmentKey, maxCount int, done func([]record.SegmentKey, error))
	// Delete removes the chunks of every earlier Append to the segment, and frees their space.
	Delete(key record.SegmentKey, done func(error))
	// GetHealth returns the current state of the disk.
	GetHealth() DiskHealth
	// GetSpareBytes returns the free space that additional copies may use. It is negative well before the disk is full.
	GetSpareBytes() int64
	// GetPosition returns the end of the appends that have completed.
	GetPosition() ChunkPosition
	// WatchDamage registers the only observer of the chunks that the store finds corrupt or missing. key
	// is nil if their segments are unknown; FindEnd then excludes those chunks. Before it returns, it reports what
	// start-up found, and any loss below previous, which is a position of an earlier boot.
	WatchDamage(previous ChunkPosition, observer func(key *record.SegmentKey))
}

// ChunkPosition orders the appends to a ChunkStore, across boots.
type ChunkPosition uint64

// SegmentStart is one lookup of ChunkStore.FindEnds.
type SegmentStart struct {
	Key   record.SegmentKey
	Start protocol.Offset
}

// DiskHealth says whether a disk should receive new segments.
type DiskHealth struct {
	Failed bool
	// IsStalled is set, together with Failed, while a read, write or sync does not return.
	IsStalled bool
	// IsWaitingForSpace is set while a database write waits because even the reserve is used. Reads still work.
	IsWaitingForSpace bool
	// Full is set while free space is below the reserve, before appends start to fail.
	Full bool
	// SyncLatency is the typical recent time from Append to its completion, or the age of the
	// oldest pending append if that is higher.
	SyncLatency time.Duration
}

// KeyValue is an entry of a RegisterStore. In a write, a nil Value deletes the key.
type KeyValue struct {
	Key   string
	Value []byte
}

// RegisterReader reads a RegisterStore. Each call is atomic, includes unsynced writes, and may wait
// for the disk.
type RegisterReader interface {
	// Get returns the value of key, or nil if it has none. The caller must not modify the value.
	Get(key string) ([]byte, error)
	// Scan returns, in order, the first maxCount entries with from <= key < end.
	Scan(from, end string, maxCount int) ([]KeyValue, error)
	// ScanReverse returns, in reverse order, the last maxCount entries with from <= key < end.
	ScanReverse(from, end string, maxCount int) ([]KeyValue, error)
}

// RegisterStore is the ordered key-value store of the lease layer. Its syncs never wait for media.
// A store found corrupt at start-up opens empty; it never opens with single entries missing.
type RegisterStore interface {
	// RegisterReader blocks the node. It serves start-up, and keys beside those that a Query just read.
	RegisterReader
	// Query runs query concurrently with the node's events, so the two may share no mutable state, and
	// then passes its error to done. After ErrQueueFull, query may not have run.
	Query(query func(RegisterReader) error, done func(error))
	// Write applies entries atomically, and calls done once they and all earlier writes are
	// synced or have reported their failure. A write that is refused with ErrQueueFull is never
	// visible, and may complete before earlier ones. Without entries it is a sync barrier.
	Write(entries []KeyValue, done func(error))
}
