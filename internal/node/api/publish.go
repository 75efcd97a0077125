package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/node/polling"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/protocol"
)

// helloTimeout limits a connection that owns no stream, whatever else it sends.
const helloTimeout = 10 * time.Second

// pollingDelay is the age from which a connection is read once per commit interval. By then its
// takeover and the upload of its backlog have normally finished.
const pollingDelay = time.Second

// subprotocols is in order of preference.
var subprotocols = []string{protocol.SubprotocolV2, protocol.Subprotocol}

var (
	errHelloTimeout = protocol.Errorf(protocol.CodeTimeout, "no Hello with a resume token arrived within %v", helloTimeout)
	errEncoderIdle  = protocol.Errorf(protocol.CodeTimeout, "the encoder sent no byte for %v", encoderTimeout)
	errSubprotocol  = protocol.Errorf(protocol.CodeBadRequest, "expected a WebSocket upgrade that offers the subprotocol %s", protocol.Subprotocol)
)

// handlePublish serves the ingest protocol of docs/protocol.md. It upgrades even a request that it
// refuses, because a browser cannot read the body of a failed upgrade.
func (s *Server) handlePublish(w http.ResponseWriter, r *http.Request) {
	stream, claims, refusal := s.authorizeStream(r, auth.ActionPublish)
	refusal = cmp.Or(checkParameters(r, protocol.HelloParameter), refusal)
	if !offersSubprotocol(r) {
		if refusal == nil {
			refusal = errSubprotocol
		}
		writeError(w, refusal)
		return
	}
	w.Header().Set(protocol.RegionHeader, s.Publisher.GetNode().Region)
	var hello *ingest.Hello
	if refusal == nil {
		hello, refusal = s.parsePipelinedHello(r, stream)
	}
	hijacker := &encoderHijacker{ResponseWriter: w}
	// Any origin may connect, for the reason given at allowAnyOrigin.
	socket, err := websocket.Accept(hijacker, r, &websocket.AcceptOptions{Subprotocols: subprotocols, InsecureSkipVerify: true})
	if err != nil {
		return // Accept has replied.
	}
	socket.SetReadLimit(-1) // protocol.ReadFrame has a limit for each frame type.
	sender := &frameSender{server: s, stream: stream, socket: socket, conn: &hijacker.conn, isV2: socket.Subprotocol() == protocol.SubprotocolV2}
	connection := s.Publisher.Open(sender.sendStatus)
	if refusal == nil {
		receiver := frameReceiver{server: s, stream: stream, socket: socket, conn: hijacker.conn.Conn, connection: connection, isV2: sender.isV2}
		refusal = receiver.receiveFrames(r.Context(), claims, hello)
	}
	connection.Close(refusal)
	<-connection.Done()
	// The closing handshake consumes pending input, which would otherwise cause a TCP reset that
	// can overtake the last frame.
	_ = socket.Close(websocket.StatusNormalClosure, "")
}

func offersSubprotocol(r *http.Request) bool {
	for offer := range strings.SplitSeq(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","), ",") {
		if slices.Contains(subprotocols, strings.TrimSpace(offer)) {
			return true
		}
	}
	return false
}

// frameReceiver applies the frames of one encoder to its connection.
type frameReceiver struct {
	server     *Server
	stream     string
	socket     *websocket.Conn
	conn       net.Conn
	connection *publish.Connection
	isV2       bool

	// buffer belongs to the chunk that receiveFrame is processing.
	buffer       *publish.Buffer
	helloTimer   *time.Timer
	unbindClaims func()
	hasSession   bool
	isStarted    bool
	isEnding     bool
}

// receiveFrames returns the reason to close the connection.
func (r *frameReceiver) receiveFrames(ctx context.Context, claims auth.Claims, pipelinedHello *ingest.Hello) error {
	r.helloTimer = time.AfterFunc(helloTimeout, func() { r.connection.Close(errHelloTimeout) })
	defer r.helloTimer.Stop()
	r.bindClaims(ctx, claims)
	defer func() { r.unbindClaims() }()
	var err error
	if pipelinedHello != nil {
		err = r.applyHello(ctx, pipelinedHello)
	}
	for startTime := time.Now(); err == nil && (!r.isStarted || time.Since(startTime) < pollingDelay); {
		err = r.receiveFrame(ctx)
	}
	if err == nil {
		polling.RunReader(r.conn, func() {
			for err == nil {
				err = r.receiveFrame(ctx)
			}
		})
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return errEncoderIdle
	}
	return err
}

