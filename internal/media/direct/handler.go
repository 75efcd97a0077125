// Package direct publishes the RTMP and SRT connections of a node, for encoders without an agent.
// It plays the client's part of the ingest protocol on their behalf.
//
// Invariants:
//   - Each connection is one session, which never ends the stream.
//   - A chunk is kept until it is committed, and resent if the node regains a lost lease.
//   - A connection is refused in favor of another only while the other is committing bytes.
package direct

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/node/connlimit"
	"github.com/covey-live/baton/internal/node/logreader"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/protocol"
)

const (
	// reconnectWindow is how long a stream stays open without a connection.
	reconnectWindow = 120 * time.Second
	// maxTakeoverAttempts covers a lease expiry that takes an epoch during the takeover.
	maxTakeoverAttempts = 3
)

// These errors omit the name, because a mistyped URL can put the token in it.
var (
	errNoToken    = protocol.Errorf(protocol.CodeInvalidToken, "the request has no token, expected live/NAME?token=TOKEN")
	errStreamName = protocol.Errorf(protocol.CodeBadStreamName, "expected live/NAME?token=TOKEN, where NAME matches [A-Za-z0-9][A-Za-z0-9._-]{0,127}")
)

// Config holds the dependencies of a handler.
type Config struct {
	Publisher  *publish.Service
	Reader     *logreader.Reader
	Keyring    *auth.Keyring
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type handler struct {
	Config
	closes      *prometheus.CounterVec
	lostPackets prometheus.Counter
}

// NewHandler returns the handler for a node's listeners.
func NewHandler(config Config) media.Handler {
	factory := promauto.With(config.Registerer)
	return &handler{
		Config:      config,
		closes:      factory.NewCounterVec(prometheus.CounterOpts{Name: "baton_direct_closed_connections_total", Help: "Closed RTMP and SRT connections, by error code or ok."}, []string{"protocol", "code"}),
		lostPackets: factory.NewCounter(prometheus.CounterOpts{Name: "baton_direct_lost_packets_total", Help: "SRT packets that did not arrive within the latency."}),
	}
}

func (h *handler) OpenSink(ctx context.Context, request media.Request) (media.Sink, error) {
	claims, err := h.authorizeRequest(request)
	if err != nil {
		return nil, err
	}
	if err := connlimit.Activate(request.Conn, connlimit.PriorityHigh); err != nil {
		return nil, err
	}
	request.Stream = strings.Clone(request.Stream) // The original shares its memory with the token.
	s, err := h.takeOverStream(ctx, request)
	for attempt := 1; attempt < maxTakeoverAttempts && shouldRetryTakeover(s, err); attempt++ {
		s, err = h.takeOverStream(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	tokenContext, release := h.Keyring.BindContext(context.Background(), claims)
	stop := context.AfterFunc(tokenContext, func() { request.Disconnect(context.Cause(tokenContext)) })
	s.unbindToken = func() {
		stop()
		release()
	}
	h.newLogger(request).Info("direct encoder connected", "offset", s.written)
	return s, nil
}

func shouldRetryTakeover(failed *session, err error) bool {
	code := protocol.GetCode(err)
	if code == protocol.CodeNoQuorum {
		// A majority has just created the session, so a stall may have used up the takeover's timeout.
		return failed != nil
	}
	return code == protocol.CodeSessionReplaced || code == protocol.CodeLeaseLost || code == protocol.CodeStreamEnded
}

func (h *handler) authorizeRequest(request media.Request) (auth.Claims, error) {
	switch {
	case request.Token == "":
		return auth.Claims{}, errNoToken
	case protocol.ValidateStreamName(request.Stream) != nil:
		return auth.Claims{}, errStreamName
	default:
		return h.Keyring.Authorize(request.Token, request.Stream, auth.ActionPublish)
	}
}

func (h *handler) takeOverStream(ctx context.Context, request media.Request) (*session, error) {
	state, latest, err := h.createSession(ctx, request.Stream)
	var history evictionHistory
	if err == nil && latest.Open != nil {
		state, history, err = h.createReplacementSession(ctx, request.Stream, latest)
	} else if err == nil {
		// The previous session may be regaining its lease. If it does, this one is refused and retried.
		err = h.Publisher.WaitForPendingInput(ctx, latest)
	}
	if err != nil {
		return nil, err
	}
	attributes := record.SessionAttributes{ReconnectWindow: reconnectWindow, Annotation: encodeHistory(history)}
	return startSession(h.Publisher, ingest.Hello{Stream: request.Stream, State: state, Attributes: attributes, GetInputWait: request.InputWait.GetElapsed})
}

// createReplacementSession returns once the open session of previous may be fenced.
func (h *handler) createReplacementSession(ctx context.Context, stream string, previous record.Record) (ingest.ResumeState, evictionHistory, error) {
	waitResult := make(chan error)
	go func() { waitResult <- h.Publisher.WaitForPendingInput(ctx, previous) }()
	history, refusal := arbitrateTakeover(ctx, h.Reader, stream, decodeHistory(previous.Attributes.Annotation))
	if err := <-waitResult; err != nil {
		return ingest.ResumeState{}, history, err
	}
	// A session is refused if the stream has a later epoch than at its creation (L4).
	state, latest, err := h.createSession(ctx, stream)
	switch {
	case err != nil || latest.Open == nil: // The commits of a closed encoder are not contention.
		return state, evictionHistory{}, err
	case latest.Session != previous.Session:
		return state, history, protocol.Errorf(protocol.CodeSessionReplaced, "another encoder took over stream %q first", stream)
	default:
		return state, history, refusal
	}
}

// createSession changes no record, and fails if the node would refuse a new session.
func (h *handler) createSession(ctx context.Context, stream string) (ingest.ResumeState, record.Record, error) {
	connection := h.Publisher.Open(nil)
	state, latest, err := connection.CreateSession(ctx, stream)
	connection.Close(err)
	return state, latest, err
}

func (h *handler) ReportLoss(_ media.Request, packetCount int) {
	h.lostPackets.Add(float64(packetCount))
}

func (h *handler) ReportWarning(request media.Request, text string) {
	h.newLogger(request).Warn("direct encoder warning", "warning", text)
}

func (h *handler) ReportClose(request media.Request, err error) {
	if err == nil {
		h.closes.WithLabelValues(request.Protocol, "ok").Inc()
		h.newLogger(request).Info("direct encoder disconnected")
		return
	}
	h.closes.WithLabelValues(request.Protocol, string(protocol.GetCode(err))).Inc()
	h.newLogger(request).Warn("direct encoder failed", "error", err)
}

func (h *handler) newLogger(request media.Request) *slog.Logger {
	logger := h.Logger.With("protocol", request.Protocol, "remote_address", request.RemoteAddress.String())
	if protocol.ValidateStreamName(request.Stream) != nil {
		return logger
	}
	return logger.With("stream", request.Stream)
}
