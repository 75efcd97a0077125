package read

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

const (
	// renewalInterval lets a subscription survive one lost renewal.
	renewalInterval = subscriptionLifetime * 2 / 5
	// maxChunkGap is the time without a chunk after which the source and the owner must answer pings
	// promptly. It is 1.5 times the usual interval between chunks.
	maxChunkGap = 150 * time.Millisecond
	// probeInterval is the silence after which a subscription is renewed early. A replica answers
	// each renewal with its watermark, which reveals a lost push and shows that the segment is open.
	probeInterval = 300 * time.Millisecond
	// replicaTimeout replaces a source that answers pings, but no renewal. It allows for
	// probeInterval, a slow round trip and the handshake of the read lane.
	replicaTimeout = 900 * time.Millisecond
	// relayTimeout lets the relay replace a silent replica first.
	relayTimeout = replicaTimeout + 500*time.Millisecond
	// exclusionDuration is how long a source that timed out or trailed is avoided, unless the segment changes.
	exclusionDuration = 15 * time.Second
)

// upstream holds a follower's subscriptions. Its source is the owner or a replica of the open
// segment, which may be this node, or the site's relay.
type upstream struct {
	stream *stream
	// source has no node before the first subscription.
	source upstreamSource
	// previous is the last source until the current one has caught up, which takes a new read lane
	// several round trips. Its subscription is not renewed.
	previous topology.NodeID
	// backups are the other replicas, while the owner is expected to change. The publisher's standby is
	// one of them, so its read lane opens during its takeover, and it pushes its first commit.
	backups []topology.NodeID
	// nextOffset follows the last chunk that was pushed, or is the highest watermark if that is higher.
	nextOffset            protocol.Offset
	renewedAt, receivedAt time.Duration
	// silentAt is maxChunkGap after the last chunk, or the start of a subscription that has had none.
	silentAt time.Duration
	// isOwnerLost is set once neither chunks nor the owner's pongs arrive, and cleared once both do.
	isOwnerLost bool
	// hasGap reports that the source's last commit lacked chunks below its watermark.
	hasGap        bool
	excludedUntil map[topology.NodeID]time.Duration
	lag           lagCheck
}

type upstreamSource struct {
	node    topology.NodeID
	isRelay bool
}

func (u *upstream) handleSegmentChange() {
	u.excludedUntil, u.isOwnerLost = map[topology.NodeID]time.Duration{}, false
	u.lag.pushedWatermark, u.lag.expectedWatermark = 0, 0
	if u.stream.record.Open != nil {
		u.startSubscription(u.chooseSource())
	}
	u.updateBackups()
}

func (u *upstream) handlePush(from topology.NodeID, message *push) {
	st, now := u.stream, u.stream.env.Now()
	if from == u.source.node {
		u.receivedAt = now
		if len(message.chunks) > 0 && getEnd(message.chunks) >= u.nextOffset && len(st.fetches) == 0 {
			u.replacePrevious("")
		}
	}
	if len(message.chunks) > 0 {
		u.nextOffset, u.silentAt = max(u.nextOffset, getEnd(message.chunks)), now+maxChunkGap
	}
	if !st.isOpenSegment(message.key.ID) {
		return
	}
	u.lag.pushedWatermark = max(u.lag.pushedWatermark, message.watermark)
	switch {
	case from != u.source.node:
		return
	case message.watermark <= u.nextOffset:
		u.hasGap = u.hasGap && (len(message.chunks) == 0 || getEnd(message.chunks) < message.watermark)
	case u.hasGap && !u.source.isRelay && from != st.record.Owner: // A third copy that trails.
		u.excludeSource()
	default:
		u.hasGap = true
	}
	u.nextOffset = max(u.nextOffset, message.watermark)
}

func (u *upstream) handleTick(now time.Duration) {
	st := u.stream
	if st.record.Open == nil {
		return
	}
	if now < u.silentAt+replicaTimeout { // An idle stream needs no pings.
		u.pingSources()
	}
	if isSilent := now >= u.silentAt; isSilent != st.isResponsive(st.record.Owner) {
		u.isOwnerLost = isSilent
	}
	u.checkLag(now)
	timeout := replicaTimeout
	if u.source.isRelay {
		timeout = relayTimeout
	}
	switch source := u.chooseSource(); {
	case source != u.source:
		u.startSubscription(source)
	case now-u.receivedAt >= timeout+st.env.ReplyMargin:
		u.replaceSilentSource()
	case now-u.renewedAt >= renewalInterval || now-max(u.receivedAt, u.renewedAt) >= probeInterval:
		u.renewSubscriptions()
	}
	u.updateBackups()
}

