// Package direct publishes the RTMP and SRT connections of a node, for encoders without an agent.
// It plays the client's part of the ingest protocol on their behalf.
//
// Invariants:
//   - Each connection is one session, which never ends the stream.
//   - A chunk is kept until it is committed or its stream is deleted. One that cannot enter the stream goes to a remainder.
//   - A connection is refused in favor of another only while the other is sending.
//   - A connection that may be dead or outdated evicts no publisher that is sending.
package direct

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

const (
	// reconnectWindow is how long a stream stays open without a connection.
	reconnectWindow = 120 * time.Second
	// keyDerivationCPUShare applies to SRT's PBKDF2, which takes about 1 ms per caller.
	keyDerivationCPUShare = 0.25
	// Anyone can cause a failure without a credential, so only this many are logged.
	anonymousFailuresPerSecond, anonymousFailureBurst = 10, 100
)

// These errors omit the name, because a mistyped URL can put the token in it.
var (
	errNoToken    = protocol.Errorf(protocol.CodeInvalidToken, "the request has no token, expected live/NAME?token=TOKEN")
	errStreamName = protocol.Errorf(protocol.CodeBadStreamName, "expected live/NAME?token=TOKEN, where NAME matches [A-Za-z0-9][A-Za-z0-9._-]{0,127}")
)

// Config holds the dependencies of a handler.
type Config struct {
	Publisher  *publish.Service
	Loop       *host.Loop
	Stalls     *env.StallMonitor
	Monitor    *directinput.Monitor
	Keyring    *auth.Keyring
	Player     media.Player
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// SpoolDirectory holds the input of detached sessions. It is created on demand.
	SpoolDirectory string
}

type handler struct {
	Config
	closes            *prometheus.CounterVec
	lostPackets       prometheus.Counter
	pendingTakeovers  prometheus.Gauge
	largeInputs       largeInputList
	detachedMemory    *semaphore.Weighted
	keyDerivations    *budget.Budget
	anonymousFailures *rate.Limiter
}

// NewHandler returns the handler for a node's listeners, and starts to commit the input in SpoolDirectory.
func NewHandler(config Config) media.Handler {
	factory := promauto.With(config.Registerer)
	h := &handler{
		Config:            config,
		detachedMemory:    semaphore.NewWeighted(maxDetachedBytes),
		keyDerivations:    budget.NewCPUShare("SRT key derivations", keyDerivationCPUShare),
		anonymousFailures: rate.NewLimiter(anonymousFailuresPerSecond, anonymousFailureBurst),
		closes:            factory.NewCounterVec(prometheus.CounterOpts{Name: "baton_direct_closed_connections_total", Help: "Closed RTMP and SRT connections, by error code or ok."}, []string{"protocol", "code"}),
		lostPackets:       factory.NewCounter(prometheus.CounterOpts{Name: "baton_direct_lost_packets_total", Help: "SRT packets that did not arrive within the latency."}),
		pendingTakeovers:  factory.NewGauge(prometheus.GaugeOpts{Name: "baton_direct_pending_takeovers", Help: "RTMP and SRT connections that wait to become the publisher of their stream."}),
	}
	for _, name := range []string{"rtmp", "rtmps", "srt"} {
		h.closes.WithLabelValues(name, "ok")
	}
	h.resumeSpooledSessions()
	return h
}

func (h *handler) OpenSink(ctx context.Context, request media.Request) (media.Sink, error) {
	claims, err := h.authorizeRequest(request)
	if err != nil {
		return nil, err
	}
	err = h.Publisher.ActivateConnection(request.Conn, request.Stream)
	if err != nil {
		return nil, err
	}
	request.Stream = strings.Clone(request.Stream) // The original shares its memory with the token.
	tokenContext, release := h.Keyring.BindContext(context.Background(), claims)
	signals := disconnectSignals{request: request}
	stop := context.AfterFunc(tokenContext, func() {
		cause := context.Cause(tokenContext)
		if code := protocol.GetCode(cause); code != protocol.CodeNoQuorum && code != protocol.CodeTokenExpired {
			signals.revoke(cause)
		}
		request.Disconnect(media.GracefulError{Cause: cause})
	})
	stopDrain := h.Publisher.AfterDrain(func(cause error) {
		signals.isDraining.Store(true)
		request.Disconnect(media.GracefulError{Cause: cause})
	})
	unbind := func() {
		stopDrain()
		stop()
		release()
	}
	s, err := h.takeOverStream(ctx, request, claims.KeyGeneration)
	if err != nil {
		unbind()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	s.unbind, s.disconnectSignals = unbind, &signals
	s.logger.Info("direct encoder connected", "offset", s.written)
	return s, nil
}

// GetPlayer implements media.PlayerProvider.
func (h *handler) GetPlayer() media.Player { return h.Player }

func (h *handler) authorizeRequest(request media.Request) (auth.Claims, error) {
	switch {
	case request.Token == "":
		return auth.Claims{}, errNoToken
	case protocol.ValidateStreamName(request.Stream) != nil:
		return auth.Claims{}, errStreamName
	}
	claims, err := h.Keyring.AuthorizePublisher(request.Token, request.Stream)
	if refusal, found := errors.AsType[*protocol.Error](err); found {
		err = protocol.Errorf(refusal.Code, "%s", strings.ReplaceAll(refusal.Message, strconv.Quote(request.Stream), "NAME"))
	}
	return claims, err
}

// AdmitKeyDerivation implements media.KeyDerivationLimiter.
func (h *handler) AdmitKeyDerivation(ctx context.Context, request media.Request) (release func(), err error) {
	if request.IsRead { // The player has authorized it.
		return h.keyDerivations.AcquireSlot(ctx)
	}
	_, err = h.authorizeRequest(request)
	if err != nil {
		return nil, err
	}
	return h.keyDerivations.AcquireSlot(ctx)
}

func (h *handler) ReportLoss(_ media.Request, packetCount int) {
	h.lostPackets.Add(float64(packetCount))
}

func (h *handler) ReportWarning(request media.Request, text string) {
	h.newLogger(request).Warn("direct encoder warning", "warning", text)
}

// ReportDiscard implements media.DiscardReporter.
func (h *handler) ReportDiscard(request media.Request, byteCount int64) {
	h.newLogger(request).Warn("input of a failed direct encoder is discarded", "discarded_bytes", byteCount)
}

func (h *handler) ReportClose(request media.Request, err error) {
	if err == nil {
		h.closes.WithLabelValues(request.Protocol, "ok").Inc()
		h.newLogger(request).Info("direct encoder disconnected")
		return
	}
	h.closes.WithLabelValues(request.Protocol, string(protocol.GetCode(err))).Inc()
	shouldLog := h.hasCredential(request) || h.anonymousFailures.Allow()
	if shouldLog {
		h.newLogger(request).Warn("direct encoder failed", "error", err)
	}
}

// hasCredential reports whether the request has a token that is or was valid. Otherwise the
// encoder may have sent its credential in place of the stream name.
func (h *handler) hasCredential(request media.Request) bool {
	_, err := h.authorizeRequest(request)
	code := protocol.GetCode(err)
	return err == nil || code == protocol.CodeTokenExpired || code == protocol.CodeTokenRevoked
}

func (h *handler) newLogger(request media.Request) *slog.Logger {
	logger := h.Logger.With("protocol", request.Protocol, "remote_address", request.RemoteAddress.String())
	if !h.hasCredential(request) || auth.MayContainCredential(request.Stream) {
		return logger
	}
	return logger.With("stream", request.Stream)
}
