// Package topology describes the nodes of a cluster and assigns shards to them.
package topology

import (
	"cmp"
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
)

// Node is one member of the cluster.
type Node struct {
	ID          NodeID    `cbor:"1,keyasint"`
	Site        string    `cbor:"2,keyasint"`
	Region      string    `cbor:"3,keyasint"`
	PeerAddress string    `cbor:"4,keyasint"`
	ClientURL   string    `cbor:"5,keyasint"`
	State       NodeState `cbor:"6,keyasint,omitempty"`
}

// Map is one immutable version of the cluster's membership.
type Map struct {
	Version    uint64 `cbor:"1,keyasint"`
	ShardCount int    `cbor:"2,keyasint"`
	// Nodes is sorted by ID.
	Nodes []Node `cbor:"3,keyasint"`
}

// NewMap returns version 1 of the map of nodes.
func NewMap(nodes []Node, shardCount int) *Map {
	sorted := slices.SortedFunc(slices.Values(nodes), func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	return &Map{Version: 1, ShardCount: shardCount, Nodes: sorted}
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
	return found && node.State == NodeLost
}
