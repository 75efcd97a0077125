package ingestserver

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/protocol"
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

// An encoder that hears only its new connection closes the first, and before Resume that discards the takeover.
func TestJoinIsAnsweredOnEarlierConnectionsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, joined := make(chan protocol.Frame, 1), make(chan protocol.Frame)
		a := newAttempt(nil, 0)
		_, err := a.addConnection(0, &frameSender{socket: channelSocket{frames: first}})
		require.NoError(t, err)
		go func() {
			_, _ = a.addConnection(1, &frameSender{socket: channelSocket{frames: joined}})
			close(joined)
		}()
		<-joined
		require.Len(t, first, 1)
		require.IsType(t, &protocol.Receipt{}, <-first)
		for range joined {
		}
	})
}

// channelSocket blocks in a write while frames is full.
type channelSocket struct {
	frameSocket
	frames chan protocol.Frame
}

func (s channelSocket) writeFrame(_ *[]byte, frame protocol.Frame) error {
	s.frames <- frame
	return nil
}
