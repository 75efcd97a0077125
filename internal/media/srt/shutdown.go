package srt

import (
	"sync"
	"time"

	gosrt "github.com/datarhei/gosrt"
)

const (
	// shutdownTopic is logged on the connection's own goroutine, after every earlier packet is
	// buffered and before the buffer is discarded. TestCleanCloseDeliversTheLatencyBuffer fails if
	// another version of gosrt changes that.
	shutdownTopic     = "control:recv:shutdown:dump"
	drainPollInterval = 10 * time.Millisecond
)

// shutdownHook is a gosrt.Logger that delays the handling of a peer's shutdown packet until the
// connection's buffered packets have been read.
type shutdownHook struct {
	gosrt.Logger
	// connections maps socket IDs to *connection.
	connections sync.Map
}

// Print implements gosrt.Logger.
func (h *shutdownHook) Print(topic string, socketID uint32, _ int, _ func() string) {
	if topic != shutdownTopic {
		return
	}
	if c, found := h.connections.Load(socketID); found {
		c.(*connection).waitUntilDrained()
	}
}

// waitUntilDrained returns at the latest when peerTimeout closes the connection.
func (c *connection) waitUntilDrained() {
	c.request.InputWait.SetRunning(false)
	<-c.accepted
	var statistics gosrt.Statistics
	c.conn.Stats(&statistics)
	for c.readPacketCount.Load() < statistics.Accumulated.PktRecvUnique && c.conn.CloseReason() == nil {
		time.Sleep(drainPollInterval)
	}
}
