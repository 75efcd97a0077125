package publish

import (
	"testing"

	"github.com/stretchr/testify/require"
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
