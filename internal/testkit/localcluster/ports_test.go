package localcluster

import (
	"net"
	"os"
	"os/exec"
	"sync"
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

func TestReservedPortsAreFreeWhileProcessesStart(t *testing.T) {
	var starters sync.WaitGroup
	t.Cleanup(starters.Wait)
	for range 2 {
		starters.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command(os.Args[0], "-test.run=^$").Run() // Only the fork matters.
			}
		})
	}
	for range 200 {
		ports, err := ReservePorts("")
		require.NoError(t, err)
		listener, err := net.Listen("tcp", ports.getAddress(debugPort))
		require.NoError(t, err)
		listener.Close()
		ports.Release()
	}
}
