package lease

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// The store formats are versions of the keys and values that this package stores. A release refuses those of later ones.
	release3StoreFormat, release4StoreFormat, release5StoreFormat = 1, 2, 3
	// gossipInterval is the period of the exchange with one random node that repairs a lost broadcast.
	gossipInterval = 2 * time.Second
)

// storedMap is the value of mapKey.
type storedMap struct {
	Format       int               `cbor:"1,keyasint"`
	Chosen       *topology.Map     `cbor:"2,keyasint"`
	DeclaredLost []topology.NodeID `cbor:"3,keyasint,omitempty"`
	localState
}

// localState is stored with the map, which every release rewrites at its start. An earlier release
// thus resets it, and no field outlasts writes that did not maintain it.
type localState struct {
	// FirstGeneration, if not 0, is the lowest generation of the groups that are younger than this
	// store, in which it therefore lacks no vote.
	FirstGeneration uint64 `cbor:"4,keyasint,omitempty"`
	// HasLostDisk is set from the evidence that the disk was replaced, rolled back or damaged until MarkRestored.
	HasLostDisk bool `cbor:"5,keyasint,omitempty"`
	// IsIndexed is set once every register has its entries of package localindex.
	IsIndexed     bool          `cbor:"6,keyasint,omitempty"`
	PendingLosses []PendingLoss `cbor:"7,keyasint,omitempty"`
	// IsUnregistered is set from a start on an empty store until its first registration or revokeBootstrap.
	// An incarnation that a peer knows meanwhile is that of another disk.
	IsUnregistered bool `cbor:"8,keyasint,omitempty"`
	// MinEpoch exceeds the epochs of all records that preceded a bootstrap or an accepted loss. It spreads with the map.
	MinEpoch protocol.Epoch `cbor:"20,keyasint,omitempty"`
	// MinRelease is for topology.Map.MinRelease. It spreads with the map.
	MinRelease topology.Release `cbor:"40,keyasint,omitempty"`
	// AwaitsAdoption is set from a start on a store of release 1 or 2 until finishAdoption.
	AwaitsAdoption bool `cbor:"50,keyasint,omitempty"`
	// Copy is the argument of SetVerifiedCopy.
	Copy storedVerifiedCopy `cbor:"30,keyasint,omitzero"`
}

// loadMap starts from the later of the configured map and the stored one.
func (s *Service) loadMap() error {
	isRolledBack, err := s.table.verifyStore()
	if err != nil {
		return err
	}
	configured := s.env.Topology.Map()
	data, err := s.table.get(mapKey)
	if err != nil {
		return err
	}
	unrestored, err := s.table.get(unrestoredKey)
	if err != nil {
		return err
	}
	stored := decodeValue[storedMap](data)
	stored.HasLostDisk = stored.HasLostDisk || len(unrestored) > 0
	switch {
	case stored.Format == 0:
		stored.Chosen, stored.IsUnregistered, s.mayBeFirstBoot = configured, true, true
		stored.MinRelease = configured.MinRelease
	case stored.Format > release5StoreFormat:
		return fmt.Errorf("register store has format=%d, expected at most %d: a later release wrote it", stored.Format, release5StoreFormat)
	case configured.ShardCount != stored.Chosen.ShardCount,
		configured.Version == stored.Chosen.Version && !reflect.DeepEqual(configured.Shards, stored.Chosen.Shards):
		return fmt.Errorf("configured cluster map with version=%d assigns shards differently from the stored one; change nodes with `baton cluster`", configured.Version)
	case configured.Version >= stored.Chosen.Version:
		stored.Chosen = configured
	}
	s.local = stored.localState
	s.local.AwaitsAdoption = stored.AwaitsAdoption || stored.predatesClusterIDs()
	if s.local.AwaitsAdoption {
		s.startAdoption()
	}
	if s.env.CanBootstrap {
		s.hasAcceptedLoss = stored.Format != 0 && stored.mayLackVotes()
		if s.hasAcceptedLoss {
			s.excludeLostEpochs()
		} else if stored.Format == 0 { // An empty store cannot tell a new cluster from a lost one.
			s.local.MinEpoch = s.env.BootstrapEpoch
		}
		s.local.FirstGeneration = 1
	}
	s.local.HasLostDisk = s.local.HasLostDisk || isRolledBack
	s.isBootstrapping = s.local.IsUnregistered && s.local.FirstGeneration == 1
	s.minRelease = s.local.MinRelease
	s.installMap(stored.Chosen, stored.DeclaredLost)
	if s.env.CanBootstrap {
		s.acceptMarkerLoss()
	}
	s.isLoaded = true
	return s.table.err
}

