package srt

import (
	"cmp"
	"context"
	"errors"
	"net"

	gosrt "github.com/datarhei/gosrt"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

const earlyCloseWarning = "the SRT caller closed before its last packets were acknowledged, so the end of its input may be missing; set or raise its linger option, as in linger=5"

// rejectionReasons holds the only explanation that SRT can give a caller.
var rejectionReasons = map[protocol.Code]gosrt.RejectionReason{
	protocol.CodeBadRequest:    gosrt.REJX_BAD_REQUEST,
	protocol.CodeBadStreamName: gosrt.REJX_BAD_REQUEST,
	protocol.CodeInvalidToken:  gosrt.REJX_UNAUTHORIZED,
	protocol.CodeTokenExpired:  gosrt.REJX_UNAUTHORIZED,
	protocol.CodeTokenRevoked:  gosrt.REJX_UNAUTHORIZED,
	protocol.CodeForbidden:     gosrt.REJX_FORBIDDEN,
	protocol.CodeNotFound:      gosrt.REJX_NOTFOUND,
	protocol.CodeConflict:      gosrt.REJX_CONFLICT,
	protocol.CodeOverloaded:    gosrt.REJX_OVERLOAD,
}

// serveConnection opens the sink before it accepts the caller. An encoder thus cannot send
// everything, and then end the stream or reconnect, while this connection's takeover is under way.
func serveConnection(listenerContext context.Context, c *connection, handler media.Handler, attempts *attemptTable) {
	ctx, disconnect := media.NewConnectionContext(listenerContext, handler)
	defer disconnect(nil)
	request := media.Request{Protocol: "srt", RemoteAddress: net.UDPAddrFromAddrPort(c.address), Disconnect: disconnect, InputWait: &c.inputWait, HasCallerClosed: &c.hasCallerClosed, IsLinkIdle: c.isLinkIdle.Load}
	var sink media.Sink
	var err error
	request.Stream, request.Token, request.IsRead, err = parseStreamID(c.request.StreamId)
	modeReason, modeErr := c.checkMode()
	err = cmp.Or(modeErr, err)
	if err == nil && request.IsRead {
		serveReader(listenerContext, c, handler, request)
		return
	}
	if err == nil {
		err = c.deriveKeys(ctx, handler, request)
	}
	if err == nil {
		sink, err = attempts.openSink(ctx, c, handler, request)
	}
	if err != nil {
		c.sendRejection(cmp.Or(modeReason, getRejectionReason(err)))
	} else {
		err = publishStream(ctx, c, handler, request, sink)
		err = cmp.Or(err, sink.Close(err))
	}
	handler.ReportClose(request, err)
}

func getRejectionReason(err error) gosrt.RejectionReason {
	if errors.Is(err, errPassphrase) {
		return gosrt.REJ_BADSECRET
	}
	return cmp.Or(rejectionReasons[protocol.GetCode(err)], gosrt.REJX_DOWN)
}

func (c *connection) deriveKeys(ctx context.Context, handler media.Handler, request media.Request) (err error) {
	if limiter, isLimiter := handler.(media.KeyDerivationLimiter); isLimiter && c.passphrase != "" {
		release, err := limiter.AdmitKeyDerivation(ctx, request)
		if err != nil {
			return err
		}
		defer release()
	}
	c.keys, err = c.unwrapKeys(c.passphrase)
	return err
}

func publishStream(ctx context.Context, c *connection, handler media.Handler, request media.Request, sink media.Sink) error {
	deliveries, chunker := c.acceptCaller(), media.NewStrictChunker(sink.WriteChunk, func(text string) { handler.ReportWarning(request, text) })
	if continuing, isKnown := sink.(media.ContinuingSink); isKnown && continuing.HasEarlierInput() {
		chunker.MarkContinuation()
	}
	var receiver errgroup.Group
	receiver.Go(func() error { return c.receivePackets(ctx) })
	err := c.writePackets(deliveries, chunker, handler, request)
	request.Disconnect(err)
	var discardedBytes int64
	for next := range deliveries {
		discardedBytes += int64(len(next.Data()))
	}
	media.ReportDiscard(handler, request, discardedBytes)
	err = cmp.Or(err, chunker.Close(), receiver.Wait())
	if c.hasClosedBeforeAck() {
		handler.ReportWarning(request, earlyCloseWarning)
	}
	return err
}

func (c *connection) writePackets(deliveries <-chan delivery, chunker *media.Chunker, handler media.Handler, request media.Request) error {
	for {
		request.InputWait.SetRunning(!c.hasCallerClosed.Load())
		next, isOpen := <-deliveries
		request.InputWait.SetRunning(false)
		if !isOpen {
			return nil
		}
		if next.lostCount > 0 {
			handler.ReportLoss(request, next.lostCount)
			_ = chunker.MarkGap() // Write returns the same error.
		}
		_, err := chunker.Write(next.Data())
		next.Decommission()
		if err != nil {
			return err
		}
	}
}
