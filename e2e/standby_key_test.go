package e2e

import (
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/covey-live/baton/protocol"
)

func TestResetKeyCannotKeepAStandbyConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	oldKey, key := cluster.runKeyCommand("get", "news"), cluster.runKeyCommand("reset", "news")
	valid := dialWithSubprotocol(t, cluster, "news", key, protocol.SubprotocolV2)
	watch := &protocol.Watch{Node: string(cluster.Nodes[1].ID)}
	valid.sendFrame(watch)
	receiveFrame[*protocol.Notice](valid)

	revoked := dialWithSubprotocol(t, cluster, "news", oldKey, protocol.SubprotocolV2)
	go func() {
		for {
			for _, frame := range []protocol.Frame{watch, &protocol.Authorize{Token: oldKey}} {
				err := revoked.socket.Write(revoked.ctx, websocket.MessageBinary, protocol.AppendFrame(nil, frame))
				if err != nil {
					return
				}
			}
			time.Sleep(50 * time.Millisecond)
		}
	}()
	revoked.requireRefusal(protocol.CodeTokenRevoked)

	valid.sendFrame(watch)
	valid.sendFrame(&protocol.Hello{})
	receiveFrame[*protocol.Session](valid)
}
