package prepare

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/workload"
)

const (
	// DefaultFirstPort is the default of Hosts.FirstPort.
	DefaultFirstPort = 7000

	allNodes workload.Selector = "*"
)

// Hosts is the hosts file, which assigns machines to the parts of a workload.
type Hosts struct {
	// Servers lists the hosts among which the nodes of each selector are divided, in order.
	Servers map[workload.Selector][]string `yaml:"servers"`
	// Load lists the hosts among which the clients of each home are divided.
	Load map[workload.Selector][]string `yaml:"load"`
	// FirstPort is the peer port of a host's first node. Each node takes two consecutive ports.
	FirstPort int `yaml:"first_port"`
}

// Validate checks the host names, which become directory names.
func (h *Hosts) Validate() error {
	if len(h.Servers) == 0 || len(h.Load) == 0 {
		return errors.New("expected at least one entry in each of servers and load")
	}
	for _, group := range []map[workload.Selector][]string{h.Servers, h.Load} {
		for selector, hosts := range group {
			if len(hosts) == 0 || slices.ContainsFunc(hosts, func(host string) bool { return !config.IsHost(host) }) {
				return fmt.Errorf("the hosts of %q are %q, expected DNS names or IP addresses without a port", selector, hosts)
			}
		}
	}
	return nil
}

// assignNodes returns nodes with their addresses.
func (h *Hosts) assignNodes(nodes []topology.Node) ([]topology.Node, error) {
	nodes = slices.Clone(nodes)
	indexesBySelector, err := groupBySelector("servers", h.Servers, nodes)
	if err != nil {
		return nil, err
	}
	nodeCounts := map[string]int{}
	for _, selector := range slices.Sorted(maps.Keys(h.Servers)) {
		hosts, indexes := h.Servers[selector], indexesBySelector[selector]
		if len(hosts) > len(indexes) {
			return nil, fmt.Errorf("servers: %q has %d hosts, but only %d nodes", selector, len(hosts), len(indexes))
		}
		for rank, index := range indexes {
			host := hosts[rank*len(hosts)/len(indexes)]
			port := h.FirstPort + 2*nodeCounts[host]
			nodeCounts[host]++
			nodes[index].PeerAddress = net.JoinHostPort(host, strconv.Itoa(port))
			nodes[index].ClientURL = "https://" + net.JoinHostPort(host, strconv.Itoa(port+1))
		}
	}
	return nodes, nil
}

// validateLoad checks that every stream has exactly one group of load hosts.
func (h *Hosts) validateLoad(plan *workload.Plan) error {
	var homes []topology.Node
	for _, stream := range plan.Streams {
		homes = append(homes, stream.Home.GetLocation())
	}
	_, err := groupBySelector("load", h.Load, homes)
	return err
}

// groupBySelector returns the indexes of the locations that each selector matches. Each location
// must match exactly one selector, and each selector at least one location.
func groupBySelector(key string, group map[workload.Selector][]string, locations []topology.Node) (map[workload.Selector][]int, error) {
	selectors, indexes := slices.Sorted(maps.Keys(group)), map[workload.Selector][]int{}
	for index, location := range locations {
		matches := slices.DeleteFunc(slices.Clone(selectors), func(selector workload.Selector) bool { return !selector.Matches(location) })
		if len(matches) != 1 {
			return nil, fmt.Errorf("%s: site %q matches the entries %q, expected exactly one", key, location.Site, matches)
		}
		indexes[matches[0]] = append(indexes[matches[0]], index)
	}
	for _, selector := range selectors {
		if indexes[selector] == nil {
			return nil, fmt.Errorf("%s: the workload has nothing to run in %q", key, selector)
		}
	}
	return indexes, nil
}
