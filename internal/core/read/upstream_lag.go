package read

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// A source is replaced if it takes maxSourceLag to push a watermark that another replica has reported.
// With lagQueryInterval, a tick and a new subscription, that stays within the 3 s that readers are promised.
const lagQueryInterval, maxSourceLag = 300 * time.Millisecond, 500 * time.Millisecond

// lagCheck finds a source that is slow but not silent, such as one behind a congested link.
type lagCheck struct {
	// Both watermarks belong to the open segment.
	pushedWatermark, expectedWatermark protocol.Offset
	// reportedWatermark is the highest of any reply and any segment.
	reportedWatermark   protocol.Offset
	queriedAt, deadline time.Duration
	// laggingUntil outlasts late pushes and segments, unlike upstream.excludedUntil.
	laggingUntil map[topology.NodeID]time.Duration
	// directUntil is the latest of those times.
	directUntil time.Duration
}

func (l *lagCheck) isOverdue(now time.Duration) bool {
	return l.pushedWatermark < l.expectedWatermark && now >= l.deadline
}

func (st *stream) isLagging(node topology.NodeID) bool {
	return st.follower != nil && st.env.Now() < st.follower.upstream.lag.laggingUntil[node]
}

// avoidsIntermediaries reports that a source has lagged. A relay or a gateway may have been the cause, and the next
// relay or source would use the same one.
func (st *stream) avoidsIntermediaries() bool {
	return st.follower != nil && st.env.Now() < st.follower.upstream.lag.directUntil
}

// checkLag gives a relay the time to replace its own source first. It keeps the last source that is not known
// to lag, because this node's own link may be the cause, and each change repeats the chunks in flight.
func (u *upstream) checkLag(now time.Duration) {
	st, lag := u.stream, &u.lag
	margin := st.env.ReplyMargin
	if u.source.isRelay {
		margin += 2 * maxSourceLag
	}
	isOverdue, isQueryDue := lag.isOverdue(now-margin), now-lag.queriedAt >= lagQueryInterval
	if !isOverdue && !isQueryDue || st.record.Owner == st.env.Self {
		return
	}
	suspects := []topology.NodeID{u.source.node}
	if !u.source.isRelay && st.service.isNearby(u.source.node) { // Its appends use the link that the owner's pushes would.
		suspects = append(suspects, st.record.Owner)
	}
	others := slices.DeleteFunc(st.service.sortReplicas(*st.record.Open), func(node topology.NodeID) bool {
		return slices.Contains(suspects, node) || !st.isResponsive(node) || st.isLagging(node)
	})
	if len(others) == 0 {
		return
	}
	if isOverdue {
		lag.directUntil = now + exclusionDuration
		for _, node := range suspects {
			lag.laggingUntil[node] = lag.directUntil
		}
	}
	if isQueryDue {
		u.queryWatermark(others[0])
	}
}

func (u *upstream) queryWatermark(replica topology.NodeID) {
	st, lag := u.stream, &u.lag
	lag.queriedAt = st.env.Now()
	request := &committedOffsetRequest{Key: record.SegmentKey{Stream: st.name, ID: st.record.Open.ID}, Owner: replica}
	st.service.callCommittedOffset(replica, request, func(reply *committedOffsetReply, err error) {
		if err != nil || !reply.IsOwned || !st.isOpenSegment(request.Key.ID) {
			return
		}
		lag.reportedWatermark = max(lag.reportedWatermark, reply.Committed)
		if lag.pushedWatermark >= lag.expectedWatermark {
			lag.expectedWatermark, lag.deadline = reply.Committed, st.env.Now()+maxSourceLag
		}
	})
}
