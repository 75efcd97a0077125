package egress

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/topology"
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
	// exclusionDuration is how long a node that timed out is avoided, unless the segment changes.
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
}

type upstreamSource struct {
	node    topology.NodeID
	isRelay bool
}

func (u *upstream) handleSegmentChange() {
	u.excludedUntil = map[topology.NodeID]time.Duration{}
	if u.stream.record.Open != nil {
		u.startSubscription(u.chooseSource())
	}
}

func (u *upstream) handlePush(from topology.NodeID, message *push) {
	if from == u.source.node {
		u.heardAt = u.stream.env.Now()
	}
	if len(message.chunks) > 0 {
		u.nextOffset = getEnd(message.chunks)
	}
}

func (u *upstream) handleTick(now time.Duration) {
	if u.stream.record.Open == nil {
		return
	}
	timeout := replicaTimeout
	if u.source.isRelay {
		timeout = relayTimeout
	}
	hasTimedOut := now-u.heardAt >= timeout
	if hasTimedOut {
		u.stream.env.Metrics.Add(upstreamTimeoutsCounter, 1)
		u.excludedUntil[u.source.node] = now + exclusionDuration
	}
	switch source := u.chooseSource(); {
	case hasTimedOut || source != u.source:
		u.startSubscription(source)
	case now-u.renewedAt >= renewalInterval || now-max(u.heardAt, u.renewedAt) >= probeInterval:
		u.renewSubscription()
	}
}

// chooseSource prefers a source in this site, then the owner, which is the first to know of a
// commit, and then the nearest replica.
func (u *upstream) chooseSource() upstreamSource {
	service, now, owner := u.stream.service, u.stream.env.Now(), u.stream.record.Owner
	usable := slices.DeleteFunc(append(service.sortReplicas(*u.stream.record.Open), owner), func(node topology.NodeID) bool {
		return now < u.excludedUntil[node] || !service.dependencies.Peers.GetStatus(node).IsReachable
	})
	if index := slices.IndexFunc(usable, service.isNearby); index >= 0 {
		return upstreamSource{node: usable[index]}
	}
	switch relay, found := service.findRelay(u.stream.name); {
	case found && now >= u.excludedUntil[relay]:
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
	u.source, u.heardAt = source, u.stream.env.Now()
	u.renewSubscription()
}

func (u *upstream) renewSubscription() {
	st := u.stream
	u.renewedAt = st.env.Now()
	st.env.Router.Send(u.source.node, &subscribe{
		Stream: st.name, Record: st.record, From: max(u.nextOffset, st.watermark), IsForRelay: u.source.isRelay,
	})
}

func (u *upstream) cancelSubscription() {
	if u.source.node != "" {
		u.stream.env.Router.Send(u.source.node, &unsubscribe{Stream: u.stream.name})
	}
}
