package hls

import (
	"cmp"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// LimitToBroadcast selects no segment outside a broadcast, which may end before the playlist is built.
func (s *Selection) LimitToBroadcast(selected record.Broadcast) {
	s.Start, s.isBroadcast, s.broadcastStart = max(s.Start, selected.Start), true, selected.Start
	s.limitEnd(selected.End)
}

func (s *Selection) limitEnd(end protocol.Offset) {
	if end != 0 {
		s.End = min(cmp.Or(s.End, end), end)
	}
}

// applyBroadcasts keeps a live playlist within the latest broadcast, and that of one broadcast out of the next.
func (s *Selection) applyBroadcasts(latest record.Record) {
	if start := latest.GetBroadcastStart(); !s.isBroadcast && s.Kind == Live && s.End == 0 && start > latest.StartOffset {
		s.Start = max(s.Start, start)
	}
	for _, recent := range latest.GetHistory().Broadcasts {
		if s.isBroadcast && recent.Start == s.broadcastStart {
			s.limitEnd(recent.End)
		}
	}
}
