package api

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueServerAcceptsHTTP2(t *testing.T) {
	const message = "the server accepts only HTTP/1.1"
	knownissue.ExpectFailure(t, "K1619", message)
	require.True(t, (&Server{Logger: slog.Default()}).NewHTTPServer().Protocols.HTTP2(), message)
}
