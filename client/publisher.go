package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/internal/clienthooks"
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

// PublisherOptions configures a Publisher. The zero value is a good default.
type PublisherOptions struct {
	// MaxBufferBytes is the amount of unacked payload at which writes block. 0 means
	// DefaultMaxBufferBytes, or DefaultMaxSpoolBytes with either directory.
	MaxBufferBytes int64
	// SpoolDirectory, if set, holds the session and its unacked chunks instead of memory. A later
	// Publisher with the same directory resumes that session. If the session was ended or replaced
	// and had no unacked bytes, it starts a new one. Otherwise see Publisher.Close.
	// While the directory cannot be written, chunks stay in memory: see PublisherStatus.DiskError.
	SpoolDirectory string
	// Input, if set, is the file that the caller writes to the Publisher, from its first byte on. If the
	// session of the SpoolDirectory already has a prefix of it, those bytes are skipped when they are
	// written again. That includes the last finished upload, so a repetition stores nothing, and fails if the
	// stream has had another session since. NewPublisher reads the whole file, to identify it.
	Input *io.SectionReader
	// OverflowDirectory, if set, holds the oldest chunks of a backlog above 32 MiB. Nothing there is
	// synced or outlives the Publisher, and any number may share it. It excludes SpoolDirectory.
	// If it cannot be written at the start, a MaxBufferBytes that is not 0 applies to memory.
	OverflowDirectory string
	// IsLive says that the input cannot be read again. The Publisher then retries until Timeout what it
	// otherwise takes for a wrong configuration before its first connection: an untrusted certificate,
	// the absence of all Config.Interfaces, and the refusal of a token from Config.GetToken.
	IsLive bool
	// MaxBacklog, if not 0, makes writes block while UnackedDuration exceeds it, and paces them at the
	// uplink's rate before that. It is for an encoder that lowers its bitrate when its output blocks. Writes
	// then block during an outage too, so a live encoder loses what it cannot queue. It is at least MinMaxBacklog.
	MaxBacklog time.Duration
	// LiveFirst lets new video overtake a backlog that would take over 3 s to clear, for readers with
	// ReaderOptions.Live. It needs chunks with protocol.FlagKeyframe. The Publisher keeps that video until the backlog
	// has cleared, so give it a directory: from half of MaxBufferBytes on, nothing overtakes. MaxBacklog and the
	// recommended bitrate then go by PublisherStatus.LiveDelay. The flags protocol.LiveFirstFlags are dropped.
	LiveFirst bool
	// Timeout, if not 0, stops the Publisher after this long without progress. Its error then
	// has the code of the last failure.
	Timeout time.Duration

	// The callbacks are optional. They run on several goroutines, and must neither block nor
	// call a method other than GetStatus.

	// OnResume reports that a node has taken over the stream.
	OnResume func(ResumeEvent)
	// OnAck reports each increase of the acked offset.
	OnAck func(protocol.Offset)
	// OnDisconnect reports a lost or abandoned connection, or a failed round of attempts.
	OnDisconnect func(error)
	// OnBufferFull reports a write that blocks at MaxBufferBytes.
	OnBufferFull func()

	hooks clienthooks.Hooks
}

func init() {
	clienthooks.AttachHooks = func(options any, hooks clienthooks.Hooks) { options.(*PublisherOptions).hooks = hooks }
}

// ResumeEvent describes a completed takeover.
type ResumeEvent struct {
	Node     string
	Endpoint Endpoint
	Epoch    protocol.Epoch
	// Offset is the committed offset, from which the stream continues.
	Offset  protocol.Offset
	Attempt uint32
}

// PublisherStatus is a snapshot of a Publisher.
type PublisherStatus struct {
	// IsConnected is set from a Resume until that connection ends.
	IsConnected bool
	// LastResume is the zero value before the first takeover.
	LastResume  ResumeEvent
	AckedOffset protocol.Offset
	// AckedBytes counts the bytes acked to this Publisher.
	AckedBytes   int64
	UnackedBytes int64
	// UnackedDuration is the time since the oldest unacked byte was written.
	UnackedDuration time.Duration
	// LiveDelay is the age of the oldest byte that live readers wait for. Only PublisherOptions.LiveFirst makes it
	// less than UnackedDuration.
	LiveDelay    time.Duration
	IsBufferFull bool
	// IsBacklogFull is set while writes block for PublisherOptions.MaxBacklog.
	IsBacklogFull bool
	// RecommendedBitsPerSecond is the rate of writes at which the backlog clears and stays small, or 0
	// while no limit is known. It counts all tracks and their container. An encoder should follow it
	// every second, up to its own maximum.
	RecommendedBitsPerSecond int64
	// UplinkBitsPerSecond is the sum over Paths. While UnackedDuration grows it is all that the uplink
	// and the node accept, and an encoder catches up only at a bitrate below it.
	UplinkBitsPerSecond int64
	// Paths has an entry for each of Config.Interfaces, or one for the system's route.
	Paths []PathStatus
	// LastError is the latest failure since the last progress, or nil.
	LastError error
	// DiskError is set while the spool or overflow directory cannot be written. The Publisher then
	// keeps up to DefaultMaxBufferBytes in memory, and tries the directory again every second.
	DiskError error
	// HasSpoolGap reports that the previous Publisher of the spool directory stopped with a DiskError,
	// so what it held in memory is lost. This one delivers the spool, and then starts a new session.
	HasSpoolGap bool
	// RecoveredBytes counts the bytes, acked or not, that earlier Publishers wrote to the spool directory
	// without ending the stream. RepeatedBytes of them are a prefix of PublisherOptions.Input.
	RecoveredBytes, RepeatedBytes int64
}

