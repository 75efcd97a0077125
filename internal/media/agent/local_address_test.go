package agent

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

func TestOnlyPrivateAndDirectlyConnectedAddressesAreLocal(t *testing.T) {
	listInterfaceAddresses := func() ([]net.Addr, error) {
		return []net.Addr{
			&net.IPNet{IP: net.ParseIP("198.51.100.1"), Mask: net.CIDRMask(24, 32)},
			&net.IPNet{IP: net.ParseIP("2001:db8:1::1"), Mask: net.CIDRMask(64, 128)},
		}, nil
	}
	for address, expected := range map[string]bool{
		"127.0.0.1": true, "::1": true, "10.1.2.3": true, "::ffff:192.168.1.2": true, "100.100.1.2": true, "fd00::2": true, "fe80::2%eth0": true,
		"198.51.100.2": true, "::ffff:198.51.100.2": true, "2001:db8:1::2": true,
		"203.0.113.2": false, "::ffff:203.0.113.2": false, "2001:db8:2::2": false,
	} {
		require.Equal(t, expected, isLocalAddress(netip.MustParseAddr(address), listInterfaceAddresses), address)
	}
}

func TestEncoderFromTheInternetNeedsASecret(t *testing.T) {
	const publicAddress = "[2001:db8:ba70::2]:5000"
	for _, test := range []struct {
		parameters url.Values
		address    string
		isAdmitted bool
	}{
		{nil, "192.168.1.2:5000", true},
		{nil, publicAddress, false},
		{url.Values{"token": {"secret"}}, publicAddress, true},
		{url.Values{"passphrase": {"secret"}}, publicAddress, true},
	} {
		listener := restrictListener(scriptedListener{serve: func(handler media.Handler) {
			sink, err := handler.OpenSink(t.Context(), media.Request{RemoteAddress: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(test.address)), Token: "secret"})
			if !test.isAdmitted {
				require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err), "%+v", test)
				return
			}
			require.NoError(t, err, "%+v", test)
			require.NoError(t, sink.Close(nil))
		}}, test.parameters)
		require.NoError(t, Serve(t.Context(), listener, nil, nil, t.Logf))
	}
}

func TestListenerWithoutASecretIsRestricted(t *testing.T) {
	for _, rawURL := range []string{"rtmp://127.0.0.1:0", "srt://127.0.0.1:0"} {
		listener, err := Listen(rawURL)
		require.NoError(t, err)
		require.IsType(t, restrictedListener{}, listener, rawURL)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, Serve(ctx, listener, nil, nil, t.Logf))
	}
}
