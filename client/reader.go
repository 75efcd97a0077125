package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/covey-live/baton/protocol"
)

// responseHeaderTimeout covers a quorum read and the takeover of a stream whose owner is dead.
const responseHeaderTimeout = 4 * time.Second

// ReaderOptions configures a Reader.
type ReaderOptions struct {
	// Offset is the first byte to read.
	Offset protocol.Offset
	// Follow waits for the stream to exist, and for new bytes until it is ended. Otherwise the
	// Reader stops at the committed offset.
	Follow bool
	// Timeout, if not 0, fails a read after this long without a working connection. The error
	// has the code of the last failure.
	Timeout time.Duration
	// OnConnect, if set, reports each node that starts to serve the read.
	OnConnect func(Endpoint)
	// OnDisconnect, if set, reports each failure, including a chunk that was rejected.
	OnDisconnect func(error)
}

// Reader reads the committed bytes of a stream in order, and changes nodes as needed.
// Only Close may be called concurrently with another method.
type Reader struct {
	stream  string
	options ReaderOptions
	// ctx ends at Close.
	ctx  context.Context
	stop context.CancelFunc
	// unread is the rest of the last chunk that Read took.
	unread []byte

	mutex     sync.Mutex // Held during ReadChunk.
	connector *connector
	link      *link
	body      io.Reader
	// offset is the first byte not yet returned. It is a chunk boundary once hasChunk is set.
	offset     protocol.Offset
	hasChunk   bool
	isComplete bool
	// rejectedCount counts the invalid frames since the last valid chunk.
	rejectedCount int
}

// maxRejectedFrames is the number of invalid frames at one offset after which a Reader fails.
// Until then it reads that offset again through another node.
const maxRejectedFrames = 3

// NewReader returns a Reader, which connects at its first read. The caller must call Close.
func NewReader(config Config, stream string, options ReaderOptions) (*Reader, error) {
	if err := protocol.ValidateStreamName(stream); err != nil {
		return nil, err
	}
	connector, err := newConnector(config)
	if err != nil {
		return nil, err
	}
	r := &Reader{stream: stream, options: options, connector: connector, offset: options.Offset}
	r.ctx, r.stop = context.WithCancel(context.Background())
	return r, nil
}

