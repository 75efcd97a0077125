package api

import (
	"net/http"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"
)

// minCompressedPlaylistBytes exceeds a live playlist, which many viewers reload and which fits the first TCP window.
const minCompressedPlaylistBytes = 8 << 10

// compressPlaylists keeps no compressor between writes, so a stalled viewer holds no more memory than without it.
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
	compressing := wrap(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.PathValue("file") == "index.m3u8" || r.PathValue("file") == "replay.m3u8" {
			compressing(w, r)
			return
		}
		next(w, r) // A segment does not vary by Accept-Encoding.
	})
}
