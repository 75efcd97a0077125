package ingestserver

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/publish"
)

// Otherwise the encoder's frames stay unread, and each Join that it dials in return is refused with lease_lost.
func TestAttemptIsListedWhileTheLoopIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, unblocked := host.NewLoop(), make(chan struct{})
		server := &Server{Publisher: publish.New(publish.Config{Loop: loop})}
		defer server.Publisher.Close()
		go loop.Run(func() { <-unblocked })
		defer close(unblocked)
		synctest.Wait()
		receiver := &frameReceiver{server: server, stream: "news", connection: server.Publisher.Open(nil), sender: &frameSender{}}
		go func() { _ = receiver.startAttempt(&ingest.Hello{Attempt: 1}) }()
		require.NotNil(t, server.attempts.waitForAttempt(attemptKey{stream: "news", number: 1}, joinTimeout))
		go receiver.connection.Close(nil) // The service has no engine for the takeover.
		synctest.Wait()
	})
}
