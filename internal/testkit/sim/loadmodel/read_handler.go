package loadmodel

import (
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/protocol"
)

const (
	// A write blocks while the socket has maxUnsentBytes, as in package api. It is retried every writePollInterval.
	maxUnsentBytes, writePollInterval = 128 << 10, 5 * time.Millisecond
	readHeartbeatInterval             = 3 * protocol.OwnerHeartbeatInterval / 2
)

// readHandler runs on the node, like the handler of a following read in package api.
type readHandler struct {
	reader *Reader
	*socket
	// offset follows the last chunk that was written.
	offset protocol.Offset
	// isDone is set once the node has seen the socket close.
	isDone        bool
	pendingAdvice *standby.Advice
}

func (h *readHandler) start() {
	stream := h.reader.Publisher.Stream
	h.onClose = func() { h.isDone = true }
	h.engine.Reads.OpenRead(stream, h.offset, true, func(read.Extent, error) {
		if h.isDone {
			return
		}
		session := h.engine.AdviseReader(stream, func() protocol.Offset { return h.offset }, func(advice standby.Advice) { h.pendingAdvice = &advice })
		h.onClose = func() {
			h.isDone = true
			session.Close()
			h.down.Close()
		}
		h.writeChunks(nil)
		h.sendHeartbeats()
	})
}

// writeChunks then reads the next ones.
func (h *readHandler) writeChunks(chunks []protocol.Chunk) {
	if h.isDone {
		return
	}
	for ; len(chunks) > 0 && h.down.CountUnsentBytes() < maxUnsentBytes; chunks = chunks[1:] {
		h.sendAdvice()
		h.offset = chunks[0].End()
		h.sendFrame(len(chunks[0].Payload), h.reader.handleChunk)
	}
	if len(chunks) > 0 {
		h.node.Env.AfterFunc(writePollInterval, func() { h.writeChunks(chunks) })
		return
	}
	h.engine.Reads.Read(h.reader.Publisher.Stream, h.offset, read.NoEnd, func(chunks []protocol.Chunk, _ error) {
		h.node.Env.AfterFunc(time.Millisecond, func() { h.writeChunks(chunks) })
	})
}

func (h *readHandler) sendHeartbeats() {
	if h.isDone {
		return
	}
	if h.down.CountUnsentBytes() < maxUnsentBytes {
		h.sendAdvice()
		h.sendFrame(0, func() {})
	}
	h.node.Env.AfterFunc(readHeartbeatInterval, h.sendHeartbeats)
}

func (h *readHandler) sendAdvice() {
	if advice := h.pendingAdvice; advice != nil {
		h.pendingAdvice = nil
		h.sendFrame(0, func() { h.reader.handleAdvice(*advice) })
	}
}

// sendFrame runs handle on the client.
func (h *readHandler) sendFrame(payloadBytes int, handle func()) {
	h.down.Send(frameBytes+payloadBytes, func() {
		if !h.isClosed {
			handle()
		}
	})
}
