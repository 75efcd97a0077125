// Package srt accepts SRT callers that publish MPEG-TS, and splits it into chunks.
//
// gosrt discards its latency buffer when the peer closes, and drops packets that are not read in
// time. shutdown.go and queue.go prevent both. See journal/media-ingest.md.
package srt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

const (
	// minLatency allows three retransmissions at a round trip of 80 ms. A caller may ask for more.
	minLatency = 250 * time.Millisecond
	// peerTimeout closes a connection without even keepalives. It also limits the latency that can
	// be drained after a close.
	peerTimeout = 10 * time.Second
)

var errPassphrase = protocol.Errorf(protocol.CodeForbidden, "the SRT passphrases of the encoder and the listener differ, or only one has a passphrase")

// rejectionReasons holds the only explanation that SRT can give a caller.
var rejectionReasons = map[protocol.Code]gosrt.RejectionReason{
	protocol.CodeBadRequest:    gosrt.REJX_BAD_REQUEST,
	protocol.CodeBadStreamName: gosrt.REJX_BAD_REQUEST,
	protocol.CodeInvalidToken:  gosrt.REJX_UNAUTHORIZED,
	protocol.CodeTokenExpired:  gosrt.REJX_UNAUTHORIZED,
	protocol.CodeTokenRevoked:  gosrt.REJX_UNAUTHORIZED,
	protocol.CodeForbidden:     gosrt.REJX_FORBIDDEN,
	protocol.CodeOverloaded:    gosrt.REJX_OVERLOAD,
}

type listener struct {
	gosrt.Listener
	passphrase string
	hook       *shutdownHook
}

// ValidatePassphrase accepts the lengths that SRT allows, and "" for no encryption.
func ValidatePassphrase(passphrase string) error {
	if length := len(passphrase); length > 0 && (length < gosrt.MIN_PASSPHRASE_SIZE || length > gosrt.MAX_PASSPHRASE_SIZE) {
		return fmt.Errorf("the SRT passphrase has %d bytes, expected %d to %d", length, gosrt.MIN_PASSPHRASE_SIZE, gosrt.MAX_PASSPHRASE_SIZE)
	}
	return nil
}

// Listen opens a UDP listener. With a passphrase, it accepts only callers that encrypt with it.
func Listen(address, passphrase string) (media.Listener, error) {
	if err := ValidatePassphrase(passphrase); err != nil {
		return nil, err
	}
	hook := &shutdownHook{Logger: gosrt.NewLogger(nil)}
	config := gosrt.DefaultConfig()
	config.ReceiverLatency, config.PeerIdleTimeout, config.Logger = minLatency, peerTimeout, hook
	config.ListenerControl = disableAddressReuse
	socket, err := gosrt.Listen("srt", address, config)
	if err != nil {
		return nil, err
	}
	return listener{socket, passphrase, hook}, nil
}

// Serve implements media.Listener. The connections share the socket, so it closes after them.
func (l listener) Serve(ctx context.Context, handler media.Handler) error {
	var acceptor, connections sync.WaitGroup
	defer acceptor.Wait()
	defer l.Close()
	defer connections.Wait()
	handshakes, failure := make(chan gosrt.ConnRequest), make(chan error, 1)
	acceptor.Go(func() { failure <- l.receiveHandshakes(ctx, handshakes) })
	for {
		select {
		case handshake := <-handshakes:
			connections.Go(func() { l.serveConnection(ctx, handshake, handler) })
		case err := <-failure:
			return err
		case <-ctx.Done():
			return nil
		}
	}
}

func (l listener) receiveHandshakes(ctx context.Context, handshakes chan<- gosrt.ConnRequest) error {
	for {
		handshake, err := l.Accept2()
		if err != nil {
			return err
		}
		select {
		case handshakes <- handshake:
		case <-ctx.Done():
			handshake.Reject(gosrt.REJX_DOWN)
		}
	}
}

func (l listener) serveConnection(listenerContext context.Context, handshake gosrt.ConnRequest, handler media.Handler) {
	ctx, disconnect := media.NewConnectionContext(listenerContext)
	defer disconnect(nil)
	request := media.Request{Protocol: "srt", RemoteAddress: handshake.RemoteAddr(), Disconnect: disconnect, InputWait: &media.Stopwatch{}}
	request.InputWait.SetRunning(true) // SRT has no backpressure, so it waits until the shutdown packet.
	var err error
	request.Stream, request.Token, err = parseStreamID(handshake.StreamId())
	if err = cmp.Or(err, l.checkPassphrase(handshake)); err == nil {
		err = handler.CheckRequest(ctx, request)
	}
	switch {
	case errors.Is(err, errPassphrase):
		handshake.Reject(gosrt.REJ_BADSECRET)
	case err != nil:
		handshake.Reject(cmp.Or(rejectionReasons[protocol.GetCode(err)], gosrt.REJX_DOWN))
	default:
		err = l.publishStream(ctx, handshake, handler, request)
	}
	handler.ReportClose(request, err)
}

func (l listener) checkPassphrase(handshake gosrt.ConnRequest) error {
	if handshake.IsEncrypted() != (l.passphrase != "") || (handshake.IsEncrypted() && handshake.SetPassphrase(l.passphrase) != nil) {
		return errPassphrase
	}
	return nil
}

func (l listener) publishStream(ctx context.Context, handshake gosrt.ConnRequest, handler media.Handler, request media.Request) (err error) {
	c := &connection{handler: handler, request: request, accepted: make(chan struct{}), queue: newChunkQueue()}
	l.hook.connections.Store(handshake.SocketId(), c)
	defer l.hook.connections.Delete(handshake.SocketId())
	if c.conn, err = handshake.Accept(); err != nil {
		return err
	}
	close(c.accepted)
	return c.transferChunks(ctx)
}
