package lease

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// incarnations is a crash vector: the highest known incarnation of each member of a group.
type incarnations [topology.MaxGroupSize]uint64

func (v *incarnations) merge(other incarnations) {
	for index, incarnation := range other {
		v[index] = max(v[index], incarnation)
	}
}

// group is one generation of the acceptors of one shard.
type group struct {
	topology.Group
	shardIndex int
}

func (g group) getID() groupID { return groupID{ShardIndex: g.shardIndex, Generation: g.Generation} }

// memberState is the persistent state of one member of one group.
type memberState struct {
	// Incarnations has the member's own incarnation at its own index.
	Incarnations incarnations `cbor:"1,keyasint"`
	// HasHistory is false if the member started empty and has not caught up since.
	HasHistory bool `cbor:"2,keyasint,omitempty"`
	// HasHandover is the handover marker: the member has the state of the previous group.
	HasHandover bool `cbor:"3,keyasint,omitempty"`
	// AdmittedDisks comes with the marker, unless an earlier release did the handover.
	AdmittedDisks [topology.MaxGroupSize]diskIdentity `cbor:"10,keyasint,omitzero"`
}

// storedMember is the value of the key of a group.
type storedMember struct {
	memberState
	// BaseBoot is the storeVersion.BaseBoot in which the member completed L5 with its incarnation, or 0.
	BaseBoot uint64 `cbor:"4,keyasint,omitempty"`
	// EarlierIdentity is that of this node's disk when it learned of the group.
	EarlierIdentity diskIdentity `cbor:"11,keyasint,omitzero"`
}

// member is this node's role in one group. The groups of one shard share their registers, which
// is safe because any acceptor may merge any other's state.
type member struct {
	group
	storedMember
	selfIndex int
	// isCaughtUp is set once this boot has completed L5, or resumed under W3.
	isCaughtUp bool
	// isRetired is set once this node's map has a later group for the shard.
	isRetired bool
	// catchUp is the transfer that runs while isCaughtUp is false.
	catchUp *transfer
	// inheritance copies the handover marker from another member.
	inheritance *transfer
}

func (m *member) canVote() bool {
	return m.isCaughtUp && // L5: an acceptor catches up before it votes or answers.
		!m.isRetired && // Shard move: the old group stops voting.
		m.HasHandover // Shard move: the new group votes only with the handover marker.
}

// localShard is this node's state for one shard. Each field may be nil.
type localShard struct {
	current, previous *member
	// handover runs while current lacks the handover marker.
	handover *transfer
	// prefetch copies the shard before this node joins its group.
	prefetch *transfer
	// merge fetches the values that current has missed.
	merge *transfer
}

func (l *localShard) listMembers() [2]*member { return [2]*member{l.current, l.previous} }

// findMember returns this node's role in a group, or nil.
func (s *Service) findMember(id groupID) *member {
	if id.ShardIndex < 0 || id.ShardIndex >= len(s.shards) {
		return nil
	}
	for _, candidate := range s.shards[id.ShardIndex].listMembers() {
		if candidate != nil && candidate.Generation == id.Generation {
			return candidate
		}
	}
	return nil
}

// updateMembers makes this node's roles in one shard match the map.
func (s *Service) updateMembers(shardIndex int, assigned topology.Shard) {
	shard := &s.shards[shardIndex]
	next := localShard{current: s.openMember(group{assigned.Group, shardIndex}, assigned.Move)}
	if assigned.Move != nil {
		next.previous = s.openMember(group{assigned.Move.From, shardIndex}, nil)
		if next.previous != nil {
			next.previous.isRetired = true
		}
	}
	for _, old := range shard.listMembers() {
		if old != nil && old != next.current && old != next.previous {
			old.catchUp.cancel()
			old.inheritance.cancel()
			s.table.write([]env.KeyValue{{Key: old.getID().formatKey()}}, func() {})
		}
	}
	shard.handover.cancel()
	shard.prefetch.cancel()
	shard.merge.cancel()
	*shard = next
	for _, self := range shard.listMembers() {
		if self != nil && self.isCaughtUp {
			s.acquireHandover(self)
		}
	}
	prefix := formatShardPrefix(levelRegister, shardIndex)
	s.table.deleteRegisters(prefix, prefix+prefixEnd, func() bool { return *shard == localShard{} && !s.isLost(s.env.Self) })
}

// openMember returns this node's role in a group, or nil. A new role starts its catch-up, unless
// move shows that this boot is older than the group.
func (s *Service) openMember(target group, move *topology.Move) *member {
	selfIndex := slices.Index(target.Members, s.env.Self)
	if selfIndex < 0 || s.isLost(s.env.Self) {
		return nil
	}
	if existing := s.findMember(target.getID()); existing != nil {
		return existing
	}
	opened := &member{group: target, selfIndex: selfIndex, storedMember: s.loadMemberState(target.getID())}
	if opened.storedMember == (storedMember{}) && target.Generation > 1 {
		opened.EarlierIdentity = s.getDiskIdentity(s.shards[target.shardIndex].current)
		if s.hasVerifiedDiskSince(opened, move) {
			opened.BaseBoot = s.table.version.BaseBoot
		}
		s.saveMember(opened)
	}
	opened.HasHandover = opened.HasHandover || target.Generation == 1
	if move != nil && move.Boots[selfIndex] == s.env.Boot {
		s.markCaughtUp(opened)
	} else {
		s.startCatchUp(opened)
	}
	return opened
}

// hasVerifiedDiskSince reports whether this node's disk has been verified at every start since before
// it could vote in the group of opened, so that W3 applies there.
func (s *Service) hasVerifiedDiskSince(opened *member, move *topology.Move) bool {
	return move != nil && opened.selfIndex < len(move.BaseBoots) &&
		move.BaseBoots[opened.selfIndex] == s.GetBaseBoot() // W4: verified since the move was planned.
}

// GetBaseBoot returns the latest boot of this node that could not verify its disk.
func (s *Service) GetBaseBoot() topology.BootID { return topology.BootID(s.table.version.BaseBoot) }

// loadMemberState reads only at start-up, which an error fails. A map is stored before the state of
// its groups, so a group that a later map adds has none.
func (s *Service) loadMemberState(id groupID) storedMember {
	if s.isLoaded {
		return storedMember{}
	}
	data, err := s.table.get(id.formatKey())
	s.table.recordError(err)
	return decodeValue[storedMember](data)
}

func (m *member) encodeEntry() env.KeyValue {
	return env.KeyValue{Key: m.getID().formatKey(), Value: encodeValue(m.storedMember)}
}

// saveMember does not wait for the sync, because every later reply does.
func (s *Service) saveMember(m *member) {
	s.table.write([]env.KeyValue{m.encodeEntry()}, func() {})
}

// checkSuperseded reports whether known shows a later incarnation of the member at index than the
// one that sent reported, and if so notifies that member.
func (s *Service) checkSuperseded(target group, index int, reported, known incarnations) bool {
	if reported[index] >= known[index] {
		return false
	}
	s.env.Metrics.Add(supersededRepliesMetric, 1)
	s.env.Router.Send(target.Members[index], &supersededNotice{Group: target.getID(), Incarnation: known[index]})
	return true
}
