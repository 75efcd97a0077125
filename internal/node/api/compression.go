package api

import (
	"bytes"
	"net/http"
	"slices"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"

	"github.com/covey-live/baton/internal/serverkit/budget"
)

// minCompressedPlaylistBytes exceeds a live playlist, which many viewers reload and which fits the first TCP window.
const minCompressedPlaylistBytes = 8 << 10

const (
	compressionCPUShare = 0.25
	// compressionStepBytes is the block size of the stateless compressor.
	compressionStepBytes = 32<<10 - 1
)

// compressPlaylists runs the compressor within a CPU share, and never during a write to the client. A stalled
// viewer thus holds only the output of one step.
func compressPlaylists(next http.HandlerFunc) http.Handler {
	wrap, err := gzhttp.NewWrapper(
		gzhttp.ContentTypes([]string{"application/vnd.apple.mpegurl"}),
		gzhttp.MinSize(minCompressedPlaylistBytes),
		gzhttp.CompressionLevel(gzip.StatelessCompression),
		gzhttp.EnableZstd(false),
	)
	if err != nil {
		panic(err)
	}
	share := budget.NewCPUShare("playlist compressions", compressionCPUShare)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.PathValue("file") == "index.m3u8" || r.PathValue("file") == "replay.m3u8" {
			output := &deferredWriter{ResponseWriter: w}
			wrap(http.HandlerFunc(func(compressor http.ResponseWriter, r *http.Request) {
				next(&stepWriter{compressor, output, r, budget.NewPacer(share)}, r)
			}))(output, r)
			_ = output.sendPending() // A failure closes the connection.
			return
		}
		next(w, r) // A segment does not vary by Accept-Encoding.
	})
}

// stepWriter passes a body to a compressor, which writes to output.
type stepWriter struct {
	http.ResponseWriter
	output  *deferredWriter
	request *http.Request
	pacer   *budget.Pacer
}

func (w *stepWriter) Write(data []byte) (writtenBytes int, err error) {
	for step := range slices.Chunk(data, compressionStepBytes) {
		if w.Header().Get("Content-Encoding") != "" { // The compressor sets it once the body has minCompressedPlaylistBytes.
			err = w.pacer.WaitForTurn(w.request.Context())
		}
		if err == nil {
			_, err = w.ResponseWriter.Write(step)
		}
		w.pacer.Pause()
		if err == nil {
			err = w.output.sendPending()
		}
		if err != nil {
			break
		}
		writtenBytes += len(step)
	}
	return writtenBytes, err
}

// Unwrap supports http.ResponseController.
func (w *stepWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// deferredWriter holds the body until sendPending.
type deferredWriter struct {
	http.ResponseWriter
	pending bytes.Buffer
}

func (w *deferredWriter) Write(data []byte) (int, error) { return w.pending.Write(data) }

func (w *deferredWriter) sendPending() error {
	_, err := w.pending.WriteTo(w.ResponseWriter)
	return err
}

// Unwrap supports http.ResponseController.
func (w *deferredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
