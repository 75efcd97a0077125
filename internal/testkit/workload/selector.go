package workload

import (
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const (
	defaultIntraRegionRoundTrip = 20 * time.Millisecond
	defaultInterRegionRoundTrip = 80 * time.Millisecond
)

// Selector names a node, the nodes of a site or region, or with "*" every node.
type Selector string

// Matches reports whether the selector includes node.
func (s Selector) Matches(node topology.Node) bool {
	name := string(s)
	return name == node.Region || name == node.Site || name == string(node.ID) || name == "*"
}

// ListNodes returns the nodes in file order, without addresses. A node index refers to this list.
func (w *Workload) ListNodes() []topology.Node {
	var nodes []topology.Node
	for _, site := range w.Sites {
		for index := range site.NodeCount {
			nodes = append(nodes, topology.Node{ID: topology.NodeID(fmt.Sprintf("%s/%d", site.Name, index+1)), Site: site.Name, Region: site.Region})
		}
	}
	return nodes
}

// GetRoundTrip returns the round trip between two nodes. A client's home is a node without an ID.
func (w *Workload) GetRoundTrip(a, b topology.Node) time.Duration {
	if a.Site == b.Site {
		return 0
	}
	for _, entry := range slices.Backward(w.RoundTrips) {
		if entry.From.Matches(a) && entry.To.Matches(b) || entry.From.Matches(b) && entry.To.Matches(a) {
			return entry.Time.Duration
		}
	}
	if a.Region == b.Region {
		return defaultIntraRegionRoundTrip
	}
	return defaultInterRegionRoundTrip
}

// GetLocation returns the home of the site's clients, as a node without an ID.
func (s Site) GetLocation() topology.Node { return topology.Node{Site: s.Name, Region: s.Region} }
