package transport

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/node/polling"
)

// An urgent message of env.LaneMedia waits neither for its sender's tick nor for its receiver's. The sender
// flushes it at once. The receiver cannot see it in a polled socket, so a notice on the
// control lane, which is never polled, suspends the polling of that link. See journal/ticks.md.

// promptDuration is how long a notice suspends polling. It is repeated after half of that.
const promptDuration = 500 * time.Millisecond

type urgencyNotice struct{}

func (*urgencyNotice) Route() env.Route { return env.Route{Kind: 240, Lane: env.LaneControl} }

func isUrgent(message env.Message) bool {
	urgent, canBeUrgent := message.(env.UrgentMessage)
	return canBeUrgent && urgent.IsUrgent()
}

// canBypassFlush reports an urgent message of env.LaneControl whose link has been idle for an interval. It would probably be
// alone in its batch, so holding it saves no write. It requires the mutex.
func (t *Transport) canBypassFlush(queue *sendQueue, message env.Message) bool {
	if !isUrgent(message) || queue.heldCount > 0 || !queue.isConnected() {
		return false
	}
	now := time.Now()
	return now.Sub(queue.link.lastWriteTime) >= t.control.pacer.GetInterval(now)
}

// announceUrgency must be called inside an event.
func (t *Transport) announceUrgency(to topology.NodeID) {
	t.mutex.Lock()
	receiver := t.getPeer(to)
	control := receiver.getQueue(env.LaneControl)
	// A peer without sealed records neither polls nor knows the notice.
	isDue := control.isConnected() && control.link.connections[0].sendCipher != nil && time.Since(receiver.urgencySentAt) >= promptDuration/2
	if isDue {
		receiver.urgencySentAt = time.Now()
	}
	t.mutex.Unlock()
	if isDue {
		t.receiver.Router.Send(to, &urgencyNotice{})
	}
}

func (t *Transport) handleUrgencyNotice(from env.Sender, _ *urgencyNotice) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sender := t.getPeer(from.Node)
	sender.promptUntil = time.Now().Add(promptDuration)
	if inbound := sender.inboundLinks[env.LaneMedia]; inbound != nil {
		for _, connection := range inbound.connections {
			if connection.polled != nil {
				connection.polled.ReadPromptly(promptDuration)
			}
		}
	}
}

// enablePolling returns nil for a connection that is never polled.
func (t *Transport) enablePolling(c *connection) *polling.PeerSocket {
	// A peer without sealed records does not announce its urgent messages.
	if t.config.Poller == nil || c.lane != env.LaneMedia || c.isDialer || c.receiveCipher == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.polled = t.config.Poller.NewPeerSocket(c.socket.Conn, c.socket.raw)
	c.polled.ReadPromptly(time.Until(c.peer.promptUntil))
	c.socket.waitAndRead = c.polled.Read
	return c.polled
}
