package publish

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/topology"
)

const (
	// alternativeSiteCount sites reach beyond a region of 6.
	alternativeSiteCount = 8
	// alternativesLifetime keeps a burst of refusals from sorting the cluster map for each one.
	alternativesLifetime = 250 * time.Millisecond
)

// alternativeCache is used only inside events.
type alternativeCache struct {
	// sites holds the client URLs of the nearest sites. It is replaced, never modified.
	sites     [][]string
	expiresAt time.Duration
}

// ListAlternatives returns the URL of one other usable node in each of the nearest sites, nearest
// first. The node is random, so that refused encoders spread over a site.
func (s *Service) ListAlternatives() []string {
	var sites [][]string
	s.loop.Run(func() {
		if now := s.loop.Now(); now >= s.alternatives.expiresAt {
			s.alternatives = alternativeCache{s.listNearestSites(), now + alternativesLifetime}
		}
		sites = s.alternatives.sites
	})
	urls := make([]string, len(sites))
	for index, site := range sites {
		urls[index] = site[rand.IntN(len(site))]
	}
	return urls
}

func (s *Service) listNearestSites() (sites [][]string) {
	clusterMap := s.engine.Env.Topology.Map()
	var usable []topology.NodeID
	for _, node := range clusterMap.Nodes {
		status := s.engine.Peers.GetStatus(node.ID)
		if node.ID != s.engine.Env.Self && node.State == topology.NodeActive && node.ClientURL != "" && status.IsReachable && !status.IsDraining {
			usable = append(usable, node.ID)
		}
	}
	s.engine.Peers.SortByRoundTrip(usable)
	var siteNames []string
	for _, id := range usable {
		node, _ := clusterMap.FindNode(id)
		if index := slices.Index(siteNames, node.Site); index >= 0 {
			sites[index] = append(sites[index], node.ClientURL)
		} else if len(sites) < alternativeSiteCount {
			siteNames, sites = append(siteNames, node.Site), append(sites, []string{node.ClientURL})
		}
	}
	return sites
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
