package api

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/serverkit/connlimit"
)

// streamResetTimeout is how long a handler may stay blocked after the reset of its stream. Its client then reads nothing, and loses the connection.
const streamResetTimeout = time.Second

// ApplicationProtocols are those of the client listener's TLS. A WebSocket client chooses HTTP/1.1, since the server offers no extended CONNECT.
var ApplicationProtocols = []string{"h2", "http/1.1", "http/1.0"}

// newHTTP2Config has the smallest buffers that the protocol allows, since no request has a large body.
func newHTTP2Config() *http.HTTP2Config {
	// A player of live.m3u8 has up to three requests at once.
	const maxStreams = 100
	return &http.HTTP2Config{
		MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 64 << 10, MaxReceiveBufferPerStream: 64 << 10, WriteByteTimeout: replyTimeout,
	}
}

// isolateStreams gives each request of HTTP/2 the limits and the write deadline that one of HTTP/1.1 has with its own connection.
func isolateStreams(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 2 {
			next.ServeHTTP(w, r)
			return
		}
		writer := &streamWriter{ResponseWriter: w, controller: http.NewResponseController(w), conn: getConnection(r), deadline: time.Now().Add(replyTimeout)}
		_ = writer.controller.SetWriteDeadline(time.Time{}) // It never fails with HTTP/2.
		stream := connlimit.OpenStream(writer.conn, writer.resetStream)
		defer stream.Close()
		defer writer.markDone()
		next.ServeHTTP(writer, r.WithContext(context.WithValue(r.Context(), connectionKey{}, stream)))
		_ = writer.FlushError() // The end of the body counts and has a deadline too. A failure has reset the stream.
		// net/http would end a truncated body like a whole one.
		if expectedBytes, _ := strconv.Atoi(w.Header().Get("Content-Length")); writer.writtenBytes < expectedBytes && r.Method != http.MethodHead {
			panic(http.ErrAbortHandler)
		}
	})
}

// streamWriter applies its deadline only during a write. That of net/http would reset the stream of a follower in a pause.
type streamWriter struct {
	http.ResponseWriter
	controller   *http.ResponseController
	conn         net.Conn
	writtenBytes int

	mutex    sync.Mutex
	deadline time.Time
	// isDone is set once the handler has returned, and controller must not be used.
	isDone bool
}

// SetWriteDeadline supports http.ResponseController. It does not affect a write that has started.
func (w *streamWriter) SetWriteDeadline(deadline time.Time) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.deadline = deadline
	return nil
}

func (w *streamWriter) startWriteTimer() *time.Timer {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.AfterFunc(time.Until(w.deadline), w.resetStream)
}

func (w *streamWriter) Write(data []byte) (int, error) {
	defer w.startWriteTimer().Stop()
	byteCount, err := w.ResponseWriter.Write(data)
	w.writtenBytes += byteCount
	return byteCount, err
}

// FlushError supports http.ResponseController.
func (w *streamWriter) FlushError() error {
	defer w.startWriteTimer().Stop()
	return w.controller.Flush()
}

// resetStream fails the writes and cancels the request.
func (w *streamWriter) resetStream() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isDone {
		return
	}
	_ = w.controller.SetWriteDeadline(time.Unix(1, 0)) // It never fails with HTTP/2.
	time.AfterFunc(streamResetTimeout, func() {
		w.mutex.Lock()
		isDone := w.isDone
		w.mutex.Unlock()
		if !isDone {
			w.conn.Close()
		}
	})
}

func (w *streamWriter) markDone() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isDone = true
}
