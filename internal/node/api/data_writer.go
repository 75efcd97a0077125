package api

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/node/tcpsocket"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
	"github.com/covey-live/baton/protocol"
)

// A write waits for the client to accept maxWriteBytes, maxUnsentBytes and one socket buffer of 64 KiB at most.
// Their sum per replyTimeout is the rate at which every client stays connected: 70 kbit/s.
const maxWriteBytes, maxUnsentBytes = 128 << 10, 64 << 10

// bodyWriter writes a reply of any duration. Its first error is sticky.
type bodyWriter struct {
	writer     http.ResponseWriter
	controller *http.ResponseController
	err        error
	// pendingAdvice, if not nil, is still to be sent in a body of frames.
	pendingAdvice atomic.Pointer[protocol.Advice]
	// writtenOffset follows the last chunk that was written to a body of frames.
	writtenOffset atomic.Uint64
}

func (b *bodyWriter) getWrittenOffset() protocol.Offset {
	return protocol.Offset(b.writtenOffset.Load())
}

// sendStreamingBody replies with the body that send writes. If send fails, it closes the
// connection without completing the body, so that no client takes a truncated reply for a whole one.
func sendStreamingBody(w http.ResponseWriter, r *http.Request, send func(*bodyWriter) error) {
	if r.Method == http.MethodHead {
		return
	}
	conn, _ := r.Context().Value(connectionKey{}).(net.Conn)
	socket, err := connlimit.FindSocket(conn)
	if err == nil {
		_ = tcpsocket.LimitUnsentBytes(socket, maxUnsentBytes) // Only Linux has the option.
	}
	body := &bodyWriter{writer: w, controller: http.NewResponseController(w)}
	err = send(body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	body.extendDeadline() // The server writes the end of the body after the handler returns.
}

// interruptWrites closes the connection of r when ctx ends, so that a blocked write holds nothing of a budget. The caller must call stop.
func interruptWrites(ctx context.Context, r *http.Request) (stop func() bool) {
	return context.AfterFunc(ctx, func() { closeConnection(r) })
}

func closeConnection(r *http.Request) {
	if conn := getConnection(r); conn != nil {
		conn.Close()
	}
}

func (b *bodyWriter) write(data []byte) {
	for part := range slices.Chunk(data, maxWriteBytes) {
		b.extendDeadline()
		if b.err == nil {
			_, b.err = b.writer.Write(part)
		}
	}
}

func (b *bodyWriter) flush() error {
	if b.err == nil {
		b.err = b.controller.Flush()
	}
	return b.err
}

func (b *bodyWriter) extendDeadline() {
	if b.err == nil {
		b.err = b.controller.SetWriteDeadline(time.Now().Add(replyTimeout))
	}
}
