package srt

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

// connection is an accepted caller.
type connection struct {
	handler media.Handler
	request media.Request
	// accepted is closed once conn is set.
	accepted        chan struct{}
	conn            gosrt.Conn
	readPacketCount atomic.Uint64
	queue           *chunkQueue
}

// transferChunks returns once the caller is disconnected and the sink is closed.
func (c *connection) transferChunks(ctx context.Context) error {
	context.AfterFunc(ctx, func() { c.conn.Close() })
	readResult := make(chan error)
	go func() {
		err := c.readChunks(ctx)
		c.conn.Close()
		c.queue.endInput()
		readResult <- err
	}()
	writeErr := c.writeChunks(context.WithoutCancel(ctx))
	c.request.Disconnect(writeErr)
	return cmp.Or(writeErr, <-readResult)
}

func (c *connection) readChunks(ctx context.Context) error {
	idleTimer := time.AfterFunc(media.IdleTimeout, func() { c.request.Disconnect(media.ErrIdle) })
	defer idleTimer.Stop()
	chunker := media.NewStrictChunker(func(chunk media.Chunk) error {
		idleTimer.Stop()
		defer idleTimer.Reset(media.IdleTimeout)
		return c.queue.pushChunk(ctx, chunk)
	})
	return cmp.Or(c.readPackets(chunker), chunker.Close(), context.Cause(ctx), c.getCloseError())
}

// readPackets returns nil when the connection closes.
func (c *connection) readPackets(chunker *media.Chunker) error {
	var expected circular.Number
	for {
		packet, err := c.conn.ReadPacket()
		if err != nil {
			return nil
		}
		sequence := packet.Header().PacketSequenceNumber
		if c.readPacketCount.Add(1) > 1 && !sequence.Equals(expected) {
			c.handler.ReportLoss(c.request, int(sequence.Distance(expected)))
			_ = chunker.MarkGap() // Write returns the same error.
		}
		expected = sequence.Inc()
		_, err = chunker.Write(packet.Data())
		if packet.Decommission(); err != nil {
			return err
		}
	}
}

func (c *connection) getCloseError() error {
	if reason := c.conn.CloseReason(); !errors.Is(reason, gosrt.ErrPeerShutdown) {
		return protocol.Errorf(protocol.CodeUnavailable, "the connection closed without a shutdown packet: %v", reason)
	}
	return nil
}

// writeChunks opens the sink at the first chunk, one latency after the handshake. By then the
// encoder's previous connection, which has the same latency, has delivered its last packet.
func (c *connection) writeChunks(ctx context.Context) error {
	chunk, found := c.queue.popChunk()
	if !found {
		return nil
	}
	sink, err := c.handler.OpenSink(ctx, c.request)
	if err != nil {
		return err
	}
	for ; found; chunk, found = c.queue.popChunk() {
		if err = sink.WriteChunk(chunk); err != nil {
			break
		}
	}
	return cmp.Or(err, sink.Close())
}
