package client

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/protocol"
)

const (
	// responseHeaderTimeout covers a quorum read and the takeover of a stream whose owner is dead.
	responseHeaderTimeout = 6 * time.Second
	// provenLinkAge exceeds the 10 s for which a node that cannot read still sends heartbeats.
	provenLinkAge = 15 * time.Second
	// maxRejectedFrames is the number of invalid frames at one offset after which a Reader fails.
	// Until then it reads that offset again through another node.
	maxRejectedFrames = 3
	// paddingChunkCount of the largest chunks are about half of the backlog after a move.
	paddingChunkCount = 4
)

var errReadTimeout = errors.New("ReaderOptions.Timeout has passed")

// invalidFrameError marks an error that the Reader found, as opposed to one that a node reported.
type invalidFrameError struct{ error }

func (e invalidFrameError) Unwrap() error { return e.error }

// ReaderOptions configures a Reader.
type ReaderOptions struct {
	// Offset is the first byte to read.
	Offset protocol.Offset
	Range  ReadRange
	// Follow waits for the stream to exist, and for new bytes until the broadcast that is the latest
	// at the first connection ends. If that times out, the error after its last byte has
	// protocol.CodeIncomplete. Without Follow, the Reader stops at the committed offset.
	Follow bool
	// Live, with Follow, starts at the latest keyframe and stays with the newest committed video. It skips the
	// backlog of a publisher with PublisherOptions.LiveFirst, and what this Reader is over 3 s behind. The chunk
	// after a skip has protocol.FlagDiscontinuity. UsesLiveLog is the same without the second kind of skip.
	// With Live, the Reader receives up to 64 MiB ahead, and the callbacks run on another goroutine, also between calls.
	Live, UsesLiveLog bool
	// Timeout, if not 0, fails a read after this long without progress. Following an idle stream
	// on a working connection counts as progress. The error has the code of the last failure.
	Timeout time.Duration
	// OnStart, if set, reports the offset of the first byte, once and before that byte is returned.
	OnStart func(protocol.Offset)
	// OnConnect, if set, reports each node that starts to serve the read.
	OnConnect func(Endpoint)
	// OnDisconnect, if set, reports each failure, including a chunk that was rejected.
	OnDisconnect func(error)
}

// Reader reads the committed bytes of a stream in order, and changes nodes as needed.
// Only Close may be called concurrently with another method.
type Reader struct {
	partialChunk frameProgress

	stream  string
	options ReaderOptions
	// ctx ends at Close.
	ctx  context.Context
	stop context.CancelCauseFunc
	// unread is the rest of the last chunk that Read took.
	unread        []byte
	maxChunkBytes atomic.Int64
	// readerID is that of the latest protocol.Advice.
	readerID atomic.Uint32
	// pending gets the result of a receive that has outlasted its ReadChunk call, or is nil.
	pending chan receiveResult
	// queue replaces pending with ReaderOptions.Live.
	queue *liveQueue

	mutex     sync.Mutex // Held during a receive.
	connector *connector
	link      *dial.Link
	body      io.Reader
	openedAt  time.Time
	// hasHeartbeat refers to body.
	hasHeartbeat bool
	// supervisor and stopSupervisor are set with body. successor is a link that the last supervisor opened.
	supervisor     *supervisor
	stopSupervisor func(cause error)
	successor      *dial.Link
	// offset is the first byte not yet returned. It is a chunk boundary once hasChunk is set.
	offset     protocol.Offset
	hasStarted bool
	hasChunk   bool
	isComplete bool
	// epoch is that of the last chunk, which a live read needs besides offset.
	epoch protocol.Epoch
	// broadcastOffset is the first protocol.BroadcastOffsetHeader that a node sent.
	broadcastOffset string
	// rejectedCount counts the invalid frames since the last valid chunk.
	rejectedCount int
}

type receiveResult struct {
	chunk protocol.Chunk
	err   error
}

