package api

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/protocol"
)

func TestRequestWithTooManyHeadersIsRefused(t *testing.T) {
	for headerCount, expectedStatus := range map[int]int{maxHeaderCount: http.StatusOK, maxHeaderCount + 1: http.StatusRequestHeaderFieldsTooLarge} {
		request, recorder := httptest.NewRequest(http.MethodGet, "/healthz", nil), httptest.NewRecorder()
		for index := range headerCount {
			request.Header.Add("X-"+strconv.Itoa(index/2), "")
		}
		(&Server{}).NewHandler().ServeHTTP(recorder, request)
		require.Equal(t, expectedStatus, recorder.Code)
	}
}

func TestWatchPaddingIsNotAllocatedPerRequest(t *testing.T) {
	const requestCount = 100
	keyring := auth.NewKeyring(auth.GenerateKeys())
	token, err := keyring.IssueToken([]string{"news"}, []auth.Action{auth.ActionRead}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	handler := (&Server{Keyring: keyring}).NewHandler()
	target := "/v1/streams/news/watch?padding=" + strconv.Itoa(protocol.MaxWatchPaddingBytes) + "&token=" + token
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range requestCount {
		recorder := &httptest.ResponseRecorder{} // Without a Body it discards the reply.
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, target, nil))
		require.Equal(t, http.StatusOK, recorder.Code)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), requestCount*protocol.MaxWatchPaddingBytes/4)
}
