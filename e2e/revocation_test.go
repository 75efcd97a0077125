package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/protocol"
)

func TestRefusedConnectionCannotTakeOverAStream(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useThreeNearSites)
	for _, subprotocol := range []string{protocol.Subprotocol, protocol.SubprotocolV2} {
		owner := dialRawEncoder(t, cluster, subprotocol, cluster.Token)
		owner.commitPrefix()
		owner.repeatFrame(&protocol.Heartbeat{})
		token := issueStreamToken(t, cluster.Keyring, subprotocol, auth.ActionPublish, time.Hour)
		revoked := dialWithSubprotocol(t, cluster, subprotocol, token, subprotocol)
		revoked.sendFrame(&protocol.Hello{})
		hello := &protocol.Hello{ResumeToken: receiveFrame[*protocol.Session](revoked).ResumeToken, Attempt: 1}
		revocation := cluster.startClient(cluster.Nodes[:1], "token", "revoke", token)
		revoked.requireRefusal(protocol.CodeTokenRevoked)

		_ = revoked.socket.Write(revoked.ctx, websocket.MessageBinary, protocol.AppendFrame(nil, hello)) // The node may have closed.
		for err := error(nil); err == nil; {
			_, _, err = revoked.socket.Read(revoked.ctx)
		}
		revocation.requireSuccess()
		owner.sendMessage(encodeChunkFrame(3, "def"))
		require.EqualValues(t, 6, receiveFrame[*protocol.Ack](owner).CommittedOffset)
	}
}

func TestKeysTokenCanGetTheEpoch(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useThreeNearSites)
	dialRawEncoder(t, cluster, "news", cluster.Token).commitPrefix()
	response, err := cluster.HTTPClient.Get(cluster.Nodes[0].URL + "/v1/streams/news/epoch?token=" + issueStreamToken(t, cluster.Keyring, "news", auth.ActionKeys, time.Hour))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}
