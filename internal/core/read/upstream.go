package read

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// renewalInterval lets a subscription survive one lost renewal.
	renewalInterval = subscriptionLifetime * 2 / 5
	// probeInterval is the silence after which a subscription is renewed early. A replica answers
	// each renewal with its watermark, which reveals a lost push and shows that the replica is alive.
	probeInterval = 300 * time.Millisecond
	// replicaTimeout allows for probeInterval, one tick and a slow round trip.
	replicaTimeout = 900 * time.Millisecond
	// relayTimeout lets the relay replace a silent replica first.
	relayTimeout = replicaTimeout + 500*time.Millisecond
	// relayAnswerTimeout limits the wait for a relay's answer to a new subscription. It is short,
	// because after a handoff the relay may be the owner that has just failed.
	relayAnswerTimeout = 80 * time.Millisecond
	// exclusionDuration is how long a node that timed out is avoided, unless it is heard again or
	// the segment changes.
	exclusionDuration = 15 * time.Second
)

// upstream is a follower's one subscription: to the owner or a replica of the open segment, which
// may be this node, or to the site's relay.
type upstream struct {
	stream *stream
	// source has no node before the first subscription.
	source upstreamSource
	// nextOffset follows the last chunk that was pushed.
	nextOffset         protocol.Offset
	renewedAt, heardAt time.Duration
	excludedUntil      map[topology.NodeID]time.Duration
	// answerTimer runs from a subscription to a relay until its first push.
	answerTimer env.Timer
	lag         lagCheck
}

type upstreamSource struct {
	node    topology.NodeID
	isRelay bool
}

func (u *upstream) handleSegmentChange() {
	u.stopAnswerTimer()
	u.excludedUntil = map[topology.NodeID]time.Duration{}
	u.lag.pushedWatermark, u.lag.expectedWatermark = 0, 0
	if u.stream.record.Open != nil {
		u.startSubscription(u.chooseSource())
	}
}

func (u *upstream) handlePush(from topology.NodeID, message *push) {
	delete(u.excludedUntil, from)
	if from == u.source.node {
		u.heardAt = u.stream.env.Now()
		u.stopAnswerTimer()
	}
	if u.stream.isOpenSegment(message.key.ID) {
		u.lag.pushedWatermark = max(u.lag.pushedWatermark, message.watermark)
	}
	if len(message.chunks) > 0 {
		u.nextOffset = getEnd(message.chunks)
	}
}

func (u *upstream) handleTick(now time.Duration) {
	if u.stream.record.Open == nil {
		return
	}
	u.checkLag(now)
	timeout := replicaTimeout
	if u.source.isRelay {
		timeout = relayTimeout
	}
	switch source := u.chooseSource(); {
	case now-u.heardAt >= timeout:
		u.replaceSilentSource()
	case source != u.source:
		u.startSubscription(source)
	case now-u.renewedAt >= renewalInterval || now-max(u.heardAt, u.renewedAt) >= probeInterval:
		u.renewSubscription()
	}
}

func (u *upstream) replaceSilentSource() {
	u.stream.env.Metrics.Add(upstreamTimeoutsCounter, 1)
	u.excludedUntil[u.source.node] = u.stream.env.Now() + exclusionDuration
	if u.source.node == u.stream.env.Self { // The owner's appends do not reach this node, so its pushes would not either.
		u.excludedUntil[u.stream.record.Owner] = u.excludedUntil[u.source.node]
	}
	u.startSubscription(u.chooseSource())
}

// chooseSource prefers a source in this site, then the owner, which is the first to know of a
// commit, and then the nearest replica.
func (u *upstream) chooseSource() upstreamSource {
	service, owner := u.stream.service, u.stream.record.Owner
	usable := slices.DeleteFunc(append(service.sortReplicas(*u.stream.record.Open), owner), func(node topology.NodeID) bool {
		return !u.stream.isResponsive(node)
	})
	if current := slices.DeleteFunc(slices.Clone(usable), u.stream.isLagging); len(current) > 0 {
		usable = current
	}
	if index := slices.IndexFunc(usable, service.isNearby); index >= 0 {
		return upstreamSource{node: usable[index]}
	}
	switch relay, found := u.stream.findRelay(); {
	case found:
		return upstreamSource{node: relay, isRelay: true}
	case len(usable) == 0:
		clear(u.excludedUntil)
		return upstreamSource{node: owner}
	case slices.Contains(usable, owner):
		return upstreamSource{node: owner}
	case slices.Contains(usable, u.source.node):
		return upstreamSource{node: u.source.node}
	default:
		return upstreamSource{node: usable[0]}
	}
}

func (u *upstream) startSubscription(source upstreamSource) {
	if source.node != u.source.node {
		u.cancelSubscription()
	}
	u.source, u.heardAt, u.lag.expectedWatermark = source, u.stream.env.Now(), 0
	u.renewSubscription()
	u.stopAnswerTimer()
	if source.isRelay {
		u.answerTimer = u.stream.env.AfterFunc(relayAnswerTimeout, u.replaceSilentSource)
	}
}

func (u *upstream) stopAnswerTimer() {
	if u.answerTimer != nil {
		u.answerTimer.Stop()
		u.answerTimer = nil
	}
}

func (u *upstream) renewSubscription() {
	st := u.stream
	u.renewedAt = st.env.Now()
	st.env.Router.Send(u.source.node, &subscribe{
		Stream: st.name, Record: st.record, From: max(u.nextOffset, st.watermark), IsForRelay: u.source.isRelay,
	})
}

func (u *upstream) cancelSubscription() {
	u.stopAnswerTimer()
	if u.source.node != "" {
		u.stream.env.Router.Send(u.source.node, &unsubscribe{Stream: u.stream.name})
	}
}
