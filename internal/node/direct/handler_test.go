package direct

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/media"
)

func refuseRequest(t *testing.T, handler media.Handler, stream, token string) {
	request := media.Request{Protocol: "rtmp", RemoteAddress: &net.TCPAddr{}, Stream: stream, Token: token}
	_, err := handler.OpenSink(t.Context(), request)
	require.Error(t, err)
	handler.ReportClose(request, err)
}

func TestCredentialInPlaceOfTheStreamNameIsNotLogged(t *testing.T) {
	var output bytes.Buffer
	keyring := auth.NewKeyring(auth.GenerateKeys())
	handler := NewHandler(Config{Keyring: keyring, Logger: slog.New(slog.NewJSONHandler(&output, nil))})
	key := keyring.SignStreamKey("news", 1)
	otherToken, err := keyring.IssueToken([]string{"sports"}, []auth.Action{auth.ActionPublish}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	for _, token := range []string{"", "news", key, otherToken} {
		refuseRequest(t, handler, key, token)
	}
	require.Equal(t, 4, strings.Count(output.String(), "direct encoder failed"))
	require.NotContains(t, output.String(), key)

	expired, err := keyring.IssueToken([]string{"news"}, []auth.Action{auth.ActionPublish}, time.Now().Add(-time.Hour))
	require.NoError(t, err)
	refuseRequest(t, handler, "news", expired)
	require.Contains(t, output.String(), `"stream":"news"`)
	refuseRequest(t, handler, key, expired)
	require.NotContains(t, output.String(), key)
}

func TestFailuresWithoutACredentialAreLoggedAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		handler := NewHandler(Config{Keyring: auth.NewKeyring(auth.GenerateKeys()), Logger: slog.New(slog.NewJSONHandler(&output, nil))})
		for range 1000 {
			refuseRequest(t, handler, "news", "")
		}
		require.Equal(t, 100, strings.Count(output.String(), "direct encoder failed"))
	})
}
