package srt

import (
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// enableDestinationControl fails for an address family that conn lacks, which then needs no control.
func enableDestinationControl(conn *net.UDPConn) {
	_ = ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
}

func newSourceControl(destinationControl []byte) []byte {
	var version4 ipv4.ControlMessage
	if version4.Parse(destinationControl) == nil && version4.Dst != nil {
		return (&ipv4.ControlMessage{Src: version4.Dst}).Marshal()
	}
	var version6 ipv6.ControlMessage
	_ = version6.Parse(destinationControl) // Without an address, the kernel chooses one.
	return (&ipv6.ControlMessage{Src: version6.Dst}).Marshal()
}
