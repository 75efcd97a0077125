package node

import (
	"context"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/covey-live/baton/internal/node/ingestserver"
	"github.com/covey-live/baton/internal/node/quicsocket"
	"github.com/covey-live/baton/protocol"
)

// resetKeyPurpose names the signature from which a node derives its key for stateless resets.
const resetKeyPurpose = "quic-reset-v1"

// startQUIC serves ingest on the UDP port with the number of client.listen. QUIC has no form without TLS.
// It follows startDirectIngest, because SRT may have that port.
func (n *node) startQUIC(server *ingestserver.Server) error {
	acceptedCount := promauto.With(n.registry).NewCounter(prometheus.CounterOpts{
		Name: "baton_quic_connections_total", Help: "QUIC connections that the node has accepted.",
	})
	if n.settings.Client.PlainHTTP {
		return nil
	}
	tlsConfig := n.credentials.newClientTLSConfig()
	tlsConfig.NextProtos = []string{protocol.ALPN}
	config := quicsocket.Config{Address: n.settings.Client.Listen, TLS: n.connections.LimitQUICHandshakes(tlsConfig), PollInterval: n.settings.CommitInterval}
	copy(config.ResetKey[:], n.credentials.keyring.SignValue(resetKeyPurpose, []byte(n.credentials.nodeID)))
	// quic-go would write its own warning, past the logger.
	err := os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true")
	if err != nil {
		return err
	}
	socket, err := quicsocket.Listen(config)
	if err != nil {
		n.logger.Warn("the UDP port of client.listen is not available, so publishers use only TCP", "error", err)
		return nil
	}
	if byteCount := socket.GetReceiveBufferBytes(); byteCount > 0 && byteCount < quicsocket.RecommendedBufferBytes {
		n.logger.Warn("the UDP receive buffer is small, which costs CPU time and packets; raise net.core.rmem_max", "bytes", byteCount, "recommended_bytes", quicsocket.RecommendedBufferBytes)
	}

	ctx, cancel := context.WithCancelCause(context.Background())
	listener := n.connections.WrapQUICListener(socket)
	var acceptor, handlers sync.WaitGroup
	acceptor.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				if ctx.Err() == nil {
					n.reportListenerFailure(listener.Addr(), err)
				}
				return
			}
			acceptedCount.Inc()
			handlers.Go(func() { n.serveQUIC(ctx, server, conn) })
		}
	})
	n.addCleanup(func() {
		cancel(n.newStoppingError())
		socket.StopAccepting()
		acceptor.Wait()
		// Unlike the kernel with TCP, nothing delivers a last frame once the socket is closed.
		timer := time.AfterFunc(httpShutdownTimeout, func() { socket.Close() })
		handlers.Wait()
		timer.Stop()
		socket.Close()
	})
	return nil
}

// serveQUIC lets a panic end only its connection, as net/http does.
func (n *node) serveQUIC(ctx context.Context, server *ingestserver.Server, conn net.Conn) {
	defer func() {
		cause := recover()
		if cause != nil {
			n.logger.Error("handler panicked", "route", "quic", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	server.ServeQUIC(ctx, conn)
}
