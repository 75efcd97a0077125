// Package topology describes the nodes of a cluster and assigns shards to them.
//
// Invariants:
//   - A Map is immutable, and the shard of a stream never changes.
//   - No two members of a group share a site.
//   - A node never leaves the map, and never returns from NodeLost or NodeRemoved.
package topology

import (
	"cmp"
	"fmt"
	"slices"
)

// DefaultShardCount is the number of lease shards of a new cluster.
const DefaultShardCount = 256

// NodeID is the name of a node, such as "ams/1".
type NodeID string

// BootID identifies one run of a node's process. It is random and never 0.
type BootID uint64

// NodeState is the administrative state of a node.
type NodeState uint8

const (
	// NodeActive nodes hold shards and receive new segments.
	NodeActive NodeState = iota
	// NodeDraining nodes still serve their data, which repair moves to active nodes.
	NodeDraining
	// NodeLost nodes count as empty and non-authoritative, and never rejoin.
	NodeLost
	// NodeRemoved nodes were drained of all data. In every other respect they are lost nodes.
	NodeRemoved
)

func (s NodeState) String() string {
	if names := [...]string{"active", "draining", "lost", "removed"}; int(s) < len(names) {
		return names[s]
	}
	return fmt.Sprintf("NodeState(%d)", uint8(s))
}

// Node is one member of the cluster.
type Node struct {
	ID          NodeID    `cbor:"1,keyasint"`
	Site        string    `cbor:"2,keyasint"`
	Region      string    `cbor:"3,keyasint"`
	PeerAddress string    `cbor:"4,keyasint"`
	ClientURL   string    `cbor:"5,keyasint"`
	State       NodeState `cbor:"6,keyasint,omitempty"`
	// IsLeaving marks a draining node that is removed once no segment lists it. Acceptors decline
	// any record that opens a segment on it.
	IsLeaving bool `cbor:"7,keyasint,omitempty"`
	// IsRepaired marks a lost node after whose loss every shard and segment has had all its copies again.
	// Releases 1 and 2 stored neither this field nor the next.
	IsRepaired bool `cbor:"8,keyasint,omitempty"`
	// IsReplacement marks a node that was added to a site after the loss of that whole site.
	IsReplacement bool `cbor:"9,keyasint,omitempty"`
}

// IsUnrepaired reports whether n is lost, and not marked with IsRepaired.
func (n Node) IsUnrepaired() bool { return n.State == NodeLost && !n.IsRepaired }

// Map is one immutable version of the cluster's membership.
type Map struct {
	Version    uint64 `cbor:"1,keyasint"`
	ShardCount int    `cbor:"2,keyasint"`
	// Nodes is sorted by ID.
	Nodes []Node `cbor:"3,keyasint"`
	// Shards has ShardCount entries.
	Shards []Shard `cbor:"4,keyasint"`
	// MinRelease is 0 until the cluster first refuses Release3. It never decreases, and rises without a new Version.
	MinRelease Release `cbor:"-"`
}

// NewMap returns version 1 of the map of a new cluster.
func NewMap(nodes []Node, shardCount int) *Map {
	initial := &Map{Version: 1, ShardCount: shardCount, Nodes: sortNodes(nodes), MinRelease: CurrentRelease}
	// Every release must compute the same version 1, so this ignores HasDominantRegion.
	for _, members := range initial.PlanLargestGroups() {
		initial.Shards = append(initial.Shards, Shard{Group: Group{Generation: 1, Members: members}})
	}
	return initial
}

// WithNodes returns a copy of the map, with the same version, that also has the given nodes.
func (m *Map) WithNodes(nodes []Node) *Map {
	next := *m
	next.Nodes = sortNodes(slices.Concat(m.Nodes, nodes))
	return &next
}

// WithEditedNodes returns a copy of the map, with the same version, in which edit has changed the
// given nodes. It skips nodes that are unknown, lost or removed.
func (m *Map) WithEditedNodes(ids []NodeID, edit func(*Node)) *Map {
	next := *m
	next.Nodes = slices.Clone(m.Nodes)
	for index, node := range next.Nodes {
		if slices.Contains(ids, node.ID) && !m.IsLost(node.ID) {
			edit(&next.Nodes[index])
		}
	}
	return &next
}

// WithNodeState is WithEditedNodes for a change of state.
func (m *Map) WithNodeState(ids []NodeID, state NodeState) *Map {
	return m.WithEditedNodes(ids, func(node *Node) { node.State = state })
}

func sortNodes(nodes []Node) []Node {
	return slices.SortedFunc(slices.Values(nodes), func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
}

// FindNode returns the node with the given ID.
func (m *Map) FindNode(id NodeID) (Node, bool) {
	index, found := slices.BinarySearchFunc(m.Nodes, id, func(node Node, id NodeID) int { return cmp.Compare(node.ID, id) })
	if !found {
		return Node{}, false
	}
	return m.Nodes[index], true
}

// IsLost reports whether the node has left the cluster permanently.
func (m *Map) IsLost(id NodeID) bool {
	node, found := m.FindNode(id)
	return found && (node.State == NodeLost || node.State == NodeRemoved)
}
