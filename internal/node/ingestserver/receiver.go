package ingestserver

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/node/polling"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/protocol"
)

// helloTimeout limits a connection that owns no stream, whatever else it sends.
const helloTimeout = 10 * time.Second

// pollingDelay is the age from which a connection is read once per commit interval. By then its
// takeover and the upload of its backlog have normally finished. Each piece restarts it, because
// the encoder measures the delay of its Receipt.
const pollingDelay = time.Second

var (
	errHelloTimeout = protocol.Errorf(protocol.CodeTimeout, "no Hello with a resume token arrived within %v", helloTimeout)
	errEncoderIdle  = protocol.Errorf(protocol.CodeTimeout, "the encoder sent no byte for %v", encoderTimeout)
)

// frameReceiver applies the frames of one encoder to its connection.
type frameReceiver struct {
	server     *Server
	stream     string
	socket     frameSocket
	conn       net.Conn
	admitted   *publish.Socket
	connection *publish.Connection
	isV2       bool
	sender     *frameSender
	// attemptConnection is set by a Hello or Join of version 2. removeAttempt is set by that Hello.
	attemptConnection *attemptConnection
	removeAttempt     func()

	// keyGeneration is that of the current credential.
	keyGeneration uint64
	// tokenContext ends when the current credential expires or is revoked.
	tokenContext            context.Context
	keyMonitor              keyMonitor
	address                 netip.Addr
	reportedAt, heartbeatAt time.Time

	// buffer belongs to the chunk that receiveFrame is processing.
	buffer          *publish.Buffer
	helloTimer      *time.Timer
	pollingStartsAt time.Time
	unbindClaims    func()
	hasWholeChunks  bool
	hasSession      bool
	wasRedirected   bool
	isStarted       bool
	isEnding        bool
}

// receiveFrames returns the reason to close the connection.
func (r *frameReceiver) receiveFrames(ctx context.Context, claims auth.Claims, firstFrame protocol.Frame) error {
	r.admitted = r.server.Publisher.AdmitSocket(publish.SocketRequest{
		Stream: r.stream, KeyGeneration: claims.KeyGeneration, Conn: r.conn, Close: func(cause error) { r.closeSocket(cause) },
	})
	defer r.admitted.Release()
	r.helloTimer = time.AfterFunc(helloTimeout, func() { r.connection.Close(errHelloTimeout) })
	defer r.helloTimer.Stop()
	r.bindClaims(ctx, claims)
	defer func() { r.unbindClaims() }()
	var err error
	if firstFrame != nil {
		err = r.handleFrame(ctx, firstFrame)
	}
	r.pollingStartsAt = time.Now().Add(pollingDelay)
	shouldPoll := func() bool { return r.hasWholeChunks && time.Since(r.pollingStartsAt) > 0 }
	for err == nil {
		if !shouldPoll() {
			err = r.receiveFrame(ctx)
			continue
		}
		polling.RunReader(r.conn, func() {
			for err == nil && shouldPoll() {
				err = r.receiveFrame(ctx)
			}
		})
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return errEncoderIdle
	}
	return err
}

// closeSocket returns the connection that it has closed, whose observer sends the last frame. It
// returns nil if the attempt continues on other sockets.
func (r *frameReceiver) closeSocket(cause error) *publish.Connection {
	connection := r.connection
	if attemptConnection := r.sender.attemptConnection.Load(); attemptConnection != nil {
		hasLeft := !isAttemptError(cause) && attemptConnection.leave()
		if hasLeft {
			return nil
		}
		connection = attemptConnection.attempt.connection
	}
	connection.Close(cause)
	return connection
}

// bindClaims closes the connection when the token expires or is revoked.
func (r *frameReceiver) bindClaims(ctx context.Context, claims auth.Claims) {
	r.keyGeneration = claims.KeyGeneration
	ctx, release := r.server.Keyring.BindContext(ctx, claims)
	r.tokenContext = ctx
	stop := context.AfterFunc(ctx, func() { r.closeSocket(context.Cause(ctx)) })
	r.unbindClaims = func() {
		stop()
		release()
	}
}

func (r *frameReceiver) receiveFrame(ctx context.Context) error {
	r.buffer = nil
	frame, err := r.socket.readFrame(r.admitChunk)
	defer func() { r.buffer.Release() }()
	if err != nil {
		return err
	}
	return r.handleFrame(ctx, frame)
}

// admitFrame fails once the socket has been refused, because an encoder can ignore its Refuse.
func (r *frameReceiver) admitFrame(frame protocol.Frame) error {
	// Connection.Write charges a new chunk, but an attempt discards a repeated one before that.
	if _, isChunk := frame.(*protocol.Chunk); !isChunk || r.attemptConnection != nil {
		err := r.admitted.ThrottleFrame()
		if err != nil {
			return err
		}
	}
	connection := r.connection
	if r.attemptConnection != nil {
		connection = r.attemptConnection.attempt.connection
	}
	return cmp.Or(context.Cause(r.tokenContext), connection.CheckOpen())
}