// Read implements io.Reader. It starts exactly at ReaderOptions.Offset.
func (r *Reader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		chunk, err := r.ReadChunk(context.Background())
		if err != nil {
			return 0, err
		}
		r.unread = chunk.Payload[max(chunk.Offset, r.options.Offset)-chunk.Offset:]
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// ReadChunk returns the next whole chunk, or io.EOF after the last. The first chunk contains
// ReaderOptions.Offset, and may start before it. After an error it may be called again.
func (r *Reader) ReadChunk(ctx context.Context) (protocol.Chunk, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return protocol.Chunk{}, ErrClosed
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(r.ctx, func() { cancel(ErrClosed) })()
	for !r.isComplete {
		chunk, err := r.receiveWithRetries(ctx)
		if err != nil {
			return protocol.Chunk{}, err
		}
		if chunk != nil {
			return *chunk, nil
		}
	}
	return protocol.Chunk{}, io.EOF
}

// Close releases the connection, and makes a pending read return ErrClosed.
func (r *Reader) Close() error {
	r.stop()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeLink()
	return nil
}

// receiveWithRetries handles one valid frame, and returns it if it is a chunk.
func (r *Reader) receiveWithRetries(ctx context.Context) (*protocol.Chunk, error) {
	attemptCtx := ctx
	if r.options.Timeout > 0 {
		var cancel context.CancelFunc
		attemptCtx, cancel = context.WithTimeout(ctx, r.options.Timeout)
		defer cancel()
	}
	var lastError error
	for r.connector.waitBeforeRetry(attemptCtx) == nil {
		chunk, isRejected, err := r.receiveFrame(attemptCtx)
		if err == nil {
			r.connector.recordSuccess()
			return chunk, nil
		}
		if r.link != nil {
			err = r.link.explainError(err)
		}
		r.connector.recordFailure(r.link, err)
		r.closeLink()
		if attemptCtx.Err() != nil {
			break
		}
		lastError = addErrorCode(err)
		if r.options.OnDisconnect != nil {
			r.options.OnDisconnect(lastError)
		}
		if !r.shouldRetry(err, isRejected) {
			return nil, lastError
		}
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return nil, newNoProgressError(r.options.Timeout, lastError)
}

func (r *Reader) shouldRetry(err error, isRejected bool) bool {
	if isRejected {
		r.rejectedCount++
		return r.rejectedCount < maxRejectedFrames
	}
	if protocol.GetCode(err) == protocol.CodeNotFound {
		return r.options.Follow && !r.connector.hasSucceeded
	}
	return r.connector.isRetryable(err)
}

// receiveFrame sets isRejected if err is about an invalid frame, and not one that a node reported.
func (r *Reader) receiveFrame(ctx context.Context) (chunk *protocol.Chunk, isRejected bool, err error) {
	if r.link == nil {
		if err := r.openBody(ctx); err != nil {
			return nil, false, err
		}
	}
	defer r.link.closeOnCancel(ctx)()
	frame, err := protocol.ReadDelimitedFrame(r.body)
	if err != nil {
		return nil, findNodeError(err) != nil, err
	}
	switch frame := frame.(type) {
	case *protocol.Chunk:
		err := r.acceptChunk(frame.ChunkHeader)
		return frame, err != nil, err
	case *protocol.Heartbeat:
		return nil, false, nil
	case *protocol.Ended:
		if frame.EndOffset > r.offset {
			return nil, true, protocol.Errorf(protocol.CodeOffsetGap, "the reply stops at offset %d, below end_offset=%d", r.offset, frame.EndOffset)
		}
		r.isComplete = true
		r.closeLink()
		return nil, false, nil
	case *protocol.Refuse:
		return nil, false, &frame.Error
	default:
		return nil, true, protocol.Errorf(protocol.CodeMalformedFrame, "a read must not contain a frame of type %T", frame)
	}
}

func (r *Reader) acceptChunk(header protocol.ChunkHeader) error {
	if header.Offset > r.offset {
		return protocol.Errorf(protocol.CodeOffsetGap, "received a chunk at offset %d, expected %d", header.Offset, r.offset)
	}
	if header.End() <= r.offset || (r.hasChunk && header.Offset != r.offset) {
		return protocol.Errorf(protocol.CodeOffsetOverlap, "received a chunk at offset %d, expected %d", header.Offset, r.offset)
	}
	r.offset, r.hasChunk, r.rejectedCount = header.End(), true, 0
	return nil
}

func (r *Reader) openBody(ctx context.Context) (err error) {
	if r.link, err = r.connector.openLink(ctx, probeLiveness); err != nil {
		return err
	}
	defer r.link.closeOnTimeout(ctx, responseHeaderTimeout+2*r.link.roundTrip)()
	path := fmt.Sprintf("/v1/streams/%s/data?format=chunks&offset=%d&follow=%t", r.stream, r.offset, r.options.Follow)
	response, err := r.link.sendRequest(http.MethodGet, path, nil) //nolint:bodyclose // Closing the link releases it.
	if err != nil {
		return err
	}
	if contentType := response.Header.Get("Content-Type"); contentType != protocol.ChunksContentType {
		return fmt.Errorf("reply has content type %q, expected %q", contentType, protocol.ChunksContentType)
	}
	r.body = response.Body
	r.link.transport.startMonitor(&r.connector.timeout)
	if r.options.OnConnect != nil {
		r.options.OnConnect(r.link.endpoint)
	}
	return nil
}

func (r *Reader) closeLink() {
	if r.link != nil {
		r.link.close()
		r.link, r.body = nil, nil
	}
}
