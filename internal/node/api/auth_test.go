package api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/protocol"
)

func TestTokenForAllStreamsNeedsFreshRevocations(t *testing.T) {
	keyring := auth.NewKeyring(auth.GenerateKeys())
	token, err := keyring.IssueToken([]string{auth.AllStreams}, []auth.Action{auth.ActionAdmin}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	keyring.SetStale(true)
	handler := (&Server{Keyring: keyring, Logger: slog.New(slog.DiscardHandler)}).NewHandler()
	for route, method := range map[string]string{"broadcasts": http.MethodGet, "streams": http.MethodGet, "revocations": http.MethodPost} {
		t.Run(route, func(t *testing.T) {
			request, recorder := httptest.NewRequest(method, "/v1/"+route+"?token="+token, nil), httptest.NewRecorder()
			require.NotPanics(t, func() { handler.ServeHTTP(recorder, request) }, "the request has reached the engine, which is nil")
			require.Equal(t, http.StatusServiceUnavailable, recorder.Code)
			require.Contains(t, recorder.Body.String(), string(protocol.CodeNoQuorum))
		})
	}
}
