package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strings"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const (
	// maxNameBytes is the limit of a certificate's common name.
	maxNameBytes   = 64
	namePartSyntax = `[\pL\pN][\pL\pM\pN ._'-]*`
)

var (
	nodeNamePattern = regexp.MustCompile(`^` + namePartSyntax + `/` + namePartSyntax + `$`)
	hostnamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)
)

// Topology lists the nodes of a cluster. It is the input of `baton init`, and the format of a
// node's initial map file.
type Topology struct {
	// ClientHostnames are added to every node's certificate, for a DNS name that resolves to many.
	ClientHostnames []string `yaml:"client_hostnames,omitempty"`
	// MinRelease is the release that created the cluster, or 0 before release 4. It applies only in an initial map.
	MinRelease topology.Release `yaml:"min_release,omitempty"`
	Nodes      []TopologyNode   `yaml:"nodes"`
}

// TopologyNode describes one node.
type TopologyNode struct {
	// Name is SITE/ID.
	Name string `yaml:"name"`
	// Region defaults to the site.
	Region string `yaml:"region"`
	// Host gives PeerAddress and ClientURL their defaults.
	Host        string `yaml:"host,omitempty"`
	PeerAddress string `yaml:"peer_address"`
	ClientURL   string `yaml:"client_url"`
}

// NewTopology returns the topology whose ListNodes returns nodes.
func NewTopology(nodes []topology.Node) *Topology {
	var result Topology
	for _, node := range nodes {
		result.Nodes = append(result.Nodes, TopologyNode{Name: string(node.ID), Region: node.Region, PeerAddress: node.PeerAddress, ClientURL: node.ClientURL})
	}
	return &result
}

// BuildInitialMap returns version 1 of the cluster's map.
func (t *Topology) BuildInitialMap() *topology.Map {
	return topology.NewMap(t.ListNodes(), topology.DefaultShardCount).WithMinRelease(t.MinRelease)
}

// ListNodes returns the nodes in file order, with defaults applied.
func (t *Topology) ListNodes() []topology.Node {
	var nodes []topology.Node
	for _, entry := range t.Nodes {
		site, _, _ := strings.Cut(entry.Name, "/")
		nodes = append(nodes, topology.Node{
			ID:          topology.NodeID(entry.Name),
			Site:        site,
			Region:      cmp.Or(entry.Region, site),
			PeerAddress: cmp.Or(entry.PeerAddress, net.JoinHostPort(entry.Host, defaultPeerPort)),
			ClientURL:   cmp.Or(strings.TrimSuffix(entry.ClientURL, "/"), "https://"+net.JoinHostPort(entry.Host, defaultClientPort)),
		})
	}
	return nodes
}

// Validate is ValidateNodes, and checks that the nodes can form a new cluster.
func (t *Topology) Validate() error {
	err := t.ValidateNodes()
	if err != nil {
		return err
	}
	if t.MinRelease > topology.CurrentRelease {
		return fmt.Errorf("min_release=%d is above release %d of this program", t.MinRelease, topology.CurrentRelease)
	}
	if siteCount := (&topology.Map{Nodes: t.ListNodes()}).CountActiveSites(); siteCount < topology.MinSiteCount {
		return fmt.Errorf("nodes are in %d sites, but a cluster needs at least %d to survive the loss of one", siteCount, topology.MinSiteCount)
	}
	return nil
}

// ValidateNodes checks that the nodes are well formed and distinct.
func (t *Topology) ValidateNodes() error {
	if len(t.Nodes) == 0 {
		return errors.New("nodes is empty, expected the nodes of the cluster")
	}
	for index, hostname := range t.ClientHostnames {
		if !IsHost(strings.TrimPrefix(hostname, "*.")) {
			return fmt.Errorf("client_hostnames[%d] is %q, expected a DNS name or an IP address", index, hostname)
		}
	}
	indexByIdentity, regionBySite := map[string]int{}, map[string]string{}
	for index, node := range t.ListNodes() {
		err := ValidateNode(node)
		if err != nil {
			return fmt.Errorf("nodes[%d]: %w", index, err)
		}
		for _, identity := range []string{"name " + string(node.ID), "peer_address " + node.PeerAddress} {
			if earlierIndex, found := indexByIdentity[identity]; found {
				return fmt.Errorf("nodes[%d] and nodes[%d] both have the %s", earlierIndex, index, identity)
			}
			indexByIdentity[identity] = index
		}
		if region, found := regionBySite[node.Site]; found && region != node.Region {
			return fmt.Errorf("nodes[%d]: site %q is in both region %q and region %q", index, node.Site, region, node.Region)
		}
		regionBySite[node.Site] = node.Region
	}
	return nil
}

// IsNodeName reports whether name is a valid SITE/ID.
func IsNodeName(name string) bool {
	return len(name) <= maxNameBytes && nodeNamePattern.MatchString(name)
}

// ValidateNode checks the name and the addresses of node.
func ValidateNode(node topology.Node) error {
	if !IsNodeName(string(node.ID)) {
		return fmt.Errorf("name is %.80q, expected SITE/ID such as ams/1, of at most %d bytes", node.ID, maxNameBytes)
	}
	err := validateAddress("peer_address", node.PeerAddress)
	if err != nil {
		return err
	}
	if host, _, _ := net.SplitHostPort(node.PeerAddress); !IsHost(host) {
		return fmt.Errorf("host is %q, expected a DNS name or an IP address without a port", host)
	}
	parsed, err := url.Parse(node.ClientURL)
	if err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || !IsHost(parsed.Hostname()) || node.ClientURL != parsed.Scheme+"://"+parsed.Host {
		return fmt.Errorf("client_url is %q, expected https://HOST:PORT", node.ClientURL)
	}
	if parsed.Scheme == "http" && !IsLoopback(parsed.Host) {
		return fmt.Errorf("client_url is %q, but http requires a loopback HOST:PORT", node.ClientURL)
	}
	return nil
}

// IsHost reports whether host is a DNS name or an IP address.
func IsHost(host string) bool { return hostnamePattern.MatchString(host) || net.ParseIP(host) != nil }
