// Package mpegts publishes MPEG-TS with the timestamps and keyframe flags that HLS needs.
package mpegts

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// WriterOptions are the optional settings of a Writer.
type WriterOptions struct {
	// OnWarning gets each defect of the input that affects playback, once. It may run on another
	// goroutine, and must not call the Writer. The default is slog.Warn.
	OnWarning func(text string)
}

// Writer splits its input into one chunk per frame, and changes no byte of it. Writes may have any
// size. Bytes that are not MPEG-TS are published too, with a warning. After an error, every method
// returns that error.
type Writer struct{ chunker *media.Chunker }

// NewWriter returns a Writer that appends to publisher. Close it before you end the stream.
// MPEG-TS starts with a discontinuity, because the session may have other timestamps before it.
// It also implies client.Publisher.ExpectContinuousInput.
func NewWriter(publisher *client.Publisher, options WriterOptions) *Writer {
	if options.OnWarning == nil {
		options.OnWarning = func(text string) { slog.Warn(text) }
	}
	isFirst := true
	return &Writer{media.NewChunker(func(chunk media.Chunk) error {
		if isFirst && hasPacket(chunk.Payload) {
			chunk.Flags |= protocol.FlagDiscontinuity
			publisher.ExpectContinuousInput()
		}
		isFirst = false
		return publisher.WriteChunk(context.Background(), chunk.Payload, chunk.Timestamp, chunk.Flags)
	}, options.OnWarning)}
}

func hasPacket(payload []byte) (isFound bool) {
	var framer mpegts.Framer
	visit := func(_ []byte, kind mpegts.SpanKind) { isFound = isFound || kind == mpegts.SpanPacket }
	framer.Scan(payload, visit)
	framer.Flush(visit)
	return isFound
}

// Write implements io.Writer. It blocks while the publisher's buffer is full. Bytes whose flags
// depend on further input are held for at most 200 ms.
func (w *Writer) Write(data []byte) (int, error) {
	count, err := w.chunker.Write(data)
	return count, cmp.Or(err, w.chunker.Flush())
}

// Close passes the remaining bytes to the publisher, which stays open.
func (w *Writer) Close() error { return w.chunker.Close() }
