package publish

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

const (
	// alternativeSiteCount sites reach beyond a region of 6.
	alternativeSiteCount = 8
	// alternativesLifetime keeps a burst of refusals from sorting the cluster map for each one.
	alternativesLifetime = 250 * time.Millisecond
	// redirectTargetCount leaves two spares if the first target has failed too.
	redirectTargetCount = 3
	// redirectRoundTripMargin trades a little latency for more nodes to share a storm.
	redirectRoundTripMargin = 25 * time.Millisecond
)

// alternativeCache is an immutable view of the other nodes, so that a burst of refusals runs no events.
type alternativeCache struct {
	// sites has the client URLs of the nearest sites.
	sites [][]string
	// otherRegions has those in other regions that are about as near as the nearest of them.
	otherRegions []string
	// neighbors says of each other node of this region whether it is reachable.
	neighbors map[topology.NodeID]bool
	expiresAt time.Duration
}

// ListAlternatives returns the URLs to name in a refusal with the given code. They are drawn at
// random among equally near nodes, so that refused encoders spread out.
func (s *Service) ListAlternatives(code protocol.Code) (urls []string) {
	cached := s.getAlternatives()
	if code == protocol.CodeRedirected {
		for _, index := range rand.Perm(len(cached.otherRegions))[:min(len(cached.otherRegions), redirectTargetCount)] {
			urls = append(urls, cached.otherRegions[index])
		}
		return urls
	}
	for _, site := range cached.sites {
		urls = append(urls, site[rand.IntN(len(site))])
	}
	return urls
}

// ChooseFailover returns the URL of a node that a redirect could name, or "" if there is none.
func (s *Service) ChooseFailover() string {
	urls := s.getAlternatives().otherRegions
	if len(urls) == 0 {
		return ""
	}
	return urls[rand.IntN(len(urls))]
}

func (s *Service) getAlternatives() *alternativeCache {
	if cache := s.alternatives.Load(); cache == nil || s.loop.Now() >= cache.expiresAt {
		s.loop.Run(s.refreshAlternatives)
	}
	return cmp.Or(s.alternatives.Load(), &alternativeCache{})
}

// refreshAlternatives runs inside an event.
func (s *Service) refreshAlternatives() {
	if previous := s.alternatives.Load(); previous == nil {
		s.engine.Peers.OnChange(func(topology.NodeID, peers.Status) { s.alternatives.Store(&alternativeCache{}) })
	} else if s.loop.Now() < previous.expiresAt {
		return
	}
	env, monitor := s.engine.Env, s.engine.Peers
	self, _ := env.Topology.Map().FindNode(env.Self)
	cache := alternativeCache{neighbors: map[topology.NodeID]bool{}, expiresAt: s.loop.Now() + alternativesLifetime}
	var siteNames []string
	maxRoundTrip := time.Duration(math.MaxInt64)
	for _, id := range s.listUsableNodes() {
		node, _ := env.Topology.Map().FindNode(id)
		if index := slices.Index(siteNames, node.Site); index >= 0 {
			cache.sites[index] = append(cache.sites[index], node.ClientURL)
		} else if len(siteNames) < alternativeSiteCount {
			siteNames, cache.sites = append(siteNames, node.Site), append(cache.sites, []string{node.ClientURL})
		}
		if roundTrip := monitor.GetStatus(id).RoundTrip; node.Region != self.Region && roundTrip <= maxRoundTrip {
			maxRoundTrip = min(maxRoundTrip, roundTrip+redirectRoundTripMargin)
			cache.otherRegions = append(cache.otherRegions, node.ClientURL)
		}
	}
	for _, node := range env.Topology.Map().Nodes {
		if node.Region == self.Region && node.ID != self.ID {
			cache.neighbors[node.ID] = monitor.GetStatus(node.ID).IsReachable
		}
	}
	s.alternatives.Store(&cache)
}

// listUsableNodes returns the other nodes that accept encoders, nearest first.
func (s *Service) listUsableNodes() (usable []topology.NodeID) {
	for _, node := range s.engine.Env.Topology.Map().Nodes {
		status := s.engine.Peers.GetStatus(node.ID)
		if node.ID != s.engine.Env.Self && node.State == topology.NodeActive && node.ClientURL != "" && status.IsReachable && !status.IsDraining {
			usable = append(usable, node.ID)
		}
	}
	s.engine.Peers.SortByRoundTrip(usable)
	return usable
}

// GetNode returns this node's entry in the cluster map. Until it is listed, only ID is set.
func (s *Service) GetNode() topology.Node {
	if cached := s.node.Load(); cached != nil {
		return *cached
	}
	node := topology.Node{ID: s.engine.Env.Self}
	s.loop.Run(func() {
		if listed, found := s.engine.Env.Topology.Map().FindNode(node.ID); found {
			node = listed
			s.node.Store(&listed)
		}
	})
	return node
}
