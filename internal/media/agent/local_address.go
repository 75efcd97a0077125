package agent

import (
	"net"
	"net/netip"
	"slices"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

// sharedAddressSpace (RFC 6598) is not routed on the internet. Overlay VPNs use it.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// checkLocalAddress refuses an encoder that reaches the agent through the internet.
func checkLocalAddress(request media.Request) error {
	remote, err := netip.ParseAddrPort(request.RemoteAddress.String())
	if err != nil || !isLocalAddress(remote.Addr(), net.InterfaceAddrs) {
		return protocol.Errorf(protocol.CodeForbidden, "address %s is not in a private or directly connected network of the agent; "+
			"add ?token=SECRET for RTMP, or ?passphrase=SECRET for SRT, to the --listen URL and to the encoder", request.RemoteAddress)
	}
	return nil
}

// isLocalAddress reports whether address is not routed on the internet, or is in the subnet of a network interface.
func isLocalAddress(address netip.Addr, listInterfaceAddresses func() ([]net.Addr, error)) bool {
	if address = address.Unmap(); address.IsLoopback() || address.IsPrivate() || address.IsLinkLocalUnicast() || sharedAddressSpace.Contains(address) {
		return true
	}
	interfaceAddresses, _ := listInterfaceAddresses() // After an error, no public address is local.
	return slices.ContainsFunc(interfaceAddresses, func(interfaceAddress net.Addr) bool {
		subnet, isSubnet := interfaceAddress.(*net.IPNet)
		return isSubnet && subnet.Contains(address.AsSlice())
	})
}
