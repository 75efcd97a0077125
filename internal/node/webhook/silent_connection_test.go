package webhook

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// memoryNetwork is a listener and its dialer. Raising generation makes it discard the bytes of the open connections.
type memoryNetwork struct {
	accepted   chan net.Conn
	generation atomic.Int32
	closeOnce  sync.Once
}

func (n *memoryNetwork) Accept() (net.Conn, error) {
	conn, isOpen := <-n.accepted
	if isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (n *memoryNetwork) Close() error { n.closeOnce.Do(func() { close(n.accepted) }); return nil }
func (*memoryNetwork) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 443} }

func (n *memoryNetwork) dial(context.Context, string, string) (net.Conn, error) {
	client, clientRelay := net.Pipe()
	server, serverRelay := net.Pipe()
	generation := n.generation.Load()
	relayBytes := func(target, source net.Conn) {
		defer target.Close()
		for buffer := make([]byte, 1<<16); n.generation.Load() == generation; {
			byteCount, err := source.Read(buffer)
			if err != nil {
				return
			}
			if n.generation.Load() == generation {
				_, _ = target.Write(buffer[:byteCount]) // The other direction reports a close.
			}
		}
		_, _ = io.Copy(io.Discard, source)
	}
	go relayBytes(serverRelay, clientRelay)
	go relayBytes(clientRelay, serverRelay)
	n.accepted <- server
	return client, nil
}

func TestSenderLeavesSilentConnections(t *testing.T) {
	for _, protocolVersion := range []int{1, 2} {
		t.Run(fmt.Sprint("HTTP", protocolVersion), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := &memoryNetwork{accepted: make(chan net.Conn)}
				server := &httptest.Server{Listener: network, EnableHTTP2: protocolVersion == 2, Config: &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					assert.Equal(t, protocolVersion, r.ProtoMajor)
					time.Sleep(time.Second)
				})}}
				server.StartTLS()
				defer server.Close()
				secrets, err := ParseSecrets(GenerateSecret())
				require.NoError(t, err)
				sender := NewSender(Config{URL: server.URL, GetSecrets: func() *Secrets { return &secrets }, Logger: slog.New(slog.DiscardHandler)})
				defer sender.Close()
				transport := sender.client.Transport.(*http.Transport)
				transport.DialContext, transport.TLSClientConfig.RootCAs = network.dial, server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
				postEvent := func() error { return sender.postEvent(protocol.Event{ID: "evt_1"}, time.Now()) }
				require.NoError(t, postEvent())
				var requests sync.WaitGroup
				for range 4 {
					requests.Go(func() { assert.NoError(t, postEvent()) })
				}
				requests.Wait()

				network.generation.Add(1)
				require.Error(t, postEvent())
				require.NoError(t, postEvent())
			})
		})
	}
}
