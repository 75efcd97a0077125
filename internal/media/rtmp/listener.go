// Package rtmp accepts RTMP publishers, and passes their media through package flv to MPEG-TS chunks.
// It also sends frames to readers, and to other servers.
//
// It uses gortmplib's handshake, message writer and AMF0 packages. The library's ServerConn decodes
// AMF0 of any size and depth before a caller can refuse it, and its chunk reader fails on what some
// encoders send. See journal/media-ingest.md and journal/encoder-compatibility.md.
package rtmp

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/flv"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
)

// acceptRetryInterval follows a failed accept, such as one without a free file descriptor.
const acceptRetryInterval = 100 * time.Millisecond

type listener struct{ net.Listener }

// Listen opens a TCP listener for RTMP. wrapListener, if not nil, may add limits and TLS.
func Listen(address string, wrapListener func(net.Listener) net.Listener) (media.Listener, error) {
	socket, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	if wrapListener != nil {
		socket = wrapListener(socket)
	}
	return listener{socket}, nil
}

// Serve implements media.Listener.
func (l listener) Serve(ctx context.Context, handler media.Handler) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { l.Close() })
	for {
		conn, err := l.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil
		case err != nil:
			time.Sleep(acceptRetryInterval)
		default:
			connections.Go(func() { l.serveConnection(ctx, conn, handler) })
		}
	}
}

func (l listener) serveConnection(listenerContext context.Context, conn net.Conn, handler media.Handler) {
	defer conn.Close()
	ctx, disconnect := media.NewConnectionContext(listenerContext, handler)
	defer disconnect(nil)
	c := newConnection(newSocket(ctx, conn))
	request := media.Request{Protocol: "rtmp", Conn: conn, RemoteAddress: conn.RemoteAddr(), Disconnect: disconnect, LimitInput: c.socket.limitInput, InputWait: &c.socket.inputWait}
	if _, isTLS := conn.(*tls.Conn); isTLS {
		request.Protocol = "rtmps"
	}
	request.IsLinkIdle = func() bool { return c.reader.isBetweenMessages.Load() && !connlimit.HasPartialRecord(conn) }
	var err error
	request.Stream, request.Token, err = c.readRequest()
	if errors.Is(err, errNoInput) {
		return
	}
	if err == nil && c.isReader {
		request.IsRead = true
		c.endDialog(media.PlayStream(listenerContext, handler, request, c.playStream))
		return
	}
	if err == nil {
		err = publishStream(ctx, c, handler, request)
	}
	handler.ReportClose(request, err)
	media.ReportDiscard(handler, request, c.endDialog(err))
}

// publishStream opens the sink before it accepts the publish command. An encoder thus cannot send
// everything and reconnect elsewhere while this connection's takeover is still under way.
func publishStream(ctx context.Context, c *connection, handler media.Handler, request media.Request) error {
	sink, err := handler.OpenSink(ctx, request)
	if err != nil {
		return err
	}
	if limiter, isLimiter := sink.(media.InputLimiter); isLimiter {
		c.reader.limiter = limiter
	}
	warn := func(text string) { handler.ReportWarning(request, text) }
	chunker := media.NewStrictChunker(sink.WriteChunk, warn)
	remuxer := flv.NewRemuxer(chunker, warn)
	// A connection that is closed for its memory must not hold its queue until that is committed.
	err = c.receiveMedia(remuxer)
	if !errors.Is(err, media.ErrInputLimit) {
		err = cmp.Or(err, remuxer.Close())
	}
	err = cmp.Or(err, chunker.Close())
	if recorder, isRecorder := sink.(media.StopRecorder); isRecorder && c.hasStopped {
		recorder.RecordStop()
	}
	return cmp.Or(err, sink.Close(err))
}
