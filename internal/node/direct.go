package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/rtmp"
	"github.com/covey-live/baton/internal/media/srt"
	"github.com/covey-live/baton/internal/node/direct"
)

func (n *node) getSpoolDirectory() string {
	return filepath.Join(n.settings.DataDirectory, "direct-input")
}

// announceSpools covers the heartbeats before startDirectIngest, which also reports a failure. It runs in an event.
func (n *node) announceSpools() {
	entries, _ := os.ReadDir(n.getSpoolDirectory())
	n.engine.Ingest.DirectInputs.SetOrphanedSpool(len(entries) > 0)
}

// startDirectIngest serves each RTMP, RTMPS and SRT listener that has an address.
func (n *node) startDirectIngest(player media.Player) error {
	settings := n.settings.Direct
	handler := direct.NewHandler(direct.Config{
		Publisher: n.publisher, Loop: n.loop, Stalls: n.engine.Env.StallMonitor, Monitor: n.engine.Ingest.DirectInputs, Keyring: n.credentials.keyring, Player: player, Logger: n.logger, Registerer: n.registry,
		SpoolDirectory: n.getSpoolDirectory(),
	})
	for _, endpoint := range []struct {
		key, address string
		listen       func(address string) (media.Listener, error)
	}{
		{"direct.rtmps_listen", settings.RTMPSListen, func(address string) (media.Listener, error) { return n.listenRTMP(address, true) }},
		{"direct.rtmp_listen", settings.RTMPListen, func(address string) (media.Listener, error) { return n.listenRTMP(address, false) }},
		{"direct.srt_listen", settings.SRTListen, func(address string) (media.Listener, error) { return srt.Listen(address, settings.SRTPassphrase) }},
	} {
		if endpoint.address == "" {
			continue
		}
		listener, err := endpoint.listen(endpoint.address)
		if err != nil {
			return fmt.Errorf("%s: %w", endpoint.key, err)
		}
		n.startTask(func(ctx context.Context) {
			err := listener.Serve(ctx, handler)
			if err != nil {
				n.reportListenerFailure(listener.Addr(), err)
			}
		})
	}
	return nil
}

func (n *node) listenRTMP(address string, usesTLS bool) (media.Listener, error) {
	var tlsConfig *tls.Config
	if usesTLS {
		tlsConfig = n.credentials.newClientTLSConfig()
		tlsConfig.SessionTicketsDisabled = true // A TLS 1.3 ticket fails the RTMP handshake of librtmp with GnuTLS.
	}
	return rtmp.Listen(address, func(socket net.Listener) net.Listener {
		return n.connections.WrapListener(n.proxyProtocolSources.WrapListener(socket), tlsConfig)
	})
}
