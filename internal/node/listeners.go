package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/node/api"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/ingestserver"
	"github.com/covey-live/baton/internal/node/logreader"
	"github.com/covey-live/baton/internal/node/playout"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/internal/node/tcpsocket"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
	"github.com/covey-live/baton/internal/serverkit/proxy"
	"github.com/covey-live/baton/protocol"
)

func (n *node) startAPI() error {
	// Cluster requests may use a stale revocation list, but only once a read of it has failed.
	n.waitUntil(context.Background(), n.revocations.HasTriedRead)
	listener, err := n.openListener("client.listen", n.settings.Client.Listen)
	if err != nil {
		return err
	}
	var forwardedForSources proxy.Sources
	n.proxyProtocolSources, forwardedForSources, err = n.settings.LoadBalancers.ParseSources()
	if err != nil {
		return err
	}
	listener = n.poller.WrapListener(connlimit.PaceListener(listener, n.loop.GetDelay))
	listener = n.limitListener(n.proxyProtocolSources.WrapListener(listener), !n.settings.Client.PlainHTTP, api.ApplicationProtocols...)
	n.publisher = publish.New(publish.Config{Loop: n.loop, Engine: n.engine, Registerer: n.registry})
	n.addCleanup(n.publisher.Close)
	n.startTask(n.followMemberState)
	reader := logreader.New(n.loop, n.engine.Reads)
	n.credentials.keyring.GetTime = n.getClusterTime
	playlists := hls.NewService(reader)
	outputs := playout.New(&playout.Log{Reader: reader, ReadRecord: n.readRecord}, playlists, n.credentials.keyring, n.logger, n.registry)
	n.addCleanup(outputs.Close)
	ingestServer := &ingestserver.Server{
		Loop: n.loop, Engine: n.engine, Keyring: n.credentials.keyring, Publisher: n.publisher, ForwardedForSources: forwardedForSources,
	}
	server := &api.Server{
		Ingest:             ingestServer,
		Loop:               n.loop,
		Engine:             n.engine,
		Keyring:            n.credentials.keyring,
		Publisher:          n.publisher,
		Revocations:        n.revocations,
		Reader:             reader,
		HLS:                playlists,
		LiveHLS:            outputs.Playlists,
		Gatherer:           n.registry,
		HasMetricsListener: n.settings.Metrics.Listen != "",
		CredentialOrigins:  n.settings.Client.CredentialOrigins,
		Logger:             n.logger,
	}
	n.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "baton_ready", Help: "1 if /readyz succeeds."}, func() float64 {
		if server.CheckReadiness() != nil {
			return 0
		}
		return 1
	}))
	err = n.startDirectIngest(outputs)
	if err != nil {
		return err
	}
	err = n.startQUIC(ingestServer)
	if err != nil {
		return err
	}
	n.serveHTTP(server.NewHTTPServer(), listener)
	return n.startMetricsServer(server)
}

func (n *node) readRecord(ctx context.Context, stream string) error {
	_, err := host.Await(ctx, n.loop, func(done func(record.Record, error)) { n.engine.Ingest.ReadHighestRecord(stream, done) })
	return err
}

func (n *node) startMetricsServer(server *api.Server) error {
	if !server.HasMetricsListener {
		return nil
	}
	listener, err := n.openListener("metrics.listen", n.settings.Metrics.Listen)
	if err != nil {
		return err
	}
	n.serveHTTP(server.NewMetricsServer(), n.limitListener(listener, !n.settings.Metrics.PlainHTTP))
	return nil
}

func (n *node) openListener(key, address string) (net.Listener, error) {
	listener, err := tcpsocket.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	n.addCleanup(func() { listener.Close() })
	return listener, nil
}

// limitListener applies the node's connection limits, and TLS with the client certificate.
func (n *node) limitListener(listener net.Listener, usesTLS bool, applicationProtocols ...string) net.Listener {
	if usesTLS {
		config := n.credentials.newClientTLSConfig()
		config.NextProtos = applicationProtocols
		return n.connections.WrapListener(listener, config)
	}
	return n.connections.WrapListener(listener, nil)
}

// serveHTTP serves until the node stops, which cancels every request with CodeDraining.
func (n *node) serveHTTP(server *http.Server, listener net.Listener) {
	requestContext, cancelRequests := context.WithCancelCause(context.Background())
	server.BaseContext = func(net.Listener) context.Context { return requestContext }
	n.startTask(func(context.Context) {
		err := server.Serve(listener)
		if !errors.Is(err, http.ErrServerClosed) {
			n.reportListenerFailure(listener.Addr(), err)
		}
	})
	n.addCleanup(func() {
		cancelRequests(n.newStoppingError())
		ctx, cancel := context.WithTimeout(context.Background(), httpShutdownTimeout)
		defer cancel()
		err := server.Shutdown(ctx)
		if err != nil {
			server.Close()
		}
	})
}

func (n *node) newStoppingError() error {
	return protocol.Errorf(protocol.CodeDraining, "node %s is stopping", n.credentials.nodeID)
}

// reportListenerFailure stops the node.
func (n *node) reportListenerFailure(address net.Addr, err error) {
	select {
	case n.failures <- fmt.Errorf("serve %s: %w", address, err):
	default:
	}
}
