//go:build !linux

package agent

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueAgentAdmitsEveryLocalUser(t *testing.T) {
	knownissue.ExpectFailure(t, "K32", "an encoder of an unknown user was admitted")
	request := media.Request{RemoteAddress: &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}}
	require.Error(t, requireOwnUser(request), "an encoder of an unknown user was admitted")
}
