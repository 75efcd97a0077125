package agent

import (
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

// socketListingAttempts is above 1 because a listing can omit a socket while others open and close.
const socketListingAttempts = 3

// requireOwnUser admits an encoder whose socket belongs to this process's user, or to root, who can read its credential anyway.
func requireOwnUser(request media.Request) error {
	const remedy = "run both as one user, or give --listen a secret"
	var userIDs []int
	var err error
	for attempt := 0; attempt < socketListingAttempts && len(userIDs) == 0; attempt++ {
		userIDs, err = listSocketOwners(request)
	}
	switch index := slices.IndexFunc(userIDs, func(userID int) bool { return userID != os.Geteuid() && userID != 0 }); {
	case err != nil:
		return protocol.Errorf(protocol.CodeForbidden, "find the encoder's user: %v; give --listen a secret", err)
	case len(userIDs) == 0:
		return protocol.Errorf(protocol.CodeForbidden, "no process of this machine has the encoder's address %s: %s", request.RemoteAddress, remedy)
	case index >= 0:
		return protocol.Errorf(protocol.CodeForbidden, "the encoder runs as user %d, and the agent as user %d: %s", userIDs[index], os.Geteuid(), remedy)
	}
	return nil
}

// listSocketOwners returns the user ID of each socket that can be the other end of request.
func listSocketOwners(request media.Request) (userIDs []int, err error) {
	peer, addressErr := netip.ParseAddrPort(request.RemoteAddress.String())
	sockets, listErr := listSockets(request.Conn != nil)
	for _, socket := range sockets {
		isMatch := socket.LocalAddr.Equal(peer.Addr().AsSlice())
		if request.Conn != nil {
			own, _ := request.Conn.LocalAddr().(*net.TCPAddr)
			isMatch = isMatch && socket.RemAddr.Equal(own.IP) && socket.RemPort == uint64(own.Port)
		} else {
			isMatch = isMatch || socket.LocalAddr.IsUnspecified()
		}
		// A closed socket has no inode, and can show the ID of root.
		if isMatch && socket.LocalPort == uint64(peer.Port()) && socket.Inode != 0 {
			userIDs = append(userIDs, int(socket.UID))
		}
	}
	return userIDs, errors.Join(addressErr, listErr)
}

// listSockets includes those of IPv6, which can have IPv4 peers.
func listSockets(isTCP bool) (procfs.NetIPSocket, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	if isTCP {
		ipv4, ipv4Err := files.NetTCP()  //nolint:staticcheck // The deprecation concerns the cost of frequent listings.
		ipv6, ipv6Err := files.NetTCP6() //nolint:staticcheck // The same.
		return procfs.NetIPSocket(append(ipv4, ipv6...)), errors.Join(ipv4Err, ignoreDisabledIPv6(ipv6Err))
	}
	ipv4, ipv4Err := files.NetUDP()
	ipv6, ipv6Err := files.NetUDP6()
	return procfs.NetIPSocket(append(ipv4, ipv6...)), errors.Join(ipv4Err, ignoreDisabledIPv6(ipv6Err))
}

func ignoreDisabledIPv6(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
