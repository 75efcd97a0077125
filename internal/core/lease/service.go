// Package lease keeps the record of each stream, its descriptor registers and a few cluster-wide
// values in leaderless Paxos registers. Every node is a proposer for all shards and an acceptor
// for some. The package does no I/O. Comments cite the rules of docs/architecture.md.
//
// Invariants:
//   - At most one Prepare round is granted each epoch of a register (L1).
//   - An acceptor's register only rises in the order of register.merge, and no reply reveals a
//     vote that is not synced (L2).
//   - An acceptor votes in a group only after this boot has caught up (L5, W3), with the state of the
//     previous group unless an operator has accepted its loss, and until it learns of the next group.
//   - A catch-up ends only if a majority of the group, this node included, is intact.
//   - A quorum lies within one group, and has no reply from a superseded incarnation (L6).
//   - A node's map version and its set of lost nodes never decrease within a boot.
package lease

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// Service is the lease layer of one boot of one node. It implements Client.
type Service struct {
	// GetRoundTrip, if not nil, lets ReadNearest ask only one acceptor. isResponsive is
	// false for a node that is unreachable or has a slow disk.
	GetRoundTrip func(node topology.NodeID) (roundTrip time.Duration, isResponsive bool)

	env   *env.Env
	table *table
	*recordDecoder
	local localState
	// mayBeFirstBoot is set from a start on an empty store until ReportEarlierBoot.
	mayBeFirstBoot bool
	// minRelease is the synced value of local.MinRelease.
	minRelease topology.Release
	// isBootstrapping is set while local.FirstGeneration rests on a start with an empty store and env.Env.CanBootstrap.
	isBootstrapping bool
	// hasAcceptedLoss is set once an operator has accepted a loss in this boot, which has raised local.MinEpoch.
	// It is not stored, so it never covers a later loss: a boot keeps every handover marker that it gets.
	hasAcceptedLoss bool

	// adoptionPeers have reported a minimum release below 4 while local.AwaitsAdoption was set.
	adoptionPeers []topology.NodeID

	// isLoaded is set once the stored map is installed.
	isLoaded bool
	// chosenMap is the latest chosen map. env.Topology has it with declaredLost applied.
	chosenMap *topology.Map
	// declaredLost is sorted and immutable, and has only nodes that chosenMap does not show as lost.
	declaredLost []topology.NodeID
	// storedLost has the arguments of StoreDeclaration, which are written before they take effect.
	storedLost   []topology.NodeID
	lostNodes    map[topology.NodeID]bool
	leavingNodes map[topology.NodeID]bool
	nextNoticeAt map[topology.NodeID]time.Duration
	// pendingListings has the RoundID of each listRequest whose query has not completed.
	pendingListings map[uint64]bool

	// rounds is bounded by the callers: each round but a watch ends within about slowRoundTimeout.
	rounds map[uint64]*round
	// prepareRounds has the latest open round of Prepare on each record.
	prepareRounds map[registerID]*round
	// updates has the running update of a register, followed by the queued ones.
	updates map[registerID][]*registerUpdate

	shards         []localShard
	subscriptions  map[registerID][]subscription
	localObservers []func(StoredRegister)
	precedences    map[registerID]precedence

	// transfers has at most three running entries per shard.
	transfers []*transfer
	// bulkCopies has the fetch that copies each shard in key order. Other fetches postpone that shard.
	bulkCopies          map[int]*fetch
	isTransferScheduled bool
	transferTimer       env.Timer

	// nextMergeAt is when this node next fetches the values that it has missed.
	nextMergeAt time.Duration
	// reportedLostShardCount is the Status.LostShardCount that was last logged.
	reportedLostShardCount int
}

var _ Client = (*Service)(nil)

// Status is the state of this node as an acceptor.
type Status struct {
	// IsCaughtUp reports that this node has completed L5 in all its groups, is in the map and not
	// lost, and has a working store.
	IsCaughtUp bool
	// AwaitedNodes lists, sorted, the nodes whose replies a catch-up or a shard move lacks.
	AwaitedNodes []topology.NodeID
	// LostShardCount counts the shards in which this node cannot catch up, because all other acceptors
	// have replied or are lost, and no majority of the group still has its registers. It includes those whose
	// handover marker is lost.
	LostShardCount int
	// StoreError is the failure after which this node stopped voting, or nil.
	StoreError error
}

