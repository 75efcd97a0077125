package localcluster

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservePortsSkipsReservedAndOccupiedBlocks(t *testing.T) {
	first, err := ReservePorts("")
	require.NoError(t, err)
	requireAnotherBlock := func() {
		second, err := ReservePorts(first.getAddress(peerPort))
		require.NoError(t, err)
		defer second.Release()
		require.NotEqual(t, first.firstPort, second.firstPort)
	}
	requireAnotherBlock()

	listener, err := net.Listen("tcp", first.getAddress(clientPort))
	require.NoError(t, err)
	defer listener.Close()
	first.Release()
	requireAnotherBlock()
}
