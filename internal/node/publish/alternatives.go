package publish

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const (
	// alternativeSiteCount sites reach beyond a region of 6.
	alternativeSiteCount = 8
	// alternativesLifetime keeps a burst of refusals from sorting the cluster map for each one.
	alternativesLifetime = 250 * time.Millisecond
)

// alternativeCache is an immutable view of the other nodes, so that a burst of refusals runs no events.
type alternativeCache struct {
	// sites has the client URLs of the nearest sites.
	sites     [][]string
	expiresAt time.Duration
}

// ListAlternatives returns the URLs to name in a refusal or drain. They are drawn at
// random among equally near nodes, so that refused encoders spread out.
func (s *Service) ListAlternatives() (urls []string) {
	for _, site := range s.getAlternatives().sites {
		urls = append(urls, site[rand.IntN(len(site))])
	}
	return urls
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
	env := s.engine.Env
	cache := alternativeCache{expiresAt: s.loop.Now() + alternativesLifetime}
	var siteNames []string
	for _, id := range s.listUsableNodes() {
		node, _ := env.Topology.Map().FindNode(id)
		if index := slices.Index(siteNames, node.Site); index >= 0 {
			cache.sites[index] = append(cache.sites[index], node.ClientURL)
		} else if len(siteNames) < alternativeSiteCount {
			siteNames, cache.sites = append(siteNames, node.Site), append(cache.sites, []string{node.ClientURL})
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
