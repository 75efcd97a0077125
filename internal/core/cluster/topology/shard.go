package topology

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/covey-live/baton/protocol"
)

const (
	// MinSiteCount is the smallest number of sites, and the size of a group below MaxGroupSize sites.
	MinSiteCount = 3
	// MaxGroupSize is the size of a group in a cluster with at least that many sites.
	MaxGroupSize = 5
)

// Group is the set of acceptors of one shard.
type Group struct {
	// Generation is the version of the map that created the group.
	Generation uint64   `cbor:"1,keyasint"`
	Members    []NodeID `cbor:"2,keyasint"`
}

// CountMajority returns the size of a majority of the group.
func (g Group) CountMajority() int { return len(g.Members)/2 + 1 }

// Shard says which nodes hold the registers of one shard.
type Shard struct {
	Group Group `cbor:"1,keyasint"`
	// Move is set until a majority of Group has the state of the previous group.
	Move *Move `cbor:"2,keyasint,omitempty"`
}

// ListGroups returns the current group, followed by the previous one during a move.
func (s Shard) ListGroups() []Group {
	if s.Move == nil {
		return []Group{s.Group}
	}
	return []Group{s.Group, s.Move.From}
}

// Move describes a handover in progress.
type Move struct {
	From Group `cbor:"1,keyasint"`
	// Boots has, for each member of the new group, a boot that started before the group existed,
	// or 0. That boot cannot have forgotten a vote in the group, so it skips catch-up.
	Boots []BootID `cbor:"2,keyasint"`
	// BaseBoots is empty, or has for each of Boots the latest boot that could not verify its disk, or 0.
	// A later boot with the same one has not forgotten a vote either.
	BaseBoots []BootID `cbor:"3,keyasint,omitempty"`
}

// GetShardIndex returns the shard of a stream, which its live logs share. The hash function is part of the disk format.
func (m *Map) GetShardIndex(name string) int {
	stream, _ := protocol.ParseLogName(name)
	return int(xxhash.Sum64String(stream) % uint64(m.ShardCount))
}

// GetAcceptors returns the members of a stream's group. The caller must not modify the result.
func (m *Map) GetAcceptors(stream string) []NodeID {
	return m.Shards[m.GetShardIndex(stream)].Group.Members
}

// IsMoving reports whether any shard has a handover in progress.
func (m *Map) IsMoving() bool {
	return slices.ContainsFunc(m.Shards, func(shard Shard) bool { return shard.Move != nil })
}

// CountActiveSites returns the number of sites that have an active node.
func (m *Map) CountActiveSites() int {
	sites := map[string]bool{}
	for _, node := range m.Nodes {
		if node.State == NodeActive {
			sites[node.Site] = true
		}
	}
	return len(sites)
}

// HasDominantRegion reports whether one region would hold a majority of every group of MaxGroupSize, but
// of no group of MinSiteCount: there are three regions, of which two have a single active site.
func (m *Map) HasDominantRegion() bool {
	isCounted, siteCounts, largestCount := map[string]bool{}, map[string]int{}, 0
	for _, node := range m.Nodes {
		if node.State == NodeActive && !isCounted[node.Site] {
			isCounted[node.Site] = true
			siteCounts[node.Region]++
			largestCount = max(largestCount, siteCounts[node.Region])
		}
	}
	return len(siteCounts) >= MinSiteCount && len(isCounted) >= MaxGroupSize && len(isCounted)-largestCount <= MaxGroupSize/2
}

// candidate is an active node with its rendezvous score for one shard.
type candidate struct {
	node  *Node
	score uint64
}

// PlanGroups returns, for each shard, the sorted members that rendezvous hashing over the active
// nodes assigns to it. It sorts the nodes once per shard, so callers keep the result.
func (m *Map) PlanGroups() [][]NodeID {
	if m.HasDominantRegion() {
		return m.planGroupsOfSize(MinSiteCount)
	}
	return m.PlanLargestGroups()
}

// PlanLargestGroups is PlanGroups as earlier releases compute it, whatever HasDominantRegion reports.
func (m *Map) PlanLargestGroups() [][]NodeID { return m.planGroupsOfSize(MaxGroupSize) }

func (m *Map) planGroupsOfSize(groupSize int) [][]NodeID {
	if siteCount := m.CountActiveSites(); siteCount < MaxGroupSize {
		groupSize = min(siteCount, MinSiteCount)
	}
	var candidates []candidate
	for index, node := range m.Nodes {
		if node.State == NodeActive {
			candidates = append(candidates, candidate{node: &m.Nodes[index]})
		}
	}
	var groups [][]NodeID
	var input []byte
	for shardIndex := range m.ShardCount {
		for index := range candidates {
			input = append(binary.BigEndian.AppendUint32(input[:0], uint32(shardIndex)), candidates[index].node.ID...)
			candidates[index].score = xxhash.Sum64(input)
		}
		slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
		groups = append(groups, selectMembers(candidates, groupSize))
	}
	return groups
}

// selectMembers takes the first groupSize candidates in distinct sites. A region gets another
// member only when every region with an unused site has as many.
func selectMembers(ranked []candidate, groupSize int) []NodeID {
	var members []NodeID
	var sites []string
	regionCounts := map[string]int{}
	for regionLimit := 1; len(members) < groupSize; regionLimit++ {
		for index := 0; index < len(ranked) && len(members) < groupSize; index++ {
			if node := ranked[index].node; regionCounts[node.Region] < regionLimit && !slices.Contains(sites, node.Site) {
				members, sites = append(members, node.ID), append(sites, node.Site)
				regionCounts[node.Region]++
			}
		}
	}
	slices.Sort(members)
	return members
}
