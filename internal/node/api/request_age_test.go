package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/stall"
)

func TestOnlyTheFirstRequestOfAConnectionIsDatedByItsAcceptTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, mux := &Server{Loop: host.NewLoop()}, http.NewServeMux()
		mux.HandleFunc("POST /end", func(w http.ResponseWriter, r *http.Request) {
			writeEmptyResult(w, server.checkRequestIsCurrent(r, time.Now(), "epoch"))
		})
		handler, ctx := server.wrapRoutes(mux), attachConnection(t.Context(), nil)
		const pollInterval = queuedRequestWindow / 2
		for _, interval := range []time.Duration{0, stall.Threshold, pollInterval, pollInterval, pollInterval} {
			time.Sleep(interval)
			server.Loop.HasStalledSince(time.Now())
		}
		for _, expected := range []int{http.StatusServiceUnavailable, http.StatusNoContent} {
			recorder := httptest.NewRecorder()
			handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, "/end", nil))
			require.Equal(t, expected, recorder.Code)
		}
	})
}