// NewReader returns a Reader, which connects at its first read. The caller must call Close.
func NewReader(config Config, stream string, options ReaderOptions) (*Reader, error) {
	liveError := options.normalizeLive()
	err := errors.Join(protocol.ValidateStreamName(stream), liveError, options.Range.validate(options.Offset))
	if err != nil {
		return nil, err
	}
	connector, err := newConnector(config)
	if err != nil {
		return nil, err
	}
	r := &Reader{stream: stream, options: options, connector: connector, offset: options.Offset}
	r.ctx, r.stop = context.WithCancelCause(context.Background())
	if options.Live {
		r.queue = newLiveQueue(r.receiveNext)
	}
	return r, nil
}

// Read implements io.Reader. It starts exactly at ReaderOptions.Offset.
func (r *Reader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		chunk, err := r.ReadChunk(context.Background())
		if err != nil {
			return 0, err
		}
		r.unread = r.slicePayload(chunk)
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// ReadChunk returns the next whole chunk, or io.EOF after the last. The first chunk contains
// ReaderOptions.Offset, and may start before it. After an error it may be called again.
// If ctx ends first, the Reader keeps connecting and receiving that chunk for the next call, so a
// caller may poll with any deadline. The callbacks may then run between calls.
func (r *Reader) ReadChunk(ctx context.Context) (protocol.Chunk, error) {
	if r.ctx.Err() != nil {
		return protocol.Chunk{}, ErrClosed
	}
	if r.queue != nil {
		return r.queue.takeChunk(ctx)
	}
	if r.pending == nil {
		if ctx.Done() == nil {
			return r.receiveNext()
		}
		pending := make(chan receiveResult, 1)
		r.pending = pending
		go func() {
			chunk, err := r.receiveNext()
			pending <- receiveResult{chunk, err}
		}()
	}
	select {
	case result := <-r.pending:
		r.pending = nil
		return result.chunk, result.err
	case <-ctx.Done():
		return protocol.Chunk{}, context.Cause(ctx)
	}
}

func (r *Reader) receiveNext() (protocol.Chunk, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return protocol.Chunk{}, ErrClosed
	}
	if end := r.options.Range.EndOffset; r.isComplete || r.hasStarted && end != 0 && r.offset >= end {
		return protocol.Chunk{}, io.EOF
	}
	return r.receiveWithRetries(r.ctx)
}

// Close releases the connection, and makes a pending read return ErrClosed.
func (r *Reader) Close() error {
	r.stop(ErrClosed)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeLink(ErrClosed)
	r.closeSuccessor()
	return nil
}

func (r *Reader) receiveWithRetries(ctx context.Context) (protocol.Chunk, error) {
	defer r.closeSuccessor()
	var lastError error
	timedCtx, cancel := r.startTimeout(ctx)
	defer func() { cancel() }()
	for {
		chunk, err := r.attemptRead(ctx, timedCtx)
		if err == nil || r.isComplete {
			return chunk, err
		}
		if r.link != nil {
			err = r.link.ExplainError(err)
		}
		if r.options.Follow && r.body != nil && r.wasIdle(err) {
			cancel()
			timedCtx, cancel = r.startTimeout(ctx)
		}
		failed := r.link
		r.closeLink(err)
		r.connector.recordFailure(failed, err)
		if ctx.Err() != nil {
			return protocol.Chunk{}, context.Cause(ctx)
		}
		if errors.Is(err, errReadTimeout) {
			return protocol.Chunk{}, newNoProgressError(r.options.Timeout, lastError)
		}
		lastError = addErrorCode(err)
		if r.options.OnDisconnect != nil {
			r.options.OnDisconnect(lastError)
		}
		if !r.shouldRetry(err) {
			return protocol.Chunk{}, lastError
		}
	}
}

// wasIdle reports whether the body that err has ended was only waiting for the stream. A node that
// cannot read sends heartbeats too, and then an error.
func (r *Reader) wasIdle(err error) bool {
	reported := findNodeError(err)
	if reported == nil || time.Since(r.openedAt) > provenLinkAge {
		return true
	}
	code := reported.Code
	return r.hasHeartbeat && (code == protocol.CodeDraining || code == protocol.CodeOverloaded || isTokenCode(code))
}

