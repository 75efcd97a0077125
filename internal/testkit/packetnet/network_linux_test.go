package packetnet

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestTCPSeesTheDelayLossAndRateOfItsPath(t *testing.T) {
	testenv.RequireNetworkNamespaces(t)
	const byteCount, bitsPerSecond, delay = 2_000_000, 40e6, 2 * time.Millisecond
	senderAddress, bottleneck := netip.MustParseAddr("10.0.0.1"), &Bottleneck{BitsPerSecond: bitsPerSecond, MaxQueueDelay: time.Second}
	network := New(Config{FindPath: func(source, _ netip.Addr) Path {
		if source == senderAddress {
			return Path{Delay: delay, LossRate: 0.02, Bottleneck: bottleneck}
		}
		return Path{Delay: delay}
	}})
	defer network.Close()
	addHost := func(address netip.Addr) *Host {
		host, err := network.AddHost(HostConfig{Interfaces: []Interface{{Name: "eth0", Addresses: netip.PrefixFrom(address, 32)}}, CongestionControl: "reno", LocksCongestionControl: true})
		require.NoError(t, err)
		return host
	}
	sender, receiver := addHost(senderAddress), addHost(senderAddress.Next())
	var listener net.Listener
	require.NoError(t, receiver.Run(func() (err error) {
		listener, err = net.Listen("tcp", "10.0.0.2:0")
		return err
	}))
	defer listener.Close()
	conn, err := sender.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	sent, received, startTime := make([]byte, byteCount), make([]byte, byteCount), time.Now()
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() { _, _ = conn.Write(sent) }()
	_, err = io.ReadFull(accepted, received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	require.Greater(t, time.Since(startTime).Seconds(), 8*byteCount/bitsPerSecond)

	file, err := conn.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	info, err := unix.GetsockoptTCPInfo(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_INFO)
	require.NoError(t, err)
	require.Less(t, int(info.Snd_mss), MTU)
	require.GreaterOrEqual(t, time.Duration(info.Min_rtt)*time.Microsecond, 2*delay)
	require.Greater(t, int(info.Total_retrans), 3, "28 losses are expected")
	require.ErrorIs(t, unix.SetsockoptString(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic"), unix.EPERM)
}

func TestBottleneckDropsAboveItsQueueDelay(t *testing.T) {
	bottleneck, now := &Bottleneck{BitsPerSecond: 8000 * MTU, MaxQueueDelay: 10 * time.Millisecond}, time.Now()
	for index := range 11 {
		departureTime, isAccepted := bottleneck.enqueuePacket(MTU, now)
		require.True(t, isAccepted)
		require.Equal(t, time.Duration(index+1)*time.Millisecond, departureTime.Sub(now))
	}
	_, isAccepted := bottleneck.enqueuePacket(MTU, now)
	require.False(t, isAccepted)
}
