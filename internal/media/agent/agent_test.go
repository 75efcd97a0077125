package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
)

func TestBadListenURLIsRefusedWithoutItsPassphrase(t *testing.T) {
	for rawURL, expected := range map[string]string{
		"srt://127.0.0.1?passphrase=secretsecret":     "is not rtmp://HOST:PORT",
		"srt://127.0.0.1:0?passphrase=secretsecret%":  "percent-encode",
		"srt://127.0.0.1:0?passphrase=secretsecret#1": "percent-encode",
		"rtmp://127.0.0.1:0?token=":                   "is empty",
		"srt://127.0.0.1:0?token=secret":              "unknown URL parameter",
		"srt://127.0.0.1:0?passphrase=":               "is empty",
		"rtmp://127.0.0.1:0?passphrase=secretsecret":  "unknown URL parameter",
	} {
		_, err := Listen(rawURL)
		require.ErrorContains(t, err, expected, rawURL)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestListenBeyondLoopbackNeedsASecret(t *testing.T) {
	for scheme, query := range map[string]string{"rtmp": "?token=SECRET", "srt": "?passphrase=SECRET"} {
		// No socket is opened, so the documentation addresses need not exist.
		for _, host := range []string{"0.0.0.0", "[::]", "[::ffff:0.0.0.0]", "192.0.2.1", "[2001:db8::1]", "[fe80::1%25lo]"} {
			_, err := Listen(scheme + "://" + host + ":0")
			require.ErrorContains(t, err, query, host)
		}
	}
}

func TestListenOnLoopbackNeedsNoSecret(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, rawURL := range []string{"rtmp://127.0.0.1:0", "rtmp://localhost:0", "srt://127.0.0.1:0", "srt://localhost:0"} {
		listener, err := Listen(rawURL)
		require.NoError(t, err, rawURL)
		require.Contains(t, listener.Addr().String(), "127.0.0.1:")
		require.NoError(t, Serve(ctx, listener, nil, t.Logf))
	}
}

// scriptedListener runs serve in place of connections.
type scriptedListener struct {
	media.Listener
	serve func(media.Handler)
}

func (l scriptedListener) Serve(_ context.Context, handler media.Handler) error {
	l.serve(handler)
	return nil
}

func TestLostSRTPacketsAreAnErrorWithTheirCount(t *testing.T) {
	err := Serve(t.Context(), scriptedListener{serve: func(handler media.Handler) {
		handler.ReportLoss(media.Request{}, 3)
		handler.ReportLoss(media.Request{}, 4)
	}}, nil, t.Logf)
	require.ErrorIs(t, err, ErrInputLost)
	require.ErrorContains(t, err, "7 packets")
}

func TestErrorOfACutEncoderHasItsAmounts(t *testing.T) {
	err := Serve(t.Context(), scriptedListener{serve: func(handler media.Handler) {
		sink, err := handler.OpenSink(t.Context(), media.Request{})
		require.NoError(t, err)
		for _, timestamp := range []time.Duration{time.Second, 4 * time.Second} {
			require.NoError(t, sink.WriteChunk(media.Chunk{Timestamp: timestamp}))
		}
		require.NoError(t, sink.Close(media.ErrShutdown))
		handler.ReportClose(media.Request{}, media.ErrShutdown)
		media.ReportDiscard(handler, media.Request{}, 500)
	}}, func(media.Chunk) error { return nil }, t.Logf)
	require.ErrorIs(t, err, ErrEncoderConnected)
	require.ErrorContains(t, err, "received_duration=3s, discarded_bytes=500")
}

func TestInterruptWaitsForTheBacklogOfAnEncoder(t *testing.T) {
	for backlogDuration, expected := range map[time.Duration]time.Duration{0: 2 * time.Second, 8 * time.Second: 10 * time.Second, time.Hour: 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			listener := guardedListener{scriptedListener{serve: func(handler media.Handler) {
				listenerContext, interrupt := context.WithCancel(t.Context())
				ctx, disconnect := media.NewConnectionContext(listenerContext, handler)
				defer disconnect(nil)
				interruptTime := time.Now().Add(5 * time.Second)
				time.AfterFunc(time.Until(interruptTime), interrupt)
				sink, err := handler.OpenSink(ctx, media.Request{Token: "secret", Disconnect: disconnect, IsLinkIdle: func() bool {
					return backlogDuration == 0 || time.Since(interruptTime) > backlogDuration
				}})
				require.NoError(t, err)
				<-ctx.Done()
				require.ErrorIs(t, context.Cause(ctx), media.ErrShutdown)
				require.InDelta(t, expected, time.Since(interruptTime), float64(time.Second), "backlog_duration=%v", backlogDuration)
				require.NoError(t, sink.Close(nil))
				time.Sleep(linkSampleInterval) // monitorLink returns at its next sample.
			}}, requireToken("secret")}
			require.NoError(t, Serve(t.Context(), listener, nil, t.Logf))
		})
	}
}

func TestInterruptCutsNoVideoFromBeforeIt(t *testing.T) {
	const frameInterval, interruptDelay = 40 * time.Millisecond, 5 * time.Minute
	for _, slowdown := range []time.Duration{2, 5} {
		for _, blockedDuration := range []time.Duration{0, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				var timestamp time.Duration
				interruptTime := time.Now().Add(interruptDelay)
				write := func(media.Chunk) error {
					if time.Now().After(interruptTime) { // The buffer is full.
						time.Sleep(time.Until(interruptTime.Add(blockedDuration)))
					}
					return nil
				}
				require.NoError(t, Serve(t.Context(), scriptedListener{serve: func(handler media.Handler) {
					listenerContext, interrupt := context.WithDeadline(t.Context(), interruptTime)
					defer interrupt()
					ctx, disconnect := media.NewConnectionContext(listenerContext, handler)
					defer disconnect(nil)
					sink, err := handler.OpenSink(ctx, media.Request{Disconnect: disconnect, IsLinkIdle: func() bool { return false }})
					require.NoError(t, err)
					for ; ctx.Err() == nil; timestamp += frameInterval {
						require.NoError(t, sink.WriteChunk(media.Chunk{Timestamp: timestamp}))
						time.Sleep(slowdown * frameInterval)
					}
					require.NoError(t, sink.Close(nil))
					time.Sleep(linkSampleInterval) // monitorLink returns at its next sample.
				}}, write, t.Logf))
				require.InDelta(t, interruptDelay+time.Second, timestamp, float64(time.Second), "slowdown=%d", slowdown)
			})
		}
	}
}

func TestOnlyASaturatedLinkIsABacklog(t *testing.T) {
	for idlePercent, expected := range map[int64]bool{0: true, 5: true, 40: false, 100: false} {
		synctest.Test(t, func(t *testing.T) {
			require.NoError(t, Serve(t.Context(), scriptedListener{serve: func(handler media.Handler) {
				sink, err := handler.OpenSink(t.Context(), media.Request{
					Disconnect: func(error) {}, IsLinkIdle: func() bool { return time.Now().UnixMilli()%40*100 < idlePercent*40 },
				})
				require.NoError(t, err)
				for range 10 {
					time.Sleep(time.Second)
					require.Equal(t, expected, handler.(media.BacklogMonitor).HasBacklog(time.Now()), "idlePercent=%d", idlePercent)
				}
				require.NoError(t, sink.Close(nil))
				time.Sleep(linkSampleInterval) // monitorLink returns at its next sample.
			}}, nil, t.Logf))
		})
	}
}