// writeMark says that the bytes below end, back to the previous mark, were written at writtenAt, by clock.Read.
type writeMark struct {
	end       position
	writtenAt time.Time
}

// Publisher appends one session to a stream. It keeps every chunk until it is acked, and resends
// from the committed offset after each reconnect. It is safe for concurrent use.
type Publisher struct {
	stream    string
	config    Config
	options   PublisherOptions
	connector *connector // Belongs to maintainConnection.
	store     spool.Store
	clock     clock.WriteClock
	// At most one of spool and overflow is set. It is the disk of store, and diskRequests wakes its worker.
	spool        *spool.Spool
	overflow     *spool.Overflow
	diskRequests chan struct{}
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
	// hasContinuousInput is set by ExpectContinuousInput. activeAt is the time of that call or of the last ack.
	hasContinuousInput bool
	activeAt           time.Time
	// wasSessionRefused makes later sessions wait for a quorum read.
	wasSessionRefused bool
	// wasRedirected lasts until the next Resume, so that a start follows at most one redirect.
	wasRedirected bool
	// stalledSince is zero while the Publisher is connected and waits for nothing.
	stalledSince time.Time
	// receivedPosition is the maximum of the acked position plus the bytes that a node had of the next chunk.
	receivedPosition position
	// progressed is closed at the next ack, sync or overflow. It is nil while nobody waits.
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

// NewPublisher starts a session that appends to stream, and replaces its current publisher if it
// has one. It connects in the background. The caller must call Close.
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
		return p.finalizeStore()
	})
	p.workers.Go(func() { p.stop(p.maintainConnection()) })
	if p.spool != nil {
		p.workers.Go(func() { p.stop(p.maintainSpool()) })
		p.workers.Go(p.persistAcks)
	}
	if p.overflow != nil {
		p.workers.Go(p.maintainOverflow)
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
	if err != nil {
		return err
	}
	defer p.releaseWriteSlot()
	// isEnding and writtenPosition change only under both the slot and the mutex.
	if p.isEnding {
		return ErrClosed
	}
	err = p.waitUntil(ctx, func() bool { return !p.isBufferFull() }, p.options.OnBufferFull)
	if err != nil {
		return err
	}
	err = p.waitUntil(ctx, func() bool { return !p.isBacklogFull() }, nil)
	if err != nil {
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
	return nil
}

// Flush waits until every byte written before the call is acked.
func (p *Publisher) Flush(ctx context.Context) error {
	p.mutex.Lock()
	target := p.writtenPosition
	p.mutex.Unlock()
	return p.waitUntil(ctx, func() bool { return p.session.AckedPosition >= target }, nil)
}

// End waits until every byte is acked and the stream is ended.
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
// in a spool directory from which the session can resume. Without a spool it discards unacked bytes
// and returns ErrUnackedBytes, so call End or Flush first.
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

// GetStatus returns the current state.
func (p *Publisher) GetStatus() PublisherStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status := p.status
	status.AckedOffset, status.UnackedBytes, status.IsBufferFull = p.session.AckedOffset, p.countUnackedBytes(), p.isBufferFull()
	status.UnackedDuration, status.Paths = p.getUnackedDuration(), p.listPaths()
	liveBytes, liveDelay := p.getLiveBacklog()
	status.LiveDelay, status.IsBacklogFull, status.RecommendedBitsPerSecond = liveDelay, p.isBacklogFull(), p.advisor.RecommendBitrate(liveBytes, liveDelay)
	for _, path := range status.Paths {
		status.UplinkBitsPerSecond += path.BitsPerSecond
	}
	return status
}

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

// waitUntil evaluates isSatisfied under the mutex after each ack, sync or overflow. It calls onBlock, if not nil,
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