// PublishMap applies a chosen map, unless this node has that version already, and sends it to all nodes.
func (s *Service) PublishMap(chosen *topology.Map) {
	isMerged := s.mergeMap(chosen, nil)
	if isMerged {
		s.broadcastNotice(s.newMapNotice(true))
	}
}

// DeclareLost marks nodes as lost on this node, and tells all others. It needs no vote: the
// declarations are a grow-only set that spreads with the map and applies on top of every version.
func (s *Service) DeclareLost(nodes []topology.NodeID) {
	s.mergeMap(s.chosenMap, nodes)
	s.broadcastNotice(s.newMapNotice(false))
}

// StoreDeclaration calls DeclareLost and then done, once nodes are synced as lost; or never if the store fails.
// Otherwise a peer could apply a declaration that this node, after a crash, reports as refused.
func (s *Service) StoreDeclaration(nodes []topology.NodeID, done func()) {
	s.storedLost = append(s.storedLost, nodes...)
	s.saveMap()
	s.WaitUntilSynced(func() {
		s.DeclareLost(nodes)
		done()
	})
}

// mergeLostNodes returns the value of declaredLost for chosen that includes added.
func (s *Service) mergeLostNodes(chosen *topology.Map, added []topology.NodeID) []topology.NodeID {
	merged := slices.DeleteFunc(slices.Concat(s.declaredLost, added), chosen.IsLost)
	slices.Sort(merged)
	return slices.Compact(merged)
}

// mergeMap applies whatever is new in chosen and declaredLost, and reports whether anything was.
func (s *Service) mergeMap(chosen *topology.Map, declaredLost []topology.NodeID) bool {
	if chosen.Version <= s.chosenMap.Version {
		chosen = s.chosenMap
	}
	declaredLost = s.mergeLostNodes(chosen, declaredLost)
	if chosen == s.chosenMap && slices.Equal(declaredLost, s.declaredLost) {
		return false
	}
	s.env.Logger.Info("cluster map changed", "version", chosen.Version, "declared_lost", declaredLost)
	s.installMap(chosen, declaredLost)
	return true
}

// saveMap does not wait for the sync, because every later report and vote does.
func (s *Service) saveMap() {
	stored := storedMap{Format: s.local.getStoreFormat(), Chosen: s.chosenMap, DeclaredLost: s.mergeLostNodes(s.chosenMap, s.storedLost), localState: s.local}
	unrestored := env.KeyValue{Key: unrestoredKey}
	if s.local.HasLostDisk {
		unrestored.Value = []byte{1}
	}
	s.table.write([]env.KeyValue{{Key: mapKey, Value: encodeValue(stored)}, unrestored}, func() {})
}

func (s *Service) installMap(chosen *topology.Map, declaredLost []topology.NodeID) {
	s.chosenMap, s.declaredLost = chosen, declaredLost
	s.saveMap()
	effective := chosen
	if len(declaredLost) > 0 {
		effective = chosen.WithNodeState(declaredLost, topology.NodeLost)
	}
	if effective.MinRelease != s.minRelease {
		effective = effective.WithMinRelease(s.minRelease)
	}
	clear(s.leavingNodes)
	for _, node := range effective.Nodes {
		if node.IsLeaving {
			s.leavingNodes[node.ID] = true
		}
		if effective.IsLost(node.ID) {
			s.lostNodes[node.ID] = true
		}
	}
	for shardIndex, assigned := range chosen.Shards {
		s.updateMembers(shardIndex, assigned)
	}
	s.env.Metrics.Set(mapVersionMetric, float64(chosen.Version))
	if effective != s.env.Topology.Map() {
		s.env.Topology.SetMap(effective)
	}
	s.redirectRounds()
	s.scheduleTransfers()
}