// pingSources leaves the owner to the relay, so that the owner gets at most the pings of one node per site.
func (u *upstream) pingSources() {
	monitor := u.stream.service.dependencies.Peers
	monitor.ProbeNode(u.source.node)
	if !u.source.isRelay {
		monitor.ProbeNode(u.stream.record.Owner)
	}
}

// isReceivingFrom reports that node is the source, and that chunks arrive.
func (u *upstream) isReceivingFrom(node topology.NodeID) bool {
	return node == u.source.node && u.stream.env.Now() < u.silentAt
}

func (u *upstream) excludeSource() {
	u.stream.env.Metrics.Add(upstreamTimeoutsCounter, 1)
	u.excludedUntil[u.source.node] = u.stream.env.Now() + exclusionDuration
}

func (u *upstream) replaceSilentSource() {
	u.excludeSource()
	if u.source.node == u.stream.env.Self { // The owner's appends do not reach this node, so its pushes would not either.
		u.excludedUntil[u.stream.record.Owner] = u.excludedUntil[u.source.node]
	}
	u.startSubscription(u.chooseSource())
}

// chooseSource prefers a source in this site, then the owner, which is the first to know of a
// commit, and then the nearest replica. While the owner is expected to change, the relay comes
// first, so that a site has one set of backups.
func (u *upstream) chooseSource() upstreamSource {
	st, owner := u.stream, u.stream.record.Owner
	usable := slices.DeleteFunc(append(st.service.sortReplicas(*st.record.Open), owner), func(node topology.NodeID) bool {
		return !st.isResponsive(node) || node != owner && st.service.isOutlier(node)
	})
	if current := slices.DeleteFunc(slices.Clone(usable), st.isLagging); len(current) > 0 {
		usable = current
	}
	nearbyIndex := slices.IndexFunc(usable, st.service.isNearby)
	switch relay, found := st.findRelay(); {
	case found && (nearbyIndex < 0 || usable[nearbyIndex] == relay || u.expectsHandoff()):
		return upstreamSource{node: relay, isRelay: true}
	case nearbyIndex >= 0:
		return upstreamSource{node: usable[nearbyIndex]}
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

func (u *upstream) expectsHandoff() bool {
	return u.isOwnerLost || u.stream.service.isOutlier(u.stream.record.Owner)
}

func (u *upstream) startSubscription(source upstreamSource) {
	now, last := u.stream.env.Now(), u.source.node
	u.source, u.receivedAt, u.silentAt, u.hasGap, u.lag.expectedWatermark = source, now, now, false, 0
	if last != source.node {
		u.replacePrevious(last)
	}
	if now < u.excludedUntil[last] { // Its watermarks would start fetches of what the new source pushes.
		u.replacePrevious("")
	}
	u.backups = slices.DeleteFunc(u.backups, func(node topology.NodeID) bool { return node == source.node })
	u.renewedAt = now
	u.sendSubscribe(source.node)
	u.pingSources()
}

func (u *upstream) replacePrevious(node topology.NodeID) {
	if u.previous != u.source.node && !slices.Contains(u.backups, u.previous) {
		u.sendUnsubscribe(u.previous)
	}
	u.previous = node
}

func (u *upstream) updateBackups() {
	st, previous := u.stream, u.backups
	u.backups = nil
	if st.record.Open != nil && !u.source.isRelay && u.expectsHandoff() {
		u.backups = slices.DeleteFunc(st.service.sortReplicas(*st.record.Open), func(node topology.NodeID) bool {
			return node == st.record.Owner || node == u.source.node
		})
	}
	for _, node := range previous {
		if !slices.Contains(u.backups, node) {
			u.sendUnsubscribe(node)
		}
	}
	for _, node := range u.backups {
		if !slices.Contains(previous, node) {
			u.sendSubscribe(node)
		}
	}
}

func (u *upstream) renewSubscriptions() {
	u.renewedAt = u.stream.env.Now()
	u.sendSubscribe(u.source.node)
	for _, node := range u.backups {
		u.sendSubscribe(node)
	}
}

func (u *upstream) cancelSubscriptions() {
	for _, node := range append(u.backups, u.source.node, u.previous) {
		u.sendUnsubscribe(node)
	}
}

func (u *upstream) sendSubscribe(node topology.NodeID) {
	st := u.stream
	st.env.Router.Send(node, &subscribe{
		Stream: st.name, Record: st.record, From: max(u.nextOffset, st.watermark), IsForRelay: u.source.isRelay && node == u.source.node, IsBackup: node != u.source.node,
		IsDirect: st.avoidsIntermediaries(),
	})
}

func (u *upstream) sendUnsubscribe(node topology.NodeID) {
	if node != "" {
		u.stream.env.Router.Send(node, &unsubscribe{Stream: u.stream.name})
	}
}
