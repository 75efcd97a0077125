package ingestserver

import (
	"slices"

	"github.com/covey-live/baton/protocol"
)

// sendLiveStatus accompanies a Receipt, and omits what the socket has carried. It requires the mutex.
func (s *frameSender) sendLiveStatus() {
	latest, previous := s.sent.Live, s.sentLive
	if latest == previous {
		return
	}
	frame := *latest
	if previous != nil {
		frame.Ranges = slices.DeleteFunc(slices.Clone(latest.Ranges), func(listed protocol.OffsetRange) bool { return slices.Contains(previous.Ranges, listed) })
	}
	s.sentLive = latest
	s.sendFrame(&frame)
}
