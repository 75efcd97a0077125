package revocation

import (
	"math"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// copyPoll asks every acceptor of one map for the state of its copy.
type copyPoll struct {
	env        *env.Env
	clusterMap *topology.Map
	replies    map[topology.NodeID]*copyReply
	boots      map[topology.NodeID]topology.BootID
	// isSufficient ends the poll early.
	isSufficient func() bool
	// onReply may be nil. It may raise pendingCount, and call completeCall later.
	onReply      func(topology.NodeID)
	pendingCount int
	// done is nil once it has run.
	done func(isSufficient bool)
}

func (s *Service) newCopyPoll() *copyPoll {
	return &copyPoll{env: s.env, clusterMap: s.env.Topology.Map(), replies: map[topology.NodeID]*copyReply{}, boots: map[topology.NodeID]topology.BootID{}}
}

func (p *copyPoll) start(awaitedVersion uint64, done func(isSufficient bool)) {
	nodes := p.listAcceptors()
	p.pendingCount, p.done = len(nodes), done
	request := &copyRequest{Name: rootName, KnownVersion: math.MaxUint64, MapVersion: p.clusterMap.Version, AwaitedVersion: awaitedVersion}
	for _, node := range nodes {
		env.Call(p.env.Router, node, request, copyTimeout, func(from env.Sender, reply *copyReply, err error) {
			if err == nil && p.done != nil {
				p.replies[node], p.boots[node] = reply, from.Boot
				if p.onReply != nil {
					p.onReply(node)
				}
			}
			p.completeCall()
		})
	}
}

func (p *copyPoll) completeCall() {
	p.pendingCount--
	if p.done == nil {
		return
	}
	if isSufficient, done := p.isSufficient(), p.done; isSufficient || p.pendingCount == 0 {
		p.done = nil
		done(isSufficient)
	}
}

// listAcceptors returns, sorted, the members of all groups that are not lost.
func (p *copyPoll) listAcceptors() (nodes []topology.NodeID) {
	for _, shard := range p.clusterMap.Shards {
		for _, group := range shard.ListGroups() {
			nodes = append(nodes, group.Members...)
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), p.clusterMap.IsLost)
}

// countShards counts the shards in each of whose groups isCounted holds for a majority. generation is that of the shard's oldest group.
func (p *copyPoll) countShards(isCounted func(node topology.NodeID, generation uint64) bool) (shardCount int) {
	for _, shard := range p.clusterMap.Shards {
		groups := shard.ListGroups()
		lacksMajority := func(group topology.Group) bool {
			memberCount := 0
			for _, node := range group.Members {
				if isCounted(node, groups[len(groups)-1].Generation) {
					memberCount++
				}
			}
			return memberCount < group.CountMajority()
		}
		if !slices.ContainsFunc(groups, lacksMajority) {
			shardCount++
		}
	}
	return shardCount
}

// isShardQuorum requires a third of the shards. With half of them, the loss of half of the nodes
// would stop the others or not, depending on the hashes.
func (p *copyPoll) isShardQuorum(shardCount int) bool {
	return 3*shardCount >= len(p.clusterMap.Shards)
}
