package rtmp

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/protocol"
)

// pingInterval keeps a reader's timeout, and those of proxies, from expiring in a pause of the stream.
const pingInterval = time.Second

var errReaderClosed = errors.New("the reader closed the connection")

// playStream is a media.SendFunc.
func (c *connection) playStream(ctx context.Context, subscription *feed.Subscription) error {
	conn := c.socket.conn
	c.sendMessages(&message.UserControlStreamBegin{StreamID: publishStreamID})
	c.sendStatus(newStatus("status", "NetStream.Play.Start", "playing"))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	_ = conn.SetReadDeadline(time.Time{})
	var reader sync.WaitGroup
	reader.Go(func() {
		_, _ = io.Copy(io.Discard, conn) // Acknowledgements and replies to pings need no action.
		cancel(errReaderClosed)
	})
	// A blocked write delays the end of a token by at most lingerTimeout.
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lingerTimeout, func() { conn.Close() }) })()

	err := c.sendFrames(ctx, subscription)
	_, isWriteError := errors.AsType[*net.OpError](err)
	c.socket.hasWriteFailed = c.socket.hasWriteFailed || isWriteError
	isClosed := errors.Is(context.Cause(ctx), errReaderClosed) || (isWriteError && isCloseOrTimeout(err) && ctx.Err() == nil)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if isWriteError {
		err = protocol.Errorf(protocol.CodeTimeout, "the reader accepts no media: %v", err)
	}
	_ = conn.SetReadDeadline(time.Now())
	reader.Wait()
	if feed.IsEnd(err) {
		c.sendMessages(&message.UserControlStreamEOF{StreamID: publishStreamID})
		c.sendStatus(newStatus("status", "NetStream.Play.Stop", "the broadcast has ended"))
	}
	if feed.IsEnd(err) || isClosed || errors.Is(err, errReaderClosed) {
		return nil
	}
	return err
}

func (c *connection) sendFrames(ctx context.Context, subscription *feed.Subscription) error {
	output := newSender(c.socket.conn, func(text string) { c.sendStatus(newStatus("warning", "NetStream.Play.OmittedTracks", text)) })
	pingTimer := time.NewTimer(pingInterval)
	defer pingTimer.Stop()
	for !c.socket.hasWriteFailed {
		pingTimer.Reset(pingInterval)
		if len(output.firstFrames) > 0 {
			subscription.KeepFrames()
		}
		frames, err := subscription.ReadFrames(ctx, pingTimer.C)
		switch {
		case err != nil:
		case len(frames) == 0:
			c.sendMessages(&message.UserControlPingRequest{})
		default:
			err = output.WriteFrames(frames)
		}
		if err != nil {
			return err
		}
	}
	return errReaderClosed
}
