package srt

import (
	"context"
	"errors"
	"sync"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	// maxPayloadBytes is the 7 MPEG-TS packets that every receiver expects at most.
	maxPayloadBytes = 7 * mpegts.PacketBytes
	// maxReaderInboxPackets holds the acknowledgements of 2.5 s.
	maxReaderInboxPackets = 256
)

// serveReader accepts the caller only once its stream is open, because only a rejection can give a reason.
func serveReader(ctx context.Context, c *connection, handler media.Handler, request media.Request) {
	err := media.PlayStream(ctx, handler, request, func(ctx context.Context, subscription *feed.Subscription) error {
		err := c.deriveKeys(ctx, handler, request)
		if err != nil {
			return err
		}
		c.isReader, c.inbox = true, make(chan datagram, maxReaderInboxPackets)
		c.onAccept()
		c.sendAcceptance()
		defer c.sendShutdown()
		return playStream(ctx, c, subscription)
	})
	if !c.isReader {
		c.sendRejection(getRejectionReason(err))
	}
}

func playStream(ctx context.Context, c *connection, subscription *feed.Subscription) error {
	ctx, cancel := context.WithCancelCause(ctx)
	output := newSender(c)
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer cancel(nil)
	receiver.Go(func() { cancel(output.handleReplies(ctx, peerTimeout)) })
	var muxer frameMuxer
	var err error
	for err == nil {
		var frames []*demux.Frame
		frames, err = subscription.ReadFrames(ctx, nil)
		if err == nil {
			err = muxer.writeFrames(frames, func(burst []byte) error { return output.sendData(ctx, burst) })
		}
	}
	if feed.IsEnd(err) {
		err = output.waitForDelivery(ctx)
	}
	if errors.Is(err, errReaderClosed) {
		return nil
	}
	return err
}

// frameMuxer converts the frames of one connection to MPEG-TS.
type frameMuxer struct {
	muxer  mpegts.Muxer
	buffer []byte
}

// writeFrames passes the packets to send, which must not retain them, in bursts.
func (m *frameMuxer) writeFrames(frames []*demux.Frame, send func(burst []byte) error) (err error) {
	m.buffer = m.buffer[:0]
	for _, frame := range frames {
		m.buffer, err = m.muxer.WritePayload(m.buffer, frame.Payload, burstPackets*maxPayloadBytes, send)
		if err != nil {
			return err
		}
	}
	return send(m.buffer)
}
