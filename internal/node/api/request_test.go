package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/protocol"
)

func TestUnknownOrRepeatedParameterIsNamed(t *testing.T) {
	handler := (&Server{Keyring: auth.NewKeyring(auth.GenerateKeys()), Engine: &engine.Engine{}}).NewHandler()
	for _, test := range []struct{ method, target, expected string }{
		{"GET", "/v1/streams/news/data?end=1000", `"end" is unknown, expected one of: offset, follow, format`},
		{"GET", "/v1/streams/news/data?offset=1&offset=2", `"offset" occurs 2 times`},
		{"GET", "/v1/streams/news/publish?helo=x", `"helo" is unknown`},
		{"GET", "/v1/streams?before=5", `"before" is unknown`},
		{"DELETE", "/v1/streams/news?Epoch=3", `"Epoch" is unknown`},
		{"GET", "/healthz?verbose", `"verbose" is unknown`},
		{"GET", "/v1/streams/news/hls/index.m3u8?CMCD=x", "token"},
	} {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(test.method, test.target, nil))
		var reply protocol.Error
		require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &reply), test.target)
		require.Contains(t, reply.Message, test.expected, test.target)
		require.NotContains(t, reply.Message, "CMCD")
	}
}

func TestStreamNameDoesNotRetainTheRequestLine(t *testing.T) {
	server := &Server{Keyring: auth.NewKeyring(auth.GenerateKeys())}
	token, err := server.Keyring.IssueToken([]string{"news"}, []auth.Action{auth.ActionPublish}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	request := httptest.NewRequest(http.MethodGet, "/news?token="+token, nil)
	request.SetPathValue("name", request.RequestURI[1:5])
	stream, _, err := server.authorizeStream(request, auth.ActionPublish)
	require.NoError(t, err)
	require.Equal(t, "news", stream)
	require.NotSame(t, unsafe.StringData(request.RequestURI[1:]), unsafe.StringData(stream))
}
