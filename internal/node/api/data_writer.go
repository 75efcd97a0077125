package api

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/protocol"
)

// maxWriteBytes per replyTimeout sets the slowest client that stays connected: 70 kbit/s.
const maxWriteBytes = 256 << 10

// bodyWriter writes a reply of any duration. Its first error is sticky.
type bodyWriter struct {
	writer     http.ResponseWriter
	controller *http.ResponseController
	err        error
	// pendingAdvice, if not nil, is still to be sent in a body of frames.
	pendingAdvice atomic.Pointer[protocol.Advice]
}

// sendStreamingBody replies with status 200 and the body that send writes. If send fails, it closes
// the connection without completing the body, so that no client takes a truncated reply for a whole one.
func sendStreamingBody(w http.ResponseWriter, r *http.Request, send func(*bodyWriter) error) {
	if r.Method == http.MethodHead {
		return
	}
	body := &bodyWriter{writer: w, controller: http.NewResponseController(w)}
	if send(body) != nil {
		panic(http.ErrAbortHandler)
	}
	body.extendDeadline() // The server writes the end of the body after the handler returns.
}

func (b *bodyWriter) write(data []byte) {
	for part := range slices.Chunk(data, maxWriteBytes) {
		if b.extendDeadline(); b.err == nil {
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
