package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/protocol"
)

// followIdleStream returns a following Reader. Its node sends heartbeats for idleDuration, and then the
// next of endings, after which it is silent.
func followIdleStream(t *testing.T, timeout, idleDuration time.Duration, endings ...[]protocol.Frame) *Reader {
	remaining := make(chan []protocol.Frame, len(endings))
	for _, ending := range endings {
		remaining <- ending
	}
	close(remaining)
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" {
			return
		}
		w.Header().Set("Content-Type", protocol.ChunksContentType)
		sendFrame := func(frame protocol.Frame) {
			_, _ = w.Write(protocol.AppendDelimitedFrame(nil, frame))
			w.(http.Flusher).Flush()
		}
		for end := time.Now().Add(idleDuration); time.Now().Before(end) && clock.Wait(r.Context(), protocol.NodeHeartbeatInterval) == nil; {
			sendFrame(&protocol.Heartbeat{})
		}
		for _, frame := range <-remaining {
			sendFrame(frame)
		}
		<-r.Context().Done()
	})
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		if len(remaining) == 0 {
			<-ctx.Done()
		}
		err := clock.Wait(ctx, fakeRoundTrip)
		if err != nil {
			return nil, err
		}
		clientEnd, serverEnd := net.Pipe()
		_ = http.Serve(&singleListener{conn: serverEnd}, handler)
		return clientEnd, nil
	}
	resolve := func(context.Context) ([]Endpoint, error) { return []Endpoint{{URL: "http://server0.invalid"}}, nil }
	reader, err := NewReader(Config{Dial: dial, Resolve: resolve}, "news", ReaderOptions{Follow: true, Timeout: timeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	return reader
}

func createEnding(text string) []protocol.Frame {
	return []protocol.Frame{new(protocol.NewChunk(0, []byte(text))), &protocol.Ended{EndOffset: protocol.Offset(len(text))}}
}

func TestDrainOfAnIdleFollowerIsNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, err := io.ReadAll(followIdleStream(t, 3*time.Second, 5*time.Second, []protocol.Frame{createRefusal(protocol.CodeDraining)}, createEnding("a")))
		require.NoError(t, err)
		require.Equal(t, "a", string(data))
	})
}

func TestFollowerTimesOutOnASilentLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, idleDuration = 3 * time.Second, time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), idleDuration+timeout+time.Second)
		defer cancel()
		startedAt := time.Now()
		_, err := followIdleStream(t, timeout, idleDuration, nil).ReadChunk(ctx)
		require.Equal(t, protocol.CodeTimeout, protocol.GetCode(err), "%v", err)
		require.Greater(t, time.Since(startedAt), idleDuration+timeout)
	})
}

func TestReaderCanPollWithADeadlineBelowTheRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := followIdleStream(t, 0, 15*time.Second, []protocol.Frame{createRefusal(protocol.CodeDraining)}, createEnding("a"))
		for startedAt := time.Now(); ; {
			require.Less(t, time.Since(startedAt), time.Minute)
			ctx, cancel := context.WithTimeout(t.Context(), fakeRoundTrip/2)
			chunk, err := reader.ReadChunk(ctx)
			cancel()
			if !errors.Is(err, context.DeadlineExceeded) {
				require.NoError(t, err)
				require.Equal(t, "a", string(chunk.Payload))
				return
			}
		}
	})
}

// slowConn delivers 10 kB/s.
type slowConn struct{ net.Conn }

func (c slowConn) Read(buffer []byte) (int, error) {
	time.Sleep(50 * time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), 500)])
}

func TestBytesOfASlowChunkAreProgress(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		payload, config := make([]byte, maxWriteChunkBytes), cluster.getConfig()
		cluster.chunks = []protocol.Chunk{protocol.NewChunk(0, payload)}
		config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := cluster.dialNode(ctx, network, address)
			return slowConn{conn}, err
		}
		reader, err := NewReader(config, "news", ReaderOptions{Timeout: 3 * time.Second})
		require.NoError(t, err)
		defer reader.Close()
		data, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, payload, data)
	})
}
