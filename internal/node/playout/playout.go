// Package playout connects the live outputs of a node to its log, its tokens and its limits.
//
// Invariants:
//   - A reader needs a token with the read action, and is disconnected when that expires or is revoked.
//   - Nothing that a request names is logged or repeated in an error before its token is verified, because a
//     mistyped URL can put the token in the name.
package playout

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/llhls"
	"github.com/covey-live/baton/internal/node/tcpsocket"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxFrameBytes admits 70 streams of 6 Mbps with every output, or 300 with SRT and RTMP. With its garbage, it fits a node of 2 GiB.
	maxFrameBytes = 1 << 30
	// liveCPUShare applies to the demultiplexing and packaging of all streams.
	liveCPUShare = 0.5
	// maxSRTReaders replaces the connection limit, which counts sockets. Their send buffers take at most 700 MB.
	maxSRTReaders = 512
	// maxUnsentBytes keeps a slow reader's backlog out of its socket, where it could not skip.
	maxUnsentBytes = 64 << 10
	// openTimeout covers a quorum read and the takeover of a stream whose owner is dead.
	openTimeout = 10 * time.Second
)

var (
	errTarget      = protocol.Errorf(protocol.CodeBadRequest, "expected live/NAME?token=TOKEN, or the SRT stream ID read:NAME:TOKEN")
	errForbidden   = protocol.Errorf(protocol.CodeForbidden, "the access token does not allow action %q on the stream", auth.ActionRead)
	errOpenTimeout = protocol.Errorf(protocol.CodeUnavailable, "the stream could not be opened within %v", openTimeout)
	errStopping    = protocol.Errorf(protocol.CodeDraining, "the node is stopping")
)

// Service is the media.Player of a node.
type Service struct {
	// Playlists serves live.m3u8, within the same budget as the hubs.
	Playlists *llhls.Service
	// liveHub replaces hub for the RTMP and SRT readers of a live-first stream. Playlists stay in order.
	hub, liveHub *feed.Hub

	log        *Log
	keyring    *auth.Keyring
	logger     *slog.Logger
	srtReaders *budget.FairSlots
	readers    *prometheus.GaugeVec
	closes     *prometheus.CounterVec
	skips      *prometheus.CounterVec
}

// New returns a service without readers.
func New(log *Log, index llhls.Index, keyring *auth.Keyring, logger *slog.Logger, registerer prometheus.Registerer) *Service {
	factory, frameBudget := promauto.With(registerer), &feed.Budget{MaxBytes: maxFrameBytes, CPUShare: budget.NewCPUShare("live outputs", liveCPUShare)}
	s := &Service{
		hub: feed.NewHub(log.openLog, frameBudget), liveHub: feed.NewHub(log.openLiveLog, frameBudget),
		Playlists: llhls.NewService(llhls.Config{OpenBroadcast: log.openBroadcast, Budget: frameBudget, Log: log, Index: index}),
		log:       log, keyring: keyring, logger: logger, srtReaders: budget.NewFairSlots("SRT readers", maxSRTReaders, 0),
		readers: factory.NewGaugeVec(prometheus.GaugeOpts{Name: "baton_output_readers", Help: "Connected RTMP and SRT readers."}, []string{"protocol"}),
		closes:  factory.NewCounterVec(prometheus.CounterOpts{Name: "baton_output_closed_readers_total", Help: "Closed or refused RTMP and SRT readers, by error code or ok."}, []string{"protocol", "code"}),
		skips:   factory.NewCounterVec(prometheus.CounterOpts{Name: "baton_output_skips_total", Help: "Skips of a slow RTMP or SRT reader to a keyframe."}, []string{"protocol"}),
	}
	s.hub.Index = index // The offsets of a live log are not in the index.
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "baton_output_streams", Help: "Streams that are demultiplexed for live outputs."}, log.countStreams)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "baton_output_memory_bytes", Help: "Frames that live outputs hold."}, func() float64 { return float64(frameBudget.GetUsedBytes()) })
	for _, name := range []string{"rtmp", "rtmps", "srt"} {
		s.readers.WithLabelValues(name)
		s.skips.WithLabelValues(name)
		s.closes.WithLabelValues(name, "ok")
	}
	return s
}