// bindClaims closes the connection when the token expires or is revoked.
func (r *frameReceiver) bindClaims(ctx context.Context, claims auth.Claims) {
	ctx, release := r.server.Keyring.BindContext(ctx, claims)
	stop := context.AfterFunc(ctx, func() { r.connection.Close(context.Cause(ctx)) })
	r.unbindClaims = func() {
		stop()
		release()
	}
}

func (r *frameReceiver) receiveFrame(ctx context.Context) error {
	messageType, message, err := r.socket.Reader(context.Background()) // encoderConn has the deadlines.
	if err != nil {
		return err
	}
	if messageType != websocket.MessageBinary {
		return protocol.Errorf(protocol.CodeMalformedFrame, "received a text message, expected a binary one")
	}
	r.buffer = nil
	frame, err := protocol.ReadAdmittedFrame(message, r.admitChunk)
	defer r.buffer.Release()
	if err != nil {
		return err
	}
	switch frame := frame.(type) {
	case *protocol.Chunk:
		r.buffer.MarkFilled()
		return r.connection.Write(*frame)
	case *protocol.Heartbeat:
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

// parsePipelinedHello returns nil if the request carries no Hello.
func (s *Server) parsePipelinedHello(r *http.Request, stream string) (*ingest.Hello, error) {
	body := r.URL.Query().Get(protocol.HelloParameter)
	if body == "" {
		return nil, nil
	}
	var hello protocol.Hello
	if err := json.Unmarshal([]byte(body), &hello); err != nil {
		return nil, protocol.Errorf(protocol.CodeMalformedFrame, "query parameter %q is not a valid Hello: %.200v", protocol.HelloParameter, err)
	}
	return s.checkHello(r.Context(), stream, &hello)
}

// checkHello verifies the resume token, if there is one.
func (s *Server) checkHello(ctx context.Context, stream string, hello *protocol.Hello) (*ingest.Hello, error) {
	if hello.ResumeToken == "" {
		return &ingest.Hello{Stream: stream, IsOptimistic: hello.IsOptimistic}, nil
	}
	state, err := s.resolveResumeToken(ctx, stream, hello.ResumeToken)
	if err != nil {
		return nil, err
	}
	if hello.Attempt <= state.Attempt {
		return nil, protocol.Errorf(protocol.CodeStaleAttempt, "Hello has attempt=%d, expected more than the resume token's attempt=%d", hello.Attempt, state.Attempt)
	}
	return &ingest.Hello{Stream: stream, State: state, Attempt: hello.Attempt, AckedOffset: hello.AckedOffset}, nil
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
	if hello.State.Session == 0 {
		r.hasSession = true
		createSession := r.connection.CreateSession
		if hello.IsOptimistic {
			createSession = r.connection.CreateOptimisticSession
		}
		_, _, err := createSession(ctx, r.stream)
		return err
	}
	r.markStarted()
	err := r.connection.Start(*hello)
	if r.isV2 {
		r.connection.RequestAdvice()
	}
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
	r.buffer, err = r.connection.ReserveBuffer(int(header.Length))
	return err
}

func (r *frameReceiver) handleEnd() error {
	if !r.isStarted {
		return protocol.Errorf(protocol.CodeBadRequest, "End precedes a Hello with a resume token")
	}
	r.isEnding = true
	r.connection.End()
	return nil
}

func (r *frameReceiver) handleAuthorize(ctx context.Context, frame *protocol.Authorize) error {
	claims, err := r.server.Keyring.Authorize(frame.Token, r.stream, auth.ActionPublish)
	if err != nil {
		return err
	}
	r.unbindClaims()
	r.bindClaims(ctx, claims)
	return nil
}