func (s *Service) newMapNotice(includesMap bool) *mapNotice {
	if s.isAwaitingAdoption() { // A peer answers a notice without a version.
		return &mapNotice{}
	}
	notice := &mapNotice{Version: s.chosenMap.Version, DeclaredLost: s.declaredLost, MinEpoch: s.local.MinEpoch, MinRelease: s.minRelease}
	if includesMap {
		notice.Chosen = encodeValue(s.chosenMap)
	}
	return notice
}

func (s *Service) broadcastNotice(notice *mapNotice) {
	for _, node := range s.chosenMap.Nodes {
		if node.ID != s.env.Self {
			s.env.Router.Send(node.ID, notice)
		}
	}
}

// handleMapNotice merges the peer's knowledge, and answers if the two nodes still differ.
func (s *Service) handleMapNotice(from env.Sender, notice *mapNotice) {
	if s.isAwaitingAdoption() {
		s.handleAdoptionNotice(from.Node, notice.MinRelease)
		return
	}
	if notice.Chosen != nil && notice.Version > s.chosenMap.Version {
		s.mergeMap(decodeValue[*topology.Map](notice.Chosen), nil)
	}
	s.MergeDeclarations(from.Node, notice.Version, notice.DeclaredLost)
	if notice.MinEpoch > s.local.MinEpoch && !s.isLost(from.Node) {
		s.local.MinEpoch = notice.MinEpoch
		s.saveMap()
	}
	s.mergeMinRelease(notice.MinRelease, func() {})
	isUnknownToPeer := func(node topology.NodeID) bool { return !slices.Contains(notice.DeclaredLost, node) }
	if notice.Version != s.chosenMap.Version || notice.MinRelease < s.minRelease || slices.ContainsFunc(s.declaredLost, isUnknownToPeer) && !s.isLost(s.env.Self) {
		s.env.Router.Send(from.Node, s.newMapNotice(notice.Version < s.chosenMap.Version))
	}
}

// MergeDeclarations applies the lost nodes that sender has reported with its map version, if both nodes
// are members of that map. A removed node never gets the map that removes it, and so looks active to a new node.
func (s *Service) MergeDeclarations(sender topology.NodeID, version uint64, declaredLost []topology.NodeID) {
	if _, isMember := s.chosenMap.FindNode(s.env.Self); isMember && version == s.chosenMap.Version && !s.isLost(sender) {
		s.mergeMap(s.chosenMap, declaredLost)
	}
}

func (s *Service) gossipMap() {
	if s.isAwaitingAdoption() && s.table.err == nil {
		s.broadcastNotice(s.newMapNotice(false))
		return
	}
	if node := s.chosenMap.Nodes[s.env.Random.IntN(len(s.chosenMap.Nodes))].ID; node != s.env.Self && !s.isLost(node) {
		s.env.Router.Send(node, s.newMapNotice(false))
	}
}

// ExchangeMaps gives this node and another the later of their maps. It is rate-limited per node.
func (s *Service) ExchangeMaps(node topology.NodeID) {
	if now := s.env.Now(); now >= s.nextNoticeAt[node] {
		s.nextNoticeAt[node] = now + retransmitInterval
		s.env.Router.Send(node, s.newMapNotice(false))
	}
}

// checkMapVersion reports whether this node's map is at least as recent as that of a peer.
func (s *Service) checkMapVersion(node topology.NodeID, version uint64) bool {
	if version != s.chosenMap.Version {
		s.ExchangeMaps(node)
	}
	return version <= s.chosenMap.Version // L5: merge the map version before the peer's state counts.
}

func (s *Service) isLost(node topology.NodeID) bool { return s.lostNodes[node] }

// rejectLostSender reports whether node is lost, and if so tells it.
func (s *Service) rejectLostSender(node topology.NodeID) bool {
	if s.isLost(node) {
		s.ExchangeMaps(node)
	}
	return s.isLost(node)
}
