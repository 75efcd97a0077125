package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"sync"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

var getWatchPadding = sync.OnceValue(func() []byte { return bytes.Repeat([]byte{' '}, protocol.MaxWatchPaddingBytes) })

// handleReaderWatch replies once the node that serves a reader is silent or advises it to move, or after protocol.MaxWatchDuration.
func (s *Server) handleReaderWatch(w http.ResponseWriter, r *http.Request) {
	stream, claims, authorizeError := s.authorizeStream(r, auth.ActionRead)
	paddingBytes, paddingError := parseIntegerParameter(r, "padding", 0, 0, protocol.MaxWatchPaddingBytes)
	readerID, readerError := parseIntegerParameter(r, "reader_id", 0, 0, math.MaxUint32)
	err := cmp.Or(authorizeError, paddingError, readerError)
	if err != nil {
		writeError(w, err)
		return
	}
	if paddingBytes > 0 {
		writePadding(w, int(paddingBytes))
		return
	}
	tokenContext, releaseBinding := s.Keyring.BindContext(r.Context(), claims)
	defer releaseBinding()
	ctx, cancel := context.WithTimeout(tokenContext, protocol.MaxWatchDuration)
	defer cancel()
	notice, err := s.Publisher.WaitForReaderNotice(ctx, stream, topology.NodeID(r.URL.Query().Get("node")), uint32(readerID))
	switch {
	case tokenContext.Err() != nil:
		writeError(w, context.Cause(tokenContext))
	case err == nil:
		writeJSON(w, notice)
	case errors.Is(err, context.DeadlineExceeded):
		writeJSON(w, protocol.Notice{Owner: protocol.OwnerAlive})
	default:
		writeError(w, err)
	}
}

// writePadding bypasses the JSON encoder, which would hold a copy of byteCount bytes for each reader.
func writePadding(w http.ResponseWriter, byteCount int) {
	writeJSONHeader(w, http.StatusOK)
	for _, part := range [][]byte{[]byte(`{"padding":"`), getWatchPadding()[:byteCount], []byte("\"}\n")} {
		_, _ = w.Write(part) // It fails only if the client is gone.
	}
}