func (r *frameReceiver) handleFrame(ctx context.Context, frame protocol.Frame) error {
	err := r.admitFrame(frame)
	if err != nil {
		return err
	}
	switch frame := frame.(type) {
	case *protocol.Chunk:
		return r.handleChunk(frame)
	case *protocol.Piece:
		return r.handlePiece(frame)
	case *protocol.Join:
		return r.handleJoin(ctx, frame)
	case *protocol.Report:
		return r.handleReport(frame)
	case *protocol.EndAt:
		return r.handleEndAt(frame)
	case *protocol.Heartbeat:
		r.handleHeartbeat()
		return nil
	case *protocol.Hello:
		return r.handleHello(ctx, frame)
	case *protocol.Watch:
		return r.handleWatch(frame)
	case *protocol.Authorize:
		return r.handleAuthorize(ctx, frame)
	case *protocol.End:
		return r.handleEnd()
	default:
		return protocol.Errorf(protocol.CodeMalformedFrame, "an encoder must not send a frame of type %T", frame)
	}
}

// checkHello verifies the resume token, if there is one.
func (s *Server) checkHello(ctx context.Context, stream string, hello *protocol.Hello) (*ingest.Hello, error) {
	if hello.ResumeToken == "" {
		return &ingest.Hello{Stream: stream, IsOptimistic: hello.IsOptimistic, AcceptsRedirect: hello.AcceptsRedirect}, nil
	}
	state, err := s.resolveResumeToken(ctx, stream, hello.ResumeToken)
	if err != nil {
		return nil, err
	}
	if hello.Attempt <= state.Attempt {
		return nil, protocol.Errorf(protocol.CodeStaleAttempt, "Hello has attempt=%d, expected more than the resume token's attempt=%d", hello.Attempt, state.Attempt)
	}
	return &ingest.Hello{
		Stream: stream, State: state, Attempt: hello.Attempt, AckedOffset: hello.AckedOffset,
		ClockMilliseconds: hello.ClockMilliseconds, WriteTimes: hello.WriteTimes, IsIdle: hello.IsIdle, IsLiveFirst: hello.IsLiveFirst,
	}, protocol.ValidateWriteTimes(hello.WriteTimes)
}

func (r *frameReceiver) handleHello(ctx context.Context, hello *protocol.Hello) error {
	if r.isStarted || (r.hasSession && hello.ResumeToken == "") {
		return protocol.Errorf(protocol.CodeBadRequest, "Hello was repeated on one connection")
	}
	checked, err := r.server.checkHello(ctx, r.stream, hello)
	if err != nil {
		return err
	}
	return r.applyHello(ctx, checked)
}

func (r *frameReceiver) applyHello(ctx context.Context, hello *ingest.Hello) error {
	hello.Attributes.KeyGeneration, hello.Protocol, hello.Address = r.keyGeneration, r.socket.getProtocol(), r.address.AsSlice()
	if hello.State.Session == 0 {
		return r.createSession(ctx, *hello)
	}
	r.markStarted()
	r.admitted.SetConnection(r.connection)
	r.sender.conn.readCount.Store(&r.connection.ReadCount)
	hello.CountReads, hello.IsLiveFirst = r.connection.ReadCount.Load, hello.IsLiveFirst && r.isV2
	if r.isV2 {
		return r.startAttempt(hello)
	}
	return r.connection.Start(*hello)
}

// createSession redirects at most once per connection.
func (r *frameReceiver) createSession(ctx context.Context, hello ingest.Hello) error {
	hello.AcceptsRedirect = hello.AcceptsRedirect && !r.wasRedirected
	_, _, err := r.connection.CreateSession(ctx, hello)
	if redirect, isRedirect := errors.AsType[*ingest.RedirectError](err); isRedirect {
		r.wasRedirected = true
		r.sender.sendRedirect(redirect.Target.ClientURL)
		return nil
	}
	r.hasSession = true
	return err
}

// markStarted records that the connection belongs to an attempt.
func (r *frameReceiver) markStarted() {
	r.helloTimer.Stop()
	r.connection.StopWatching()
	r.isStarted = true
}

func (r *frameReceiver) admitChunk(header protocol.ChunkHeader) (err error) {
	if !r.isStarted || r.isEnding {
		return protocol.Errorf(protocol.CodeBadRequest, "the chunk at offset=%d is not between a Hello with a resume token and End", header.Offset)
	}
	if r.attemptConnection != nil {
		r.buffer, err = r.attemptConnection.reserveBuffer(header)
	} else {
		r.buffer, err = r.connection.ReserveBuffer(int(header.Length))
	}
	return err
}

func (r *frameReceiver) handleChunk(chunk *protocol.Chunk) error {
	r.hasWholeChunks = true
	buffer := r.buffer
	if r.attemptConnection != nil {
		r.buffer = nil
		return r.attemptConnection.addChunk(*chunk, buffer)
	}
	buffer.MarkFilled()
	return r.connection.Write(*chunk)
}

func (r *frameReceiver) handleEnd() error {
	if !r.isStarted {
		return protocol.Errorf(protocol.CodeBadRequest, "End precedes a Hello with a resume token")
	}
	r.isEnding = true
	if r.attemptConnection != nil {
		return r.attemptConnection.attempt.endAfterLastChunk()
	}
	r.connection.End()
	return nil
}

func (r *frameReceiver) handleAuthorize(ctx context.Context, frame *protocol.Authorize) error {
	claims, err := r.server.Keyring.AuthorizePublisher(frame.Token, r.stream)
	if err == nil {
		err = r.server.checkStreamKey(ctx, r.stream, claims.KeyGeneration, r.keyGeneration)
	}
	if err != nil {
		return err
	}
	r.unbindClaims()
	r.bindClaims(ctx, claims)
	return nil
}
