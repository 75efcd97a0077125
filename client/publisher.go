package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/internal/core/bitrate"
	"github.com/covey-live/baton/internal/core/livefirst"
	"github.com/covey-live/baton/protocol"
)

const (
	// DefaultMaxBufferBytes holds 89 s of a 6 Mbps stream. It also limits the memory of a Publisher
	// whose directory cannot be written.
	DefaultMaxBufferBytes = 64 << 20
	// DefaultMaxSpoolBytes holds 95 minutes of a 6 Mbps stream.
	DefaultMaxSpoolBytes = 4 << 30
	// MinMaxBacklog exceeds the usual time to an ack, below which the limit would throttle a good uplink.
	MinMaxBacklog = time.Second

	// maxWriteChunkBytes limits the chunks that Write makes. A drop wastes at most one partial
	// chunk, and this size takes 1 s at 2 Mbps.
	maxWriteChunkBytes = 256 << 10
	// writeMarkInterval is the resolution of PublisherStatus.UnackedDuration.
	writeMarkInterval = clock.Resolution
)

// errEnded is the cause with which a Publisher stops after success.
var errEnded = fmt.Errorf("the stream is ended: %w", ErrClosed)

// Publisher appends one session to a stream. It keeps every chunk until it is acked, and resends
// from the committed offset after each reconnect. It is safe for concurrent use.
type Publisher struct {
	stream    string
	config    Config
	options   PublisherOptions
	connector *connector // Belongs to maintainConnection.
	store     spool.Store
	clock     clock.WriteClock
	// At most one of spool and writeBehind is set. It is the disk of store, and diskRequests wakes its worker.
	spool        *spool.Spool
	writeBehind  *spool.WriteBehind
	diskRequests chan struct{}
	// syncs serves the spools of options.StateDirectory. predecessor is set while it delivers one of an earlier run.
	syncs       *spool.DeferredSyncs
	predecessor atomic.Pointer[Publisher]
	// maxMemoryBytes blocks writes while that disk is slow or failing.
	maxMemoryBytes int64
	// spoolSlot is a mutex that orders the appends to spool.
	spoolSlot  chan struct{}
	ackWakeups chan struct{}
	// inputHash has the bytes of input. It is nil without a spool or options.Input. writeSlot guards both.
	input     spool.InputRecord
	inputHash hash.Hash

	// ctx ends when the Publisher stops. Its cause is the error of all later calls.
	ctx        context.Context
	stop       context.CancelCauseFunc
	workers    sync.WaitGroup
	closeStore func() error

	// writeSlot is a mutex that orders writes, End and Close, and can be awaited with a context.
	writeSlot chan struct{}
	// isClosed is set by closeStore. writeSlot guards it.
	isClosed bool
	// maxChunkBytes is the largest payload so far. It changes only under writeSlot.
	maxChunkBytes atomic.Uint32
	// remainingRepeatedBytes are still to be skipped. writeSlot guards it.
	remainingRepeatedBytes int64

	mutex           sync.Mutex
	session         spool.Session
	writtenPosition position
	writeMarks      []writeMark
	isEnding        bool
	status          PublisherStatus
	// sendablePosition is the end of the chunks that may be sent, and syncedPosition of those that the spool has synced.
	sendablePosition, syncedPosition position
	// recoveredPosition is the end of the chunks that earlier processes left in the spool.
	recoveredPosition position
	// isSpooledSessionIdle is set until the first Resume, if the spool had no unacked chunk.
	isSpooledSessionIdle bool
	// isRecovering is set until the backlogs of earlier runs in options.StateDirectory are delivered or given up.
	isRecovering bool
	// sessionFinishedAt is when the last byte of a recovered session was acked that can take no more.
	sessionFinishedAt time.Time
	// hasCheckedBroadcast is set by checkBroadcast, for one session of a predecessor. A disconnect before the first Resume clears it.
	hasCheckedBroadcast bool
	// hasRequestedTakeover is set by the first Hello with a resume token. That may have taken the stream, even if no Resume arrives.
	hasRequestedTakeover bool
	// hasContinuousInput is set by ExpectContinuousInput. activeAt is the time of that call or of the last ack.
	hasContinuousInput bool
	activeAt           time.Time
	// wasSessionRefused makes later sessions wait for a quorum read.
	wasSessionRefused bool
	// isSparse is that of the latest Advice. It outlasts an attempt, because the next node is busiest before its first Advice.
	isSparse bool
	// wasRedirected lasts until the next Resume, so that a start follows at most one redirect.
	wasRedirected bool
	// stalledSince is zero while the Publisher is connected and waits for nothing.
	stalledSince time.Time
	// receivedPosition is the maximum of the acked position plus the bytes that a node had of the next chunk.
	receivedPosition position
	// progressed is closed at the next ack or change of the disk. It is nil while nobody waits.
	progressed chan struct{}
	current    *attempt
	advisor    bitrate.Advisor
	// planner is nil without PublisherOptions.LiveFirst.
	planner *livefirst.Planner
	// pathHistories is nil before the first attempt on a network.
	pathHistories []pathHistory
	// network ends with ctx, or when NotifyNetworkChange replaces it.
	network      context.Context
	leaveNetwork context.CancelCauseFunc
}

