package load

import (
	"cmp"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/bench/link"
	"github.com/covey-live/baton/internal/testkit/workload"
)

const maxAnswerNodesPerSite = 4

// server is a node as clients see it.
type server struct {
	topology.Node
	// route lacks RoundTrip, which depends on the client.
	route            link.Route
	roundTripsBySite map[string]time.Duration
	outages          workload.Intervals
}

// directory is the immutable data behind the resolvers of all clients.
type directory struct {
	ttl       time.Duration
	sites     [][]*server
	byAddress map[string]*server
}

func newDirectory(plan *workload.Plan, urls map[topology.NodeID]string) (*directory, error) {
	d := &directory{ttl: plan.DNSTTL.Duration, byAddress: map[string]*server{}}
	var servers []*server
	for _, node := range plan.Nodes {
		node.ClientURL = urls[node.ID]
		server, err := newServer(plan, node)
		if err != nil {
			return nil, err
		}
		servers, d.byAddress[server.route.Address] = append(servers, server), server
	}
	for _, site := range plan.Sites {
		d.sites, servers = append(d.sites, servers[:site.NodeCount]), servers[site.NodeCount:]
	}
	return d, nil
}

func newServer(plan *workload.Plan, node topology.Node) (*server, error) {
	parsedURL, err := url.Parse(node.ClientURL)
	if err != nil {
		return nil, err
	}
	s := &server{Node: node, roundTripsBySite: map[string]time.Duration{}, outages: plan.NodeFaults.FindOutages(node.ID)}
	s.route = link.Route{
		Address:        net.JoinHostPort(parsedURL.Hostname(), cmp.Or(parsedURL.Port(), parsedURL.Scheme)),
		UplinkBlocks:   plan.NodeFaults.FindIntervals(node.ID, func(f workload.Fault) bool { return f.BlocksClients() && !f.OneWay }),
		Refusals:       plan.NodeFaults.FindIntervals(node.ID, workload.FaultKill.Matches),
		DownlinkBlocks: plan.NodeFaults.FindIntervals(node.ID, workload.Fault.BlocksClients),
	}
	for _, site := range plan.Sites {
		s.roundTripsBySite[site.Name] = plan.GetRoundTrip(site.GetLocation(), node)
	}
	return s, nil
}

// resolver answers the lookups of one client, one at a time.
type resolver struct {
	*directory
	home   workload.Site
	random *rand.Rand
}

func (d *directory) newResolver(client workload.Client) resolver {
	return resolver{d, client.Home, rand.New(rand.NewPCG(client.Seed, 0))}
}

// resolve returns the answer at the given time. lastNode is nil before the first connection.
func (r resolver) resolve(now time.Duration, policy workload.ReconnectPolicy, lastNode *topology.Node) []*server {
	return r.listServers(
		func(s *server) bool { return s.outages.FindNext(now).Start+r.ttl > now },
		func(s *server) time.Duration { return r.getRank(s, policy, lastNode) })
}

func (r resolver) getRank(s *server, policy workload.ReconnectPolicy, lastNode *topology.Node) time.Duration {
	roundTrip := s.roundTripsBySite[r.home.Name]
	switch {
	case lastNode == nil:
		return roundTrip
	case policy == workload.ReconnectAny:
		return 0
	case policy == workload.ReconnectSameNode && s.ID == lastNode.ID,
		policy == workload.ReconnectOtherSite && s.Site != lastNode.Site,
		policy == workload.ReconnectOtherRegion && s.Region != r.home.Region:
		return roundTrip - workload.Forever
	default:
		return roundTrip
	}
}

// listServers returns the lowest-ranked listed servers of each site, by rank, with ties shuffled.
func (r resolver) listServers(isListed func(*server) bool, getRank func(*server) time.Duration) []*server {
	type candidate struct {
		server *server
		rank   time.Duration
	}
	sortByRank := func(candidates []candidate) {
		r.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	}
	var candidates []candidate
	for _, site := range r.sites {
		siteStart := len(candidates)
		for _, s := range site {
			if isListed(s) {
				candidates = append(candidates, candidate{s, getRank(s)})
			}
		}
		sortByRank(candidates[siteStart:])
		candidates = candidates[:min(len(candidates), siteStart+maxAnswerNodesPerSite)]
	}
	sortByRank(candidates)
	servers := make([]*server, len(candidates))
	for index, candidate := range candidates {
		servers[index] = candidate.server
	}
	return servers
}
