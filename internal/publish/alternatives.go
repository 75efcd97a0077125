package publish

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/topology"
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

// alternativeCache holds client URLs. Its slices are replaced, never modified.
type alternativeCache struct {
	// sites has the nodes of the nearest sites.
	sites [][]string
	// otherRegions has the nodes of other regions that are about as near as the nearest of them.
	otherRegions []string
	expiresAt    time.Duration
}

// ListAlternatives returns the URLs to name in a refusal with the given code. They are drawn at
// random among equally near nodes, so that refused encoders spread out.
func (s *Service) ListAlternatives(code protocol.Code) (urls []string) {
	var cached alternativeCache
	s.loop.Run(func() { cached = s.getAlternatives() })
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

// getAlternatives runs inside an event.
func (s *Service) getAlternatives() alternativeCache {
	if s.loop.Now() < s.alternatives.expiresAt {
		return s.alternatives
	}
	env, monitor := s.engine.Env, s.engine.Peers
	self, _ := env.Topology.Map().FindNode(env.Self)
	cache := alternativeCache{expiresAt: s.loop.Now() + alternativesLifetime}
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
	s.alternatives = cache
	return cache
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