func (p *Publisher) recordWrite(chunk protocol.Chunk) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	end, now := chunk.End(), clock.Read()
	p.recordNewInput(chunk.ChunkHeader)
	if p.planner != nil {
		p.planner.RecordWrite(chunk)
	}
	p.writtenPosition = end
	p.updateSendablePosition()
	if p.spool != nil || p.overflow != nil && p.store.CountMemoryBytes() > overflowThresholdBytes {
		sendWakeup(p.diskRequests)
	}
	if last := len(p.writeMarks) - 1; last >= 0 && now.Sub(p.writeMarks[last].writtenAt) < writeMarkInterval {
		p.writeMarks[last].end = end
	} else {
		p.writeMarks = append(p.writeMarks, writeMark{end, now})
	}
	p.announceWork()
}

func (p *Publisher) enforceTimeout() {
	getStallStart := func() time.Time {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return cmp.Or(p.stalledSince, time.Now())
	}
	defer watchTimeout(p.options.Timeout, getStallStart, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.stop(newNoProgressError(p.options.Timeout, p.status.LastError))
	})()
	<-p.Done()
}

// The remaining methods require the mutex.

func (p *Publisher) countUnackedBytes() int64 {
	return int64(p.writtenPosition - p.session.AckedPosition)
}

func (p *Publisher) getUnackedDuration() time.Duration {
	if len(p.writeMarks) == 0 {
		return 0
	}
	return clock.MeasureAge(p.writeMarks[0].writtenAt)
}

// isSessionUnused reports that no unacked chunk was sent in this session. None is until a Resume.
func (p *Publisher) isSessionUnused() bool { return !p.session.HasResumed || p.isSpooledSessionIdle }

// hasConnected reports whether this Publisher, as opposed to its session, has received a Resume.
func (p *Publisher) hasConnected() bool { return p.status.LastResume != ResumeEvent{} }

func (p *Publisher) isBufferFull() bool {
	return p.countUnackedBytes() >= p.options.MaxBufferBytes || p.store.Disk != nil && p.store.CountMemoryBytes() >= p.maxMemoryBytes
}

func (p *Publisher) isBacklogFull() bool {
	if p.options.MaxBacklog == 0 {
		return false
	}
	byteCount, age := p.getLiveBacklog()
	return p.advisor.IsBacklogFull(byteCount, age, p.options.MaxBacklog)
}

func (p *Publisher) announceWork() {
	p.updateStall()
	if p.current != nil {
		p.current.handleWork()
	}
}

func (p *Publisher) updateStall() {
	if p.status.IsConnected && p.countUnackedBytes() == 0 && !p.isEnding {
		p.stalledSince, p.status.LastError = time.Time{}, nil
	} else if p.stalledSince.IsZero() {
		p.stalledSince = time.Now()
	}
}

// recordPartialChunk counts byteCount bytes of the first unacked chunk as progress, unless a node had as many before.
func (p *Publisher) recordPartialChunk(byteCount int) {
	if received := p.session.AckedPosition + position(byteCount); byteCount > 0 && received > p.receivedPosition {
		p.receivedPosition, p.stalledSince = received, time.Now()
	}
}

// checkAck rejects an offset that would leave a gap or skip bytes.
func (p *Publisher) checkAck(committed protocol.Offset) error {
	if committed < p.session.AckedOffset {
		return protocol.Errorf(protocol.CodeDataLoss, "committed_offset=%d is below acked_offset=%d", committed, p.session.AckedOffset)
	}
	if written := p.session.AckedOffset + protocol.Offset(p.countUnackedBytes()); committed > written {
		return protocol.Errorf(protocol.CodeBadOffset, "committed_offset=%d is above written_offset=%d", committed, written)
	}
	return nil
}

// applyAck requires an offset above the acked one that passed checkAck.
func (p *Publisher) applyAck(committed protocol.Offset) {
	ackedBytes, livePosition := committed-p.session.AckedOffset, p.getLivePosition()
	p.session.AckedOffset = committed
	p.session.AckedPosition += ackedBytes
	p.status.AckedBytes += int64(ackedBytes)
	p.activeAt = time.Now()
	p.recordLiveProgress(livePosition)
	p.store.ReleaseChunks(p.session)
	sendWakeup(p.ackWakeups)
	for len(p.writeMarks) > 0 && p.writeMarks[0].end <= p.session.AckedPosition {
		p.writeMarks = p.writeMarks[1:]
	}
	p.recordProgress()
}

func (p *Publisher) recordProgress() {
	p.stalledSince, p.status.LastError = time.Time{}, nil
	p.updateStall()
	p.wakeWaiters()
}

func (p *Publisher) wakeWaiters() {
	if p.progressed != nil {
		close(p.progressed)
		p.progressed = nil
	}
}
