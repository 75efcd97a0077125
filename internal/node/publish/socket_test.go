package publish

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestSocketLimitEvictsTheOldestSocketOfTheOldestKey(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		var closed []string
		admitSocket := func(name, stream string, keyGeneration uint64) *Socket {
			return service.AdmitSocket(SocketRequest{Stream: stream, KeyGeneration: keyGeneration, Close: func(cause error) {
				require.ErrorIs(t, cause, errSocketLimit)
				closed = append(closed, name)
			}})
		}
		owner := startStream(t, service, newHello, nil).connection
		sockets := []*Socket{admitSocket("other stream", "sports", 1), admitSocket("token", "news", 0), admitSocket("first", "news", 2), admitSocket("owner", "news", 1)}
		sockets[3].SetConnection(owner)
		for range MaxStreamSockets - 3 {
			sockets = append(sockets, admitSocket("later", "news", 2))
		}
		require.Empty(t, closed)

		sockets = append(sockets, admitSocket("reset key", "news", 1), admitSocket("later", "news", 2))
		require.Equal(t, []string{"reset key", "first"}, closed)
		owner.Close(nil)
		sockets = append(sockets, admitSocket("later", "news", 2))
		require.Equal(t, []string{"reset key", "first", "owner"}, closed)

		for _, socket := range sockets {
			socket.Release()
		}
		require.Empty(t, service.sockets)
	})
}

func TestFullNodeEvictsStandbysFirstAndLeavesEachStreamOneSocket(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		owner := startStream(t, service, newHello, nil).connection
		var standbys, joined []*Socket
		for range 3 {
			joined = append(joined, service.AdmitSocket(SocketRequest{Stream: "news"}))
			joined[len(joined)-1].SetConnection(owner)
			standbys = append(standbys, service.AdmitSocket(SocketRequest{Stream: "sports"}))
		}
		service.AdmitSocket(SocketRequest{Stream: "weather"})
		require.Same(t, standbys[0], service.unregisterSurplusSocket("weather"))
		require.Same(t, joined[0], service.unregisterSurplusSocket("weather"))
		require.Nil(t, service.unregisterSurplusSocket("weather"))
		require.Same(t, standbys[1], service.unregisterSurplusSocket("traffic"))
		require.Same(t, joined[1], service.unregisterSurplusSocket("traffic"))
		require.Nil(t, service.unregisterSurplusSocket("traffic"))
	})
}

func TestSocketsOfAStreamShareItsFrameRate(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		const socketCount = 4
		startTime := time.Now()
		for range socketCount {
			socket := service.AdmitSocket(SocketRequest{Stream: "news"})
			defer socket.Release()
			for range maxStreamChunksPerSecond {
				require.NoError(t, socket.ThrottleFrame())
			}
		}
		require.InDelta(t, socketCount-1, time.Since(startTime).Seconds(), 0.1)
	})
}

func TestClosedConnectionCannotStart(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		connection := service.Open(func(Status) {})
		connection.Close(protocol.Errorf(protocol.CodeTokenRevoked, "the token was revoked"))
		require.Equal(t, protocol.CodeTokenRevoked, protocol.GetCode(connection.Start(newHello)))
		require.Nil(t, connection.owner)
	})
}
