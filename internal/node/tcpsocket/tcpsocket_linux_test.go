package tcpsocket

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dialLoopback returns a connection whose peer never reads.
func dialLoopback(t *testing.T) (net.Conn, syscall.RawConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	socket, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	return conn, socket
}

func TestSelectBBRReportsWhetherTheSocketUsesIt(t *testing.T) {
	_, socket := dialLoopback(t)
	require.NoError(t, runSystemCall(socket, "setsockopt", func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}))
	selectErr := SelectBBR(socket)
	var selected string
	require.NoError(t, runSystemCall(socket, "getsockopt", func(descriptor int) (err error) {
		selected, err = unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		return err
	}))
	require.Equal(t, selectErr == nil, selected == "bbr", "selected=%q, error=%v", selected, selectErr)
}

func TestOnlyBBRKeepsItsWindowWhileIdle(t *testing.T) {
	idle := &unix.TCPInfo{Snd_mss: 1000, Snd_cwnd: 50, Snd_wnd: 1 << 20, Rto: 204_000, Last_data_sent: 2000}
	require.Equal(t, 50_000, convertInfo(idle, true).FreeWindowBytes)
	require.Equal(t, initialWindowPackets*1000, convertInfo(idle, false).FreeWindowBytes)
}

func TestListenerAcknowledgesABacklogBeforeItReads(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	socket, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	go func() { _, _ = conn.Write(make([]byte, initialReceiveBytes)) }()
	require.Eventually(t, func() bool {
		state, err := GetSendState(socket, false)
		return err == nil && state.AckedBytes >= initialReceiveBytes/2
	}, 10*time.Second, time.Millisecond)
}
