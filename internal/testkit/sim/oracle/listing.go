package oracle

import (
	"slices"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// ObserveListing must be called before a listing of all broadcasts. The caller passes all its pages to check.
func (s *Stream) ObserveListing() (check func([]broadcast.Listed)) {
	var expected []record.Broadcast
	for _, event := range s.events {
		switch event.Type {
		case protocol.EventBroadcastStarted:
			expected = append(expected, record.Broadcast{Start: event.Data.Offset})
		case protocol.EventBroadcastEnded:
			expected[len(expected)-1].End = event.Data.Offset
		}
	}
	for _, proposed := range s.records.proposals {
		if proposed.isInherited {
			expected = append(expected, proposed.value.GetHistory().Broadcasts...)
		}
	}
	confirmedStart := s.confirmedStart
	return func(all []broadcast.Listed) {
		found := map[protocol.Offset]broadcast.Listed{}
		for _, listed := range all {
			if listed.Stream != s.Name {
				continue
			}
			isChosen := s.hasChosenRecord(func(chosen *record.Record) bool {
				return slices.Contains(chosen.GetHistory().Broadcasts, listed.Broadcast)
			})
			if _, isRepeated := found[listed.Start]; isRepeated || !isChosen || listed.RetainedStart < confirmedStart || listed.EndsBy(listed.RetainedStart) {
				s.failf(Broadcasts, "the listing has %+v: repeated=%t, chosen=%t, start_offset=%d", listed, isRepeated, isChosen, confirmedStart)
			}
			found[listed.Start] = listed
		}
		for _, known := range expected {
			// A broadcast that starts below permittedStart may have ended and been trimmed during the listing.
			isRetained := known.End > s.permittedStart || known.Start >= s.permittedStart
			if listed, isListed := found[known.Start]; isRetained && (!isListed || known.End != 0 && listed.End != known.End) {
				s.failf(Broadcasts, "the listing has %+v, expected %+v", listed, known)
			}
		}
	}
}
