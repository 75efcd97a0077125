package quicsocket

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv4"
)

var oldAddress, newAddress = netip.MustParseAddrPort("192.0.2.1:1000"), netip.MustParseAddrPort("192.0.2.2:2000")

func TestRedirectSendsNoMoreThanItHasReceived(t *testing.T) {
	var r redirects
	now := time.Now()
	r.recordPacket(now, 7, oldAddress, 1200)
	r.recordPacket(now, 8, newAddress, 1200)
	_, isFound := r.takeTarget(oldAddress, 50)
	require.False(t, isFound, "another connection has that address")

	r.recordPacket(now, 7, newAddress, 120)
	for _, expected := range []bool{true, true, false} {
		target, isFound := r.takeTarget(oldAddress, 50)
		require.Equal(t, expected, isFound)
		require.Equal(t, expected, target == newAddress)
	}
	r.recordPacket(now.Add(2*redirectDuration), 7, newAddress, 1200)
	_, isFound = r.takeTarget(oldAddress, 50)
	require.False(t, isFound, "it has expired")
}

// FuzzReleasePackets takes a sequence of datagrams, each after a byte for its size and one for its port.
func FuzzReleasePackets(f *testing.F) {
	f.Add([]byte("\x0a\x01\x40BBBBBBBBx\x0a\x02\x40BBBBBBBBy\x0a\x01\x40AAAAAAAAz\x01\x01\xc0\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var packets []*packet
		for len(data) >= 2 {
			size, source := min(int(data[0]), len(data)-2), netip.AddrPortFrom(oldAddress.Addr(), uint16(data[1]))
			added := &packet{byteCount: size, controlByteCount: len(packets) + 1, source: source}
			copy(added.data[:], data[2:][:size])
			packets, data = append(packets, added), data[2+size:]
		}
		s, lastIndexes := &batchedSocket{}, map[netip.AddrPort]int{}
		s.releasePackets(time.Now(), packets)
		require.Len(t, s.released, len(packets))
		for _, released := range s.released {
			require.Greater(t, released.controlByteCount, lastIndexes[released.source], "a source's packets keep their order")
			lastIndexes[released.source] = released.controlByteCount
		}
	})
}

func TestSocketAnswersEachSourceInItsAddressFamily(t *testing.T) {
	for _, hosts := range [][2]string{{"127.0.0.1", "127.0.0.1"}, {"", "127.0.0.1"}, {"::1", "::1"}} {
		opened, _, err := openSocket(net.JoinHostPort(hosts[0], "0"), time.Millisecond)
		if err != nil && hosts[0] == "::1" {
			t.Skipf("the host has no IPv6: %v", err)
		}
		require.NoError(t, err)
		defer opened.Close()
		client, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.ParseIP(hosts[1]), Port: opened.LocalAddr().(*net.UDPAddr).Port})
		require.NoError(t, err)
		defer client.Close()
		const packetCount = maxCallPackets + 10
		for index := range packetCount {
			_, err = client.Write([]byte{byte(index)})
			require.NoError(t, err)
		}
		s, messages := opened.(*batchedSocket), []ipv4.Message{{Buffers: [][]byte{make([]byte, 10)}}}
		for index := range packetCount {
			_, err = s.ReadBatch(messages, 0)
			require.NoError(t, err)
			require.Equal(t, []byte{byte(index)}, messages[0].Buffers[0][:messages[0].N])
			require.Equal(t, client.LocalAddr().String(), messages[0].Addr.String())
		}
		_, _, err = s.WriteMsgUDP([]byte("answer"), nil, messages[0].Addr.(*net.UDPAddr))
		require.NoError(t, err)
		require.NoError(t, client.SetReadDeadline(time.Now().Add(10*time.Second)))
		byteCount, err := client.Read(messages[0].Buffers[0])
		require.NoError(t, err)
		require.Equal(t, "answer", string(messages[0].Buffers[0][:byteCount]))
	}
	linkLocal := netip.MustParseAddrPort("[fe80::1%3]:7443")
	require.Equal(t, linkLocal, decodeAddress(new(encodeAddress(linkLocal))))
}
