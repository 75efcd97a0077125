package agent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBadListenURLIsRefusedWithoutItsPassphrase(t *testing.T) {
	for rawURL, expected := range map[string]string{
		"srt://127.0.0.1?passphrase=secretsecret":     "is not rtmp://HOST:PORT",
		"srt://127.0.0.1:0?passphrase=secretsecret%":  "percent-encode",
		"srt://127.0.0.1:0?passphrase=secretsecret#1": "percent-encode",
		"srt://127.0.0.1:0?passphrase=":               "is empty",
		"rtmp://127.0.0.1:0?passphrase=secretsecret":  "unknown URL parameter",
	} {
		_, err := Listen(rawURL)
		require.ErrorContains(t, err, expected, rawURL)
		require.NotContains(t, err.Error(), "secret")
	}
}