func (r *Reader) shouldRetry(err error) bool {
	if isError[invalidFrameError](err) {
		r.rejectedCount++
		return r.rejectedCount < maxRejectedFrames
	}
	if protocol.GetCode(err) == protocol.CodeNotFound {
		return r.options.Follow && !r.connector.hasSucceeded
	}
	return r.connector.isRetryable(err)
}

// startTimeout returns a context that ends with errReadTimeout after ReaderOptions.Timeout.
func (r *Reader) startTimeout(ctx context.Context) (context.Context, func()) {
	if r.options.Timeout <= 0 {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	startedAt := time.Now()
	stop := watchTimeout(r.options.Timeout, func() time.Time { return r.partialChunk.getProgressTime(startedAt) }, func() { cancel(errReadTimeout) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// attemptRead connects if necessary, and returns the next chunk or the first error.
func (r *Reader) attemptRead(ctx, timedCtx context.Context) (protocol.Chunk, error) {
	if r.link == nil {
		err := r.openBody(timedCtx)
		if err != nil {
			return protocol.Chunk{}, err
		}
	}
	if !r.options.Follow {
		ctx = timedCtx
	} else if r.options.Timeout > 0 {
		current := r.link
		defer watchTimeout(r.options.Timeout+protocol.NodeHeartbeatInterval, current.GetLastReceivedAt, func() { current.CloseWithCause(errReadTimeout) })()
	}
	defer r.link.CloseOnCancel(ctx)()
	return r.receiveChunk()
}

func (r *Reader) receiveChunk() (protocol.Chunk, error) {
	for {
		body := r.body
		if r.options.Timeout > 0 && !r.options.Follow {
			body = r.partialChunk.startFrame(body, r.offset)
		}
		frame, err := protocol.ReadDelimitedFrame(body)
		if err == nil {
			err = r.checkFrame(frame)
		}
		if findNodeError(err) != nil {
			err = invalidFrameError{err}
		}
		if err != nil {
			return protocol.Chunk{}, err
		}
		switch frame := frame.(type) {
		case *protocol.Heartbeat:
			r.connector.recordSuccess()
			r.hasHeartbeat = true
		case *protocol.Advice:
			r.readerID.Store(frame.ReaderID)
			r.supervisor.handleFrame(frame)
		case *protocol.Chunk:
			r.connector.recordSuccess()
			r.offset, r.epoch, r.hasChunk, r.rejectedCount = frame.End(), frame.Epoch, true, 0
			r.maxChunkBytes.Store(max(r.maxChunkBytes.Load(), int64(frame.Length)))
			return *frame, nil
		case *protocol.Ended:
			r.isComplete = true
			r.closeLink(io.EOF)
			return protocol.Chunk{}, io.EOF
		case *protocol.Refuse:
			return protocol.Chunk{}, &frame.Error
		}
	}
}

func (r *Reader) checkFrame(frame protocol.Frame) error {
	switch frame := frame.(type) {
	case *protocol.Chunk:
		if r.isValidSkip(frame) {
			return nil
		}
		if frame.Offset > r.offset {
			return protocol.Errorf(protocol.CodeOffsetGap, "received a chunk at offset %d, expected %d", frame.Offset, r.offset)
		}
		if frame.End() <= r.offset || (r.hasChunk && frame.Offset != r.offset) {
			return protocol.Errorf(protocol.CodeOffsetOverlap, "received a chunk at offset %d, expected %d", frame.Offset, r.offset)
		}
	case *protocol.Ended:
		if frame.EndOffset > r.offset && !r.options.canSkip() {
			return protocol.Errorf(protocol.CodeOffsetGap, "the reply stops at offset %d, below end_offset=%d", r.offset, frame.EndOffset)
		}
	case *protocol.Heartbeat, *protocol.Advice, *protocol.Refuse:
	default:
		return protocol.Errorf(protocol.CodeMalformedFrame, "a read must not contain a frame of type %T", frame)
	}
	return nil
}
