package api

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

type delayedWriter struct {
	http.ResponseWriter
	delay time.Duration
}

func (w delayedWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	return len(data), nil
}

func TestSlowReplyStopsWithin10SecondsOfADeletion(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			deletedAt := time.Now().Add(time.Minute)
			w := &deletionCheckWriter{ResponseWriter: delayedWriter{delay: delay}, checkStream: func() error {
				if time.Now().Before(deletedAt) {
					return protocol.Errorf(protocol.CodeNoQuorum, "an outage ends no reply")
				}
				return protocol.Errorf(protocol.CodeNotFound, "the stream was deleted")
			}}
			var err error
			for err == nil && time.Since(deletedAt) < time.Minute {
				_, err = w.Write([]byte("video"))
			}
			require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err))
			require.WithinRange(t, time.Now(), deletedAt, deletedAt.Add(10*time.Second))
		})
	}
}