// NewPublisher returns a Publisher that appends to stream. Its first byte starts a session, which replaces the
// stream's current publisher. Until then it only checks the servers and the token, in the background. The caller must call Close.
func NewPublisher(config Config, stream string, options PublisherOptions) (*Publisher, error) {
	return newPublisher(config, stream, options, spool.OSFileSystem)
}

func newPublisher(config Config, stream string, options PublisherOptions, files spool.FileSystem) (*Publisher, error) {
	err := protocol.ValidateStreamName(stream)
	if err != nil {
		return nil, err
	}
	if options.MaxBufferBytes < 0 || options.Timeout < 0 {
		return nil, fmt.Errorf("buffer size %d and timeout %v must not be negative", options.MaxBufferBytes, options.Timeout)
	}
	if options.MaxBacklog != 0 && options.MaxBacklog < MinMaxBacklog {
		return nil, fmt.Errorf("the maximum backlog is %v, expected at least %v", options.MaxBacklog, MinMaxBacklog)
	}
	connector, err := newConnectorForInput(config, options.IsLive)
	if err != nil {
		return nil, err
	}
	p := &Publisher{stream: stream, config: connector.config, options: options, connector: connector, writeSlot: make(chan struct{}, 1), stalledSince: time.Now()}
	p.clock = clock.NewWriteClock()
	err = p.openStore(files)
	if err != nil {
		return nil, err
	}
	if options.LiveFirst {
		p.planner = livefirst.NewPlanner(p.session.HasResumed && p.countUnackedBytes() > 0)
	}
	p.ctx, p.stop = context.WithCancelCause(context.Background())
	p.network, p.leaveNetwork = context.WithCancelCause(p.ctx)
	p.closeStore = sync.OnceValue(func() error {
		p.writeSlot <- struct{}{}
		defer p.releaseWriteSlot()
		p.isClosed = true
		return p.finalizeStore()
	})
	p.workers.Go(func() { p.stop(p.maintainConnection()) })
	if p.spool != nil {
		p.workers.Go(func() { p.stop(p.maintainSpool()) })
		p.workers.Go(p.persistAcks)
	}
	if p.writeBehind != nil {
		p.workers.Go(p.followWriteBehind)
	}
	if options.Timeout > 0 {
		p.workers.Go(p.enforceTimeout)
	}
	return p, nil
}

// Write implements io.Writer. It copies data into one or more chunks, and returns before they are
// acked. It blocks while the buffer is full.
func (p *Publisher) Write(data []byte) (int, error) {
	count := 0
	for payload := range slices.Chunk(data, maxWriteChunkBytes) {
		err := p.WriteChunk(context.Background(), bytes.Clone(payload), 0, 0)
		if err != nil {
			return count, err
		}
		count += len(payload)
	}
	return count, nil
}

// WriteChunk appends one chunk of 1 to protocol.MaxPayloadBytes bytes, and returns before it is
// acked. It blocks while the buffer is full, and only a blocked call observes ctx. The caller must not
// modify payload afterwards. In a spool directory without a DiskError, the chunk then survives a crash
// of the process; see Sync for a power loss. The chunk's time is that of this call, or up to 5 s earlier
// if timestamp says so.
func (p *Publisher) WriteChunk(ctx context.Context, payload []byte, timestamp time.Duration, flags protocol.ChunkFlags) error {
	if len(payload) == 0 || len(payload) > protocol.MaxPayloadBytes {
		return fmt.Errorf("payload has %d bytes, expected 1 to %d", len(payload), protocol.MaxPayloadBytes)
	}
	receivedAt := p.clock.ReadMilliseconds()
	err := p.acquireWriteSlot(ctx)
	if err != nil && p.keepsLateWrites() {
		p.writeSlot <- struct{}{}
	} else if err != nil {
		return err
	}
	defer p.releaseWriteSlot()
	// isEnding and writtenPosition change only under both the slot and the mutex.
	if p.isEnding || p.isClosed {
		return ErrClosed
	}
	err = p.waitUntil(ctx, func() bool { return !p.isBufferFull() }, p.options.OnBufferFull)
	if err == nil {
		err = p.waitUntil(ctx, func() bool { return !p.isBacklogFull() }, nil)
	}
	if err != nil && !p.keepsLateWrites() {
		return err
	}
	chunk := protocol.NewChunk(p.writtenPosition, p.skipRepeatedBytes(payload))
	if chunk.Length == 0 {
		return nil
	}
	chunk.Timestamp, chunk.Time = timestamp, receivedAt
	if len(chunk.Payload) == len(payload) { // The flags describe the first byte.
		chunk.Flags = flags
	}
	if p.spool != nil {
		err := p.recordInput(chunk)
		if err != nil {
			return err
		}
		if chunk.Offset == p.recoveredPosition && p.spool.HasGap && p.status.RepeatedBytes == 0 {
			chunk.Flags |= protocol.FlagDiscontinuity
		}
	}
	p.storeChunk(chunk)
	p.maxChunkBytes.Store(max(p.maxChunkBytes.Load(), chunk.Length))
	p.recordWrite(chunk)
	if p.writeBehind != nil {
		p.writeBehind.WaitForChunks(maxSpoolWait)
	}
	return nil
}

