package webhook_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/node/webhook"
	"github.com/covey-live/baton/protocol"
)

func sendEvent(t *testing.T, secretsText string, handler http.HandlerFunc) (logText string, err error) {
	server := httptest.NewServer(handler)
	defer server.Close()
	secrets, err := webhook.ParseSecrets(secretsText)
	require.NoError(t, err)
	var log bytes.Buffer
	sender := webhook.NewSender(webhook.Config{
		URL: server.URL + "/events?password=private", GetSecrets: func() *webhook.Secrets { return &secrets },
		GetTime: time.Now, Run: func(event func()) { event() }, Logger: slog.New(slog.NewTextHandler(&log, nil)),
	})
	defer sender.Close()
	results := make(chan error, 1)
	sender.SendEvent(protocol.Event{
		ID: "evt_1", Type: protocol.EventBroadcastEnded, Timestamp: time.UnixMilli(1500).UTC(),
		Data: protocol.EventData{Stream: "news", Broadcast: "news~0", Epoch: 2, Offset: 300},
	}, func(err error) { results <- err })
	err = <-results
	return log.String(), err
}

func TestEverySecretSignsTheRequest(t *testing.T) {
	secrets := []string{webhook.GenerateSecret(), webhook.GenerateSecret(), webhook.GenerateSecret()}
	_, err := sendEvent(t, strings.Join(secrets[:2], "\r\n"), func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		assert.JSONEq(t, `{"id": "evt_1", "type": "broadcast.ended", "timestamp": "1970-01-01T00:00:01.5Z",
			"data": {"stream": "news", "broadcast": "news~0", "epoch": 2, "offset": 300}}`, string(body))
		for index, secret := range secrets {
			verifier, _ := standardwebhooks.NewWebhook(secret)
			assert.Equal(t, index < 2, verifier.Verify(body, r.Header) == nil, "secret %d", index)
		}
	})
	require.NoError(t, err)
}

func TestOnlyASuccessStatusConfirmsAnEvent(t *testing.T) {
	for expected, handler := range map[string]http.HandlerFunc{
		"status 500": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) },
		"status 302": func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/login" {
				http.Redirect(w, r, "/login", http.StatusFound)
			}
		},
		"EOF": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		logText, err := sendEvent(t, webhook.GenerateSecret(), handler)
		require.ErrorContains(t, err, expected)
		require.Contains(t, logText, expected)
		require.NotContains(t, logText, "private")
	}
}

func TestRetryAfterIsReported(t *testing.T) {
	for value, expected := range map[string]time.Duration{
		"120": 2 * time.Minute, "Sun, 06 Nov 1994 08:50:00 GMT": time.Minute, "99999999999999999999": math.MaxUint32 * time.Second,
		"": 0, "0": 0, "-5": 0, "soon": 0, "Sun, 06 Nov 1994 08:48:00 GMT": 0,
	} {
		_, err := sendEvent(t, webhook.GenerateSecret(), func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", "Sun, 06 Nov 1994 08:49:00 GMT")
			w.Header().Set("Retry-After", value)
			w.WriteHeader(http.StatusTooManyRequests)
		})
		require.ErrorContains(t, err, "status 429")
		var delay time.Duration
		if requested, found := errors.AsType[*broadcast.RetryAfterError](err); found {
			delay = requested.Delay
		}
		require.Equal(t, expected, delay, "Retry-After: %s", value)
	}
}

func TestInvalidSecretsAreRefusedWithoutBeingQuoted(t *testing.T) {
	valid := webhook.GenerateSecret() + "\n"
	for text, expected := range map[string]string{
		"\n":                                "found 0 secrets, expected 1 to 8",
		strings.Repeat(valid, 9):            "found 9 secrets, expected 1 to 8",
		valid + "whsec_c2hvcnQ=":            "secret 2 is not whsec_ followed by at least 24 random bytes in base64",
		strings.TrimPrefix(valid, "whsec_"): "secret 1 is not whsec_ followed by at least 24 random bytes in base64",
	} {
		_, err := webhook.ParseSecrets(text)
		require.EqualError(t, err, expected)
	}
}
