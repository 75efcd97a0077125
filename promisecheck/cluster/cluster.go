// Package cluster installs a cluster as docs/operations.md describes, with one network namespace
// per node, and injects faults. It uses only the executable, so it can install an older release.
package cluster

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/promisecheck/history"
)

// Topologies list nodes as REGION:SITE/ID.
var Topologies = [][]string{
	{"west:ams/1", "south:mil/1", "north:sto/1", "iberia:mad/1", "east:ist/1"},
	{"west:ams/1", "south:mil/1", "north:sto/1"},
	{"west:ams/1", "west:ams/2", "west:lon/1", "south:mil/1", "south:mil/2", "south:rom/1", "north:sto/1", "north:osl/1"},
}

// LargeTopology has 15 nodes, the most that clientIndex allows, in seven sites of four regions.
var LargeTopology = []string{
	"west:ams/1", "west:ams/2", "west:ams/3", "west:lon/1", "west:lon/2", "south:mil/1", "south:mil/2", "south:rom/1",
	"south:rom/2", "north:sto/1", "north:sto/2", "north:osl/1", "north:osl/2", "east:ist/1", "east:ist/2",
}

// Cluster is a set of running nodes, and a host for their clients.
type Cluster struct {
	Nodes []*Node
	// Token allows everything.
	Token      string
	CAFile     string
	ClientHost *packetnet.Host
	// UplinkHost is a client host behind a slow link.
	UplinkHost *packetnet.Host
	// HTTPClient connects from ClientHost.
	HTTPClient *http.Client

	history *history.History
	network *network
}

// Install creates the files and hosts of a cluster in directory. The caller must call Close.
func Install(directory, executable string, topology []string, record *history.History) (c *Cluster, err error) {
	c = &Cluster{history: record, network: newNetwork(), CAFile: filepath.Join(directory, "cluster", "ca.crt")}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	c.ClientHost, err = c.network.addHost(clientIndex)
	if err != nil {
		return c, err
	}
	c.UplinkHost, err = c.network.addHost(uplinkIndex)
	if err != nil {
		return c, err
	}
	topologyText := "nodes:\n"
	for index, entry := range topology {
		node := &Node{index: index, Executable: executable, history: record, URL: fmt.Sprintf("https://%s:7443", getAddress(index))}
		node.region, node.Name, _ = strings.Cut(entry, ":")
		node.site, _, _ = strings.Cut(node.Name, "/")
		node.directory = filepath.Join(directory, "cluster", "nodes", node.Name)
		node.Host, err = c.network.addHost(index)
		if err != nil {
			return c, err
		}
		c.Nodes = append(c.Nodes, node)
		topologyText += fmt.Sprintf("  - {name: %s, region: %s, host: %s}\n", node.Name, node.region, getAddress(index))
	}
	c.network.setDelays(c.Nodes)
	writeErr := os.WriteFile(filepath.Join(directory, "topology.yaml"), []byte(topologyText), 0o600)
	if writeErr != nil {
		return c, writeErr
	}
	_, runErr := runCommand(directory, executable, "init", "--topology", "topology.yaml")
	if runErr != nil {
		return c, runErr
	}
	c.Token, err = runCommand(directory, executable, "token", "--stream", "*", "--action", "admin")
	if err != nil {
		return c, err
	}
	authority, err := os.ReadFile(c.CAFile)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(authority)
	c.HTTPClient = newHTTPClient(c.ClientHost, authorities)
	for _, node := range c.Nodes {
		node.localClient = newHTTPClient(node.Host, authorities)
	}
	return c, err
}

// newHTTPClient reuses no connection, so net/http never repeats a request.
func newHTTPClient(host *packetnet.Host, authorities *x509.CertPool) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: host.DialContext, DisableKeepAlives: true,
		TLSClientConfig: &tls.Config{RootCAs: authorities}, TLSHandshakeTimeout: 5 * time.Second,
	}}
}

func runCommand(directory string, arguments ...string) (string, error) {
	var errorOutput strings.Builder
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stderr = directory, &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("run %v: %w: %s", arguments, err, &errorOutput)
	}
	return strings.TrimSpace(string(output)), nil
}

func getAddress(index int) netip.Addr { return netip.AddrFrom4([4]byte{10, 1, byte(index), 1}) }

// Start starts every node with extraSettings appended to its baton.yaml, and waits until all are ready.
func (c *Cluster) Start(extraSettings string) (err error) {
	for _, node := range c.Nodes {
		node.writeFile("baton.yaml", baseSettings+extraSettings)
		node.writeFile("conditions.json", "{}")
		node.start()
	}
	for _, node := range c.Nodes {
		isReady := node.waitUntilReady()
		if !isReady {
			return errors.New(strings.Join(c.history.NodeFailures, "\n"))
		}
	}
	return nil
}

// Close kills the nodes, and deletes their data but not their logs.
func (c *Cluster) Close() {
	for _, node := range c.Nodes {
		node.kill()
		node.removeDirectories(dataDirectory, snapshotDirectory, witnessDirectory)
	}
	c.network.Close()
}

// Call sends a request without a body, and decodes the JSON reply. It returns the status code, or 0
// if there was no complete reply.
func (c *Cluster) Call(ctx context.Context, node *Node, method, path string, reply any) int {
	response, err := c.Open(ctx, node, method, path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || len(body) > 0 && json.Unmarshal(body, reply) != nil {
		return 0
	}
	return response.StatusCode
}

// Open sends a request with Token from ClientHost.
func (c *Cluster) Open(ctx context.Context, node *Node, method, path string) (*http.Response, error) {
	return c.OpenWithClient(ctx, c.HTTPClient, node, method, path)
}

// NewPlayerClient returns a client on ClientHost that reuses its connections, without which it could not load five parts per second.
func (c *Cluster) NewPlayerClient() *http.Client {
	transport := c.HTTPClient.Transport.(*http.Transport).Clone()
	transport.DisableKeepAlives = false
	return &http.Client{Transport: transport}
}

// OpenWithClient is Open with another client than HTTPClient.
func (c *Cluster) OpenWithClient(ctx context.Context, client *http.Client, node *Node, method, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, node.URL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	return client.Do(request)
}

// PrepareQUIC returns a new UDP socket on ClientHost, and what else a QUIC connection to node needs.
func (c *Cluster) PrepareQUIC(node *Node) (packets net.PacketConn, address net.Addr, config *tls.Config) {
	PanicOnError(c.ClientHost.Run(func() (err error) {
		packets, err = net.ListenPacket("udp4", ":0")
		return err
	}))
	host := getAddress(node.index)
	config = c.HTTPClient.Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = host.String()
	return packets, net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, 7443)), config
}