// keepsLateWrites reports that the Publisher has stopped, and still takes chunks for its spool.
func (p *Publisher) keepsLateWrites() bool {
	return p.options.hooks.KeepsLateWrites && p.store.Disk != nil && p.options.Input == nil && p.Err() != nil
}

// Flush waits until every byte written before the call is acked.
func (p *Publisher) Flush(ctx context.Context) error {
	p.mutex.Lock()
	target := p.writtenPosition
	p.mutex.Unlock()
	return p.waitUntil(ctx, func() bool { return p.session.AckedPosition >= target && !p.isRecovering }, nil)
}

// End waits until every byte is acked and the stream is ended. A Publisher that has had no byte ends nothing.
func (p *Publisher) End(ctx context.Context) error {
	err := p.acquireWriteSlot(ctx)
	if err == nil {
		p.mutex.Lock()
		p.isEnding = true
		p.wakeWaiters()
		p.announceWork()
		p.mutex.Unlock()
		p.releaseWriteSlot()
		err = p.waitUntil(ctx, p.isEnded, nil)
	}
	if p.isEnded() {
		return nil
	}
	return err
}

// Close disconnects without ending the stream. It returns nil only if every byte is acked, or is
// in a spool directory from which the session can resume. Otherwise it returns ErrUnackedBytes, so call
// End or Flush first. With a state directory it exports the unacked bytes, and the error names the files. Those that
// no directory holds stay available from ListUnackedPayloads.
//
// After session_replaced, stream_ended or ErrSpoolDamaged the session cannot resume. Close then does
// what ExportSpool does, and names the files in an error that wraps ErrUnackedBytes. After data_loss,
// stale_attempt or bad_offset it returns ErrUnackedBytes too, and leaves the spool for ExportSpool.
func (p *Publisher) Close() error {
	p.stop(ErrClosed)
	p.workers.Wait()
	return p.closeStore()
}

// Done is closed when the Publisher stops: after End, Close, or a failure that no retry can fix.
func (p *Publisher) Done() <-chan struct{} { return p.ctx.Done() }

// Err returns why the Publisher stopped, or nil while it runs.
func (p *Publisher) Err() error { return context.Cause(p.ctx) }

func (p *Publisher) isEnded() bool { return errors.Is(p.Err(), errEnded) }

func (p *Publisher) acquireWriteSlot(ctx context.Context) error {
	err := p.Err()
	if err != nil {
		return err
	}
	select {
	case p.writeSlot <- struct{}{}:
		return nil
	default:
	}
	select {
	case p.writeSlot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-p.Done():
		return p.Err()
	}
}

func (p *Publisher) releaseWriteSlot() { <-p.writeSlot }

// waitUntil evaluates isSatisfied under the mutex after each ack or change of the disk. It calls onBlock, if not nil,
// before it first blocks.
func (p *Publisher) waitUntil(ctx context.Context, isSatisfied func() bool, onBlock func()) error {
	for {
		stopError := p.Err()
		p.mutex.Lock()
		if isSatisfied() {
			p.mutex.Unlock()
			return nil
		}
		if p.progressed == nil {
			p.progressed = make(chan struct{})
		}
		progressed := p.progressed
		p.mutex.Unlock()
		if stopError != nil {
			return stopError
		}
		if onBlock != nil {
			onBlock()
			onBlock = nil
		}
		select {
		case <-progressed:
		case <-p.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// The remaining methods require the mutex.

// isSessionUnused reports that no unacked chunk was sent in this session. None is until a Resume.
func (p *Publisher) isSessionUnused() bool { return !p.session.HasResumed || p.isSpooledSessionIdle }

// hasConnected reports whether this Publisher, as opposed to its session, has received a Resume.
func (p *Publisher) hasConnected() bool { return p.status.LastResume != ResumeEvent{} }

func (p *Publisher) announceWork() {
	p.updateStall()
	if p.current != nil {
		p.current.handleWork()
	}
}

func (p *Publisher) wakeWaiters() {
	if p.progressed != nil {
		close(p.progressed)
		p.progressed = nil
	}
}
