package localcluster

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservePortsSkipsReservedAndOccupiedBlocks(t *testing.T) {
	first, err := reservePorts("")
	require.NoError(t, err)
	requireAnotherBlock := func() {
		second, err := reservePorts(first.getAddress(peerPort))
		require.NoError(t, err)
		defer second.release()
		require.NotEqual(t, first.firstPort, second.firstPort)
	}
	requireAnotherBlock()

	listener, err := net.Listen("tcp", first.getAddress(clientPort))
	require.NoError(t, err)
	defer listener.Close()
	first.release()
	requireAnotherBlock()
}