// Close stops the playlists, and returns once every reader has left and its log is closed.
func (s *Service) Close() {
	s.Playlists.Close()
	s.hub.Wait()
	s.liveHub.Wait()
}

// PlayStream implements media.Player.
func (s *Service) PlayStream(ctx context.Context, request media.Request, send media.SendFunc) error {
	claims, err := s.authorizeRequest(request)
	if err == nil {
		request.Stream = strings.Clone(request.Stream) // The original shares its memory with the token.
		err = s.serveReader(ctx, request, claims, send)
		if ctx.Err() != nil && err != nil {
			err = errStopping
		}
		s.logClose(request, err)
	}
	code := "ok"
	if err != nil {
		code = string(protocol.GetCode(err))
	}
	s.closes.WithLabelValues(request.Protocol, code).Inc()
	return err
}

func (s *Service) logClose(request media.Request, err error) {
	logger := s.logger.With("protocol", request.Protocol, "remote_address", request.RemoteAddress.String())
	if !auth.MayContainCredential(request.Stream) {
		logger = logger.With("stream", request.Stream)
	}
	if err == nil || protocol.GetCode(err) == protocol.CodeNotFound { // A mixer polls until its stream starts.
		logger.Debug("output reader disconnected")
	} else {
		logger.Info("output reader failed", "error", err)
	}
}

func (s *Service) authorizeRequest(request media.Request) (auth.Claims, error) {
	if protocol.ValidateStreamName(request.Stream) != nil {
		return auth.Claims{}, errTarget
	}
	claims, err := s.keyring.Authorize(request.Token, request.Stream, auth.ActionRead)
	if protocol.GetCode(err) == protocol.CodeForbidden {
		err = errForbidden
	}
	return claims, err
}

func (s *Service) serveReader(ctx context.Context, request media.Request, claims auth.Claims, send media.SendFunc) error {
	ctx, leave, err := s.admitReader(ctx, request, claims)
	if err != nil {
		return err
	}
	defer leave()
	ctx, unbind := s.keyring.BindContext(budget.WithTenant(ctx, claims.GetRootID()), claims)
	defer unbind()
	subscription, release, err := s.subscribe(ctx, request.Stream)
	if err != nil {
		return err
	}
	defer release()
	ctx, evict := context.WithCancelCause(ctx)
	defer evict(nil)
	subscription.SetEvictionHandler(evict)
	subscription.OnSkip = s.skips.WithLabelValues(request.Protocol).Inc
	readers := s.readers.WithLabelValues(request.Protocol)
	readers.Inc()
	defer readers.Dec()
	return send(ctx, subscription)
}

func (s *Service) admitReader(ctx context.Context, request media.Request, claims auth.Claims) (readerCtx context.Context, leave func(), err error) {
	if request.Conn == nil {
		return s.srtReaders.AcquireSlot(ctx, claims.GetRootID())
	}
	socket, err := connlimit.FindSocket(request.Conn)
	if err == nil {
		_ = tcpsocket.LimitUnsentBytes(socket, maxUnsentBytes) // Only Linux has the option.
	}
	return ctx, func() {}, connlimit.ActivateReader(request.Conn, connlimit.Reader{Tenant: claims.GetRootID(), CanPreempt: true})
}

// subscribe refuses an ended broadcast, whose last seconds a mixer that reconnects would otherwise loop.
func (s *Service) subscribe(ctx context.Context, stream string) (subscription *feed.Subscription, release func(), err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, openTimeout, errOpenTimeout)
	defer cancel()
	snapshot, err := s.log.ResolveSnapshot(ctx, stream)
	if err != nil {
		return nil, nil, err
	}
	if snapshot.GetState() == protocol.StreamEnded {
		return nil, nil, protocol.Errorf(protocol.CodeNotFound, "stream %q has no open broadcast", stream)
	}
	if _, isLiveFirst := snapshot.Record.GetOpenLiveLog(); isLiveFirst {
		return s.liveHub.Subscribe(ctx, stream)
	}
	return s.hub.Subscribe(ctx, stream)
}
