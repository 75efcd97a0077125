// Package localcluster runs a cluster on this machine, one process per node, with injected latency.
//
// Invariants:
//   - Every listener is on loopback, or in a network namespace of Spec.Hosts.
//   - A node's ports stay reserved until Close, even while the node is dead.
//   - On Linux, no node outlives the process that started it, even if that one is killed.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/node/witnessfile"
)

// TopologyFileName is the file in the cluster's directory that lists its nodes for `baton init`.
const TopologyFileName = "local-topology.yaml"

const (
	tokenLifetime = 365 * 24 * time.Hour
	// requestTimeout bounds one request to a node, which may be paused or starved of CPU.
	requestTimeout = 10 * time.Second
)

// Site is a group of nodes named Name/1, Name/2 and so on.
type Site struct {
	Name      string
	Region    string
	NodeCount int
	// JoinsLater gives the nodes their files, but leaves them stopped and out of the initial map.
	JoinsLater bool
}

// Spec describes a local cluster.
type Spec struct {
	// Directory holds credentials, configuration, logs and data. Those of an earlier run are reused.
	Directory string
	// Executable is the baton binary. It defaults to this process's.
	Executable string
	Sites      []Site
	// GetRoundTrip, if not nil, returns the latency to inject between nodes of different sites.
	GetRoundTrip func(a, b topology.Node) time.Duration
	ClientTLS    bool
	// Hosts gives nodes their own network namespaces. It requires ClientTLS.
	Hosts map[topology.NodeID]Host
	// DirectIngest opens an RTMP and an SRT listener on each node.
	DirectIngest bool
	// Configure, if not nil, edits the configuration of each node.
	Configure func(*config.Node)
	// OmitsDefaultSettings lets an Executable of another commit use its own defaults, and spares it unknown keys.
	OmitsDefaultSettings bool
}

// Cluster is a running local cluster.
type Cluster struct {
	// Token allows everything.
	Token string
	// Keyring issues other tokens.
	Keyring *auth.Keyring
	// Nodes is in the order of Spec.Sites.
	Nodes []*Node
	// TLS verifies the nodes' client certificates, and HTTPClient uses it.
	TLS        *tls.Config
	HTTPClient *http.Client
	// Directory is the absolute form of Spec.Directory.
	Directory string

	directoryLock io.Closer
}

// Start starts every node, and returns once all are ready. The caller must call Close.
func Start(ctx context.Context, spec Spec) (*Cluster, error) {
	cluster, err := openDirectory(spec.Directory)
	if err != nil {
		return nil, err
	}
	cluster.removeManifest()
	err = cluster.provisionNodes(spec)
	if err == nil {
		cluster.linkWitnesses()
		err = cluster.startNodes(ctx)
	}
	if err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

// Close kills every node that the cluster started, and waits for them. It deletes no data.
func (c *Cluster) Close() {
	var group sync.WaitGroup
	for _, node := range c.Nodes {
		group.Go(func() {
			_ = node.Kill() // It fails only if the node is not running.
			node.ports.Release()
			removeLinkedWitness(witnessfile.GetPath(node.DataDirectory))
		})
	}
	group.Wait()
	c.HTTPClient.CloseIdleConnections()
	if c.directoryLock != nil {
		c.removeManifest()
		c.directoryLock.Close()
		c.directoryLock = nil
	}
}

// FindNode returns the node with the given ID, or nil.
func (c *Cluster) FindNode(id topology.NodeID) *Node {
	for _, node := range c.Nodes {
		if node.ID == id {
			return node
		}
	}
	return nil
}

// ListURLs returns the client URL of each of nodes.
func ListURLs(nodes ...*Node) []string {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, node.URL)
	}
	return urls
}

func openDirectory(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	err = os.MkdirAll(directory, 0o700)
	if err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(directory, "cluster.lock"))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another local cluster may be using: %w", directory, err)
	}
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	cluster := &Cluster{Directory: directory, TLS: tlsConfig, directoryLock: lock}
	cluster.HTTPClient = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DialContext: cluster.dialFromOwnHost}}
	return cluster, nil
}

func (c *Cluster) provisionNodes(spec Spec) (err error) {
	if spec.Executable == "" {
		spec.Executable, err = os.Executable()
		if err != nil {
			return err
		}
	}
	var earlier config.Topology
	_, err = os.Stat(filepath.Join(c.Directory, config.InitialMapFileName))
	if err == nil {
		err := config.LoadFile(filepath.Join(c.Directory, TopologyFileName), &earlier)
		if err != nil {
			return fmt.Errorf("%s holds a cluster that is not a local one: %w", c.Directory, err)
		}
	}
	err = c.createNodes(spec, earlier.ListNodes())
	if err != nil {
		return err
	}
	err = c.writeClusterFiles(spec, len(earlier.Nodes) == 0)
	if err != nil {
		return err
	}
	for _, node := range c.Nodes {
		err := node.writeConfiguration(spec)
		if err != nil {
			return err
		}
	}
	return c.loadCredentials()
}

