package transport

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// drainTimeout is how long the connections of a retired link still deliver what is in flight.
// It also gives the peer time to register the replacement before the old connection closes.
const drainTimeout = 5 * time.Second

// link is one ordered sequence of frames, striped over one or more connections.
// The failure of any connection retires the link, because the sequence then has a gap.
type link struct {
	// generation orders the links of one lane between two boots: the highest is current.
	generation uint64
	// boot is the peer's boot ID, or 0 until its hello arrives.
	boot        topology.BootID
	connections []*connection
	isRetired   bool
	// dialer adds connections. It is separate from that of the queue, so it never delays a new link.
	dialer
	lastWriteTime, stallCheckTime time.Time
	// hasWriter is set while a goroutine writes. It owns striper and nextSendSequence.
	hasWriter bool
	// striper is nil if the link has only one connection.
	striper          *striper
	nextSendSequence uint32
	// wakeTime is when a striped link needs its writer again. While isBlocked, it waits until then.
	wakeTime      time.Time
	isBlocked     bool
	protocolDelay time.Duration
	// pathQueueDelay is the rise of the round trip that the kernel measured for the striper.
	pathQueueDelay time.Duration

	sequencer sequencer
	// reassembler is used only while sequencer delivers.
	reassembler reassembler
}

func (l *link) addConnection(added *connection) {
	added.link = l
	if l.isRetired {
		time.AfterFunc(drainTimeout, added.cancel)
	} else {
		l.connections = append(l.connections, added)
	}
}

func (l *link) removeConnection(removed *connection) {
	l.connections = slices.DeleteFunc(l.connections, func(other *connection) bool { return other == removed })
}

// retire stops sending on the link, and closes its connections after drainTimeout.
func (l *link) retire() {
	for _, connection := range l.connections {
		time.AfterFunc(drainTimeout, connection.cancel)
	}
	l.isRetired, l.connections = true, nil
}

// selectLink returns the link with the given generation, and stores it in current if it is newer.
func selectLink(current **link, generation uint64, boot topology.BootID) *link {
	previous := *current
	selected := &link{generation: generation, boot: boot, lastWriteTime: time.Now()}
	if previous != nil {
		if previous.boot == boot && previous.generation == generation {
			return previous
		}
		if previous.boot == boot && previous.generation > generation {
			selected.retire()
			return selected
		}
		previous.retire()
	}
	*current = selected
	return selected
}
