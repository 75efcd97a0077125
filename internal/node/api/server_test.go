package api

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/protocol"
)

func TestRefusedRequestsGetJSONErrors(t *testing.T) {
	keyring := auth.NewKeyring(auth.GenerateKeys())
	issueToken := func(lifetime time.Duration) string {
		token, err := keyring.IssueToken([]string{"news"}, []auth.Action{auth.ActionRead}, time.Now().Add(lifetime))
		require.NoError(t, err)
		return token
	}
	valid, expired := issueToken(time.Hour), issueToken(-time.Hour)
	handler := (&Server{Keyring: keyring, Engine: &engine.Engine{}}).NewHandler()
	for _, test := range []struct {
		method, target, authorization string
		expectedStatus                int
		expectedCode                  protocol.Code
	}{
		{"GET", "/v2/streams", "", 404, protocol.CodeNotFound},
		{"PUT", "/v1/streams/news", "", 405, protocol.CodeBadRequest},
		{"GET", "/v1/streams/news", "", 401, protocol.CodeInvalidToken},
		{"GET", "/v1/streams/news", "Basic " + valid, 401, protocol.CodeInvalidToken},
		{"GET", "/v1/streams/news?token=" + expired, "", 401, protocol.CodeTokenExpired},
		{"GET", "/v1/streams/other/data?token=" + valid, "", 403, protocol.CodeForbidden},
		{"GET", "/v1/streams/a%2Fb", "Bearer " + valid, 400, protocol.CodeBadStreamName},
		{"GET", "/v1/streams/news/data?offset=5;follow=true", "Bearer " + valid, 400, protocol.CodeBadRequest},
		{"GET", "/v1/streams/news/data?offset=%zz&token=" + valid, "", 400, protocol.CodeBadRequest},
		{"GET", "/v1/streams/other/epoch", "Bearer " + valid, 403, protocol.CodeForbidden},
		{"DELETE", "/v1/streams/news", "bearer " + valid, 403, protocol.CodeForbidden},
		{"GET", "/v1/cluster", "Bearer " + valid, 403, protocol.CodeForbidden},
		{"POST", "/v1/revocations", "Bearer " + valid, 403, protocol.CodeForbidden},
	} {
		request, recorder := httptest.NewRequest(test.method, test.target, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", test.authorization)
		handler.ServeHTTP(recorder, request)
		var reply protocol.Error
		require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &reply), "%+v", test)
		require.Equal(t, test.expectedStatus, recorder.Code, "%+v", test)
		require.Equal(t, test.expectedCode, reply.Code, "%+v", test)
		require.NotContains(t, reply.Message, valid[:20])
		require.Equal(t, "*", recorder.Header().Get("Access-Control-Allow-Origin"))
	}
}

func TestPreflightNeedsNoToken(t *testing.T) {
	request, recorder := httptest.NewRequest(http.MethodOptions, "/v1/streams/news", nil), httptest.NewRecorder()
	request.Header.Set("Access-Control-Request-Headers", "authorization,cmcd-request")
	new(Server).NewHandler().ServeHTTP(recorder, request)
	require.Equal(t, http.StatusNoContent, recorder.Code)
	require.Equal(t, "authorization,cmcd-request", recorder.Header().Get("Access-Control-Allow-Headers"))
}

func TestOnlyListedOriginsMaySendCredentialsToMediaRoutes(t *testing.T) {
	const listedOrigin = "https://player.example.com"
	for path, isMediaRoute := range map[string]bool{
		"/v1/streams/news/hls/index.m3u8": true, "/v1/streams/news/hls/0-188.ts": true, "/v1/streams/news/data": true,
		"/v1/streams/data": false, "/v1/streams/news/key": false, "/v1/streams/news%2Fdata": false, "/v1/cluster": false,
	} {
		for _, credentialOrigins := range [][]string{nil, {listedOrigin}} {
			for _, origin := range []string{listedOrigin, listedOrigin + ".example.org", "null", ""} {
				request, recorder := httptest.NewRequest(http.MethodOptions, path, nil), httptest.NewRecorder()
				request.Header.Set("Origin", origin)
				(&Server{CredentialOrigins: credentialOrigins}).NewHandler().ServeHTTP(recorder, request)
				header, dependsOnOrigin := recorder.Header(), isMediaRoute && credentialOrigins != nil
				isAllowed := dependsOnOrigin && origin == listedOrigin
				require.Equal(t, map[bool]string{true: origin, false: "*"}[isAllowed], header.Get("Access-Control-Allow-Origin"), path)
				require.Equal(t, isAllowed, header.Get("Access-Control-Allow-Credentials") == "true", path)
				require.Equal(t, dependsOnOrigin, header.Get("Vary") == "Origin", path)
			}
		}
	}
}

func TestMetricsNeedATokenEvenFromLoopbackButNoQuorum(t *testing.T) {
	keyring := auth.NewKeyring(auth.GenerateKeys())
	keyring.SetStale(true)
	keyring.SetClockStatus(protocol.Errorf(protocol.CodeNoQuorum, "the clocks differ"), true)
	handler := (&Server{Keyring: keyring, Gatherer: prometheus.NewRegistry()}).NewHandler()
	for stream, expected := range map[string]int{"": http.StatusUnauthorized, "news": http.StatusForbidden, auth.AllStreams: http.StatusOK} {
		token, _ := keyring.IssueToken([]string{stream}, []auth.Action{auth.ActionRead}, time.Now().Add(time.Hour)) // An empty name gives no token.
		request, recorder := httptest.NewRequest(http.MethodGet, "http://127.0.0.1/metrics?token="+token, nil), httptest.NewRecorder()
		request.RemoteAddr = "127.0.0.1:1234"
		handler.ServeHTTP(recorder, request)
		require.Equal(t, expected, recorder.Code, "stream=%q", stream)
	}
}

func TestOversizedRequestIsRefused(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = (&Server{Logger: slog.Default()}).NewHTTPServer()
	server.Start()
	defer server.Close()
	response, err := server.Client().Get(server.URL + "/healthz?" + strings.Repeat("x", 2*maxHeaderBytes))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, response.StatusCode)
}