// createNodes reserves ports for the nodes of spec. Shards are assigned by name and region, so if
// the directory has earlier nodes, they must be the same.
func (c *Cluster) createNodes(spec Spec, earlierNodes []topology.Node) error {
	earlierByID := map[topology.NodeID]topology.Node{}
	for _, node := range earlierNodes {
		earlierByID[node.ID] = node
	}
	for _, site := range spec.Sites {
		for index := range site.NodeCount {
			member := topology.Node{ID: topology.NodeID(fmt.Sprintf("%s/%d", site.Name, index+1)), Site: site.Name, Region: cmp.Or(site.Region, site.Name)}
			earlier := earlierByID[member.ID]
			if len(earlierNodes) > 0 && earlier.Region != member.Region {
				return fmt.Errorf("%s holds a cluster that has no local node %s in region %q: use the same sites or another directory", c.Directory, member.ID, member.Region)
			}
			ports, err := ReservePorts(earlier.PeerAddress)
			if err != nil {
				return err
			}
			node := newNode(c, spec, member, ports)
			node.joinsLater = site.JoinsLater
			c.Nodes = append(c.Nodes, node)
		}
	}
	if len(earlierNodes) > len(c.Nodes) {
		return fmt.Errorf("%s holds a cluster of %d nodes, not %d: use the same sites or another directory", c.Directory, len(earlierNodes), len(c.Nodes))
	}
	return nil
}

func (c *Cluster) writeClusterFiles(spec Spec, isNew bool) error {
	initial, all := describeTopology(c.listInitialNodes()), describeTopology(c.Nodes)
	err := cmp.Or(all.Validate(), initial.Validate())
	if err != nil {
		return err
	}
	err = provision.WriteYAML(filepath.Join(c.Directory, TopologyFileName), all)
	if err != nil {
		return err
	}
	if isNew {
		err := provision.CreateSecrets(c.Directory)
		if err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(c.Nodes, (*Node).hasDataDirectory) {
		if !spec.OmitsDefaultSettings { // An earlier release refuses the value.
			initial.MinRelease = topology.CurrentRelease
		}
		err := provision.WriteBootstrapFiles(c.Directory, initial)
		if err != nil {
			return err
		}
	}
	// The initial map of an earlier run is replaced, because a port may have changed.
	err = provision.WriteYAML(filepath.Join(c.Directory, config.InitialMapFileName), initial)
	if err != nil {
		return err
	}
	err = provision.WriteCluster(c.Directory, all)
	if err != nil {
		return err
	}
	return c.adoptDataDirectories()
}

// adoptDataDirectories marks the data directories that have no cluster ID. They are inside the cluster's directory.
func (c *Cluster) adoptDataDirectories() error {
	clusterID, err := config.ReadClusterID(c.Directory)
	if err != nil {
		return err
	}
	for _, node := range c.Nodes {
		storedIDs, err := config.ListClusterMarkers(node.DataDirectory)
		if err == nil && len(storedIDs) == 0 && node.hasDataDirectory() {
			err = provision.WriteFile(filepath.Join(node.DataDirectory, config.ClusterMarkerPrefix+clusterID.Value), nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) hasDataDirectory() bool {
	_, err := os.Stat(n.DataDirectory)
	return err == nil
}

func (c *Cluster) listInitialNodes() []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.joinsLater })
}

func describeTopology(nodes []*Node) *config.Topology {
	var members []topology.Node
	for _, node := range nodes {
		members = append(members, node.Node)
	}
	return config.NewTopology(members)
}

func (c *Cluster) loadCredentials() error {
	authorities, err := os.ReadFile(filepath.Join(c.Directory, config.CAFileName))
	if err != nil {
		return err
	}
	c.TLS.RootCAs.AppendCertsFromPEM(authorities)
	var keys auth.Keys
	err = config.LoadFile(filepath.Join(c.Directory, config.SigningKeysFileName), &keys)
	if err != nil {
		return err
	}
	c.Keyring = auth.NewKeyring(keys)
	c.Token, err = c.Keyring.IssueToken([]string{auth.AllStreams}, []auth.Action{auth.ActionAdmin}, time.Now().Add(tokenLifetime))
	return err
}

func (c *Cluster) startNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute+time.Duration(len(c.Nodes))*time.Second)
	defer cancel()
	for _, node := range c.listInitialNodes() {
		err := errors.Join(context.Cause(ctx), node.Start())
		if err != nil {
			return err
		}
	}
	for _, node := range c.listInitialNodes() {
		err := node.WaitUntilReady(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

// getCPUShare returns the CPU count of one node. Idle scheduler threads spin, so more than a fair
// share wastes CPU; with fewer than three, a busy node's control traffic waits behind its media.
func (c *Cluster) getCPUShare() int { return max(3, runtime.GOMAXPROCS(0)/len(c.Nodes)) }
