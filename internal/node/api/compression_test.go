package api

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// inspectingWriter calls inspect where a client could stall.
type inspectingWriter struct {
	*httptest.ResponseRecorder
	inspect func()
}

func (w inspectingWriter) Write(data []byte) (int, error) {
	w.inspect()
	return w.ResponseRecorder.Write(data)
}

func TestStalledViewerHoldsNoCompressor(t *testing.T) {
	text := strings.Repeat("#EXTINF:2.000000,\n0-1000.ts\n", 10_000)
	request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
	request.SetPathValue("file", "replay.m3u8")
	request.Header.Set("Accept-Encoding", "gzip")
	compressPlaylists(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/vnd.apple.mpegurl")
		_, err := io.WriteString(w, text)
		require.NoError(t, err)
	}).ServeHTTP(inspectingWriter{recorder, func() { require.NotContains(t, string(debug.Stack()), "compress/flate") }}, request)
	reader, err := gzip.NewReader(recorder.Body)
	require.NoError(t, err)
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, text, string(actual))
}
