package read

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// subscribeEarly starts the pushes for a read at from while that still waits for the record. Without an earlier
// record, the site's relay takes the owner from the nearest acceptor. That is only a hint: an owner pushes
// what it has committed, and no read passes the chosen record. See journal/reader-start.md.
func (st *stream) subscribeEarly(from protocol.Offset) {
	if st.record.Open != nil {
		if !st.hasBacklog(from) {
			st.startFollowing(from)
		}
		return
	}
	if st.follower != nil || st.isReadingHint {
		return
	}
	if relay, found := st.findRelay(); found {
		st.env.Router.Send(relay, &subscribe{Stream: st.name, From: from, IsAnnouncement: true})
		return
	}
	st.isReadingHint = true
	st.service.dependencies.Lease.ReadNearest(st.name, func(hint record.Record, _ error) {
		st.isReadingHint = false
		st.subscribeToHintedOwner(hint, from)
	})
}

func (st *stream) subscribeToHintedOwner(hint record.Record, from protocol.Offset) {
	s := st.service
	if st.follower != nil || st.record.Open != nil || hint.Open == nil || hint.SealedEnd-min(from, hint.SealedEnd) > maxUrgentBytes {
		return
	}
	if !s.hasNearbyReplica(*hint.Open) && !s.isNearby(hint.Owner) {
		st.startFollowing(from)
		st.follower.upstream.startSubscription(upstreamSource{node: hint.Owner})
	}
}