// NewService loads the cluster map, registers the handlers and starts catch-up. From then on only
// the service calls env.Topology.SetMap, possibly before NewService returns.
func NewService(environment *env.Env, store env.RegisterStore) (*Service, error) {
	s := &Service{
		env:             environment,
		table:           newTable(environment, store),
		lostNodes:       map[topology.NodeID]bool{},
		leavingNodes:    map[topology.NodeID]bool{},
		pendingListings: map[uint64]bool{},
		nextNoticeAt:    map[topology.NodeID]time.Duration{},
		bulkCopies:      map[int]*fetch{},
		rounds:          map[uint64]*round{},
		prepareRounds:   map[registerID]*round{},
		updates:         map[registerID][]*registerUpdate{},
		shards:          make([]localShard, environment.Topology.Map().ShardCount),
		subscriptions:   map[registerID][]subscription{},
		precedences:     map[registerID]precedence{},
	}
	s.recordDecoder = &s.table.recordDecoder
	for _, counter := range counters {
		environment.Metrics.Add(counter, 0)
	}
	environment.Metrics.Set(lostShardsMetric, 0)
	env.Handle(environment.Router, s.handlePrepare)
	env.Handle(environment.Router, s.handleAccept)
	env.Handle(environment.Router, s.handleMerge)
	env.Handle(environment.Router, s.handleRead)
	env.Handle(environment.Router, s.handleList)
	env.Handle(environment.Router, s.handleScan)
	env.Handle(environment.Router, s.handleRoundReply)
	env.Handle(environment.Router, s.handleSyncNotice)
	env.Handle(environment.Router, s.handleSupersededNotice)
	env.Handle(environment.Router, s.handleMapNotice)
	env.Serve(environment.Router, s.handleReportRequest)
	env.Serve(environment.Router, s.handlePageRequest)
	err := s.loadMap()
	if err != nil {
		return nil, fmt.Errorf("load lease state: %w", err)
	}
	s.startBackfill()
	s.nextMergeAt = environment.Now() + mergeInterval
	environment.RunPeriodically(gossipInterval, func() {
		s.gossipMap()
		s.expireSubscriptions()
		s.checkStore()
		s.mergeMissedValues()
		s.reportLostShards()
	})
	return s, nil
}

// GetAcceptors returns the members of a stream's group. The caller must not modify the result.
func (s *Service) GetAcceptors(stream string) []topology.NodeID {
	return s.chosenMap.GetAcceptors(stream)
}

// HasHistory reports whether this store has completed L5 in some group, and so may hold votes.
func (s *Service) HasHistory() bool {
	return slices.ContainsFunc(s.listAllMembers(), func(self *member) bool { return self.HasHistory })
}

// GetStatus returns the state of this node as an acceptor.
func (s *Service) GetStatus() Status {
	isCatchingUp := func(shard localShard) bool { return shard.current != nil && !shard.current.isCaughtUp }
	isAwaited := func(peer *source) bool {
		return peer.lacksReport() || peer.isFetching && !peer.isMerged || peer.transfer.incarnation != 0 && !peer.isConfirmed
	}
	_, isInMap := s.chosenMap.FindNode(s.env.Self)
	return Status{
		IsCaughtUp:     !slices.ContainsFunc(s.shards, isCatchingUp) && isInMap && !s.isLost(s.env.Self) && s.table.err == nil,
		AwaitedNodes:   slices.Sorted(maps.Keys(s.groupSources(isAwaited))),
		LostShardCount: s.countLostShards(),
		StoreError:     s.table.err,
	}
}

// HandleConnect retransmits everything that node has not answered, and compares maps with it.
func (s *Service) HandleConnect(node topology.NodeID) {
	s.env.Router.Send(node, s.newMapNotice(false))
	s.retransmitTo(node)
	s.nextMergeAt = min(s.nextMergeAt, s.env.Now()+gossipInterval)
	for _, peer := range s.groupSources(func(peer *source) bool { return peer.node == node })[node] {
		peer.nextQueryAt = 0
	}
	s.scheduleTransfers()
}

func (s *Service) getGroup(shardIndex int) group {
	return group{s.chosenMap.Shards[shardIndex].Group, shardIndex}
}
