package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/faults"
)

const (
	conditionsFileName    = "conditions.json"
	sharedDiskFileName    = "shared-disk"
	readinessPollInterval = 25 * time.Millisecond
)

// Node controls one node across its restarts. Its methods are safe for concurrent use.
type Node struct {
	topology.Node
	URL string
	// RTMPURL and SRTURL are served with Spec.DirectIngest. RTMPURL is RTMPS with Spec.ClientTLS.
	RTMPURL, SRTURL string
	// DebugURL serves /debug/pprof/.
	DebugURL string
	// Directory holds the node's configuration and credentials, LogFile and DataDirectory.
	Directory     string
	DataDirectory string
	LogFile       string
	// Command starts the node, with its injected conditions, from any working directory.
	Command []string

	cluster    *Cluster
	host       Host
	ports      PortBlock
	joinsLater bool
	roundTrips map[topology.NodeID]time.Duration

	throttleTarget throttleTarget

	mutex sync.Mutex
	// process is nil while the node is not running.
	process             *process
	exitedUsage         Usage
	unexpectedExitCount int
}

func newNode(cluster *Cluster, spec Spec, member topology.Node, ports PortBlock) *Node {
	host := spec.Hosts[member.ID]
	member.PeerAddress, member.ClientURL = host.formatAddress(ports, peerPort), "http://"+host.formatAddress(ports, clientPort)
	rtmpScheme := "rtmp://"
	if spec.ClientTLS {
		member.ClientURL, rtmpScheme = "https://"+host.formatAddress(ports, clientPort), "rtmps://"
	}
	directory := provision.GetNodeDirectory(cluster.Directory, member.ID)
	return &Node{
		Node:          member,
		URL:           member.ClientURL,
		RTMPURL:       rtmpScheme + host.formatAddress(ports, mediaPort) + "/live",
		SRTURL:        "srt://" + host.formatAddress(ports, mediaPort),
		DebugURL:      "http://" + ports.getAddress(debugPort),
		Directory:     directory,
		DataDirectory: filepath.Join(directory, config.DefaultNode().DataDirectory),
		LogFile:       filepath.Join(directory, "node.log"),
		Command:       host.wrapCommand(spec.Executable, "node", "--config", filepath.Join(directory, config.NodeFileName)),
		host:          host,
		cluster:       cluster,
		ports:         ports,
	}
}

func (n *Node) writeConfiguration(spec Spec) error {
	settings := config.DefaultNode()
	settings.MaxCPUCount = n.cluster.getCPUShare()
	settings.Peer.Listen = n.PeerAddress
	settings.Client.Listen, settings.Client.PlainHTTP = n.host.formatAddress(n.ports, clientPort), !spec.ClientTLS
	settings.Debug = config.Debug{Listen: n.ports.getAddress(debugPort), ConditionsFile: conditionsFileName}
	if address := n.host.formatAddress(n.ports, mediaPort); spec.DirectIngest && spec.ClientTLS {
		settings.Direct = config.Direct{RTMPSListen: address, SRTListen: address}
	} else if spec.DirectIngest {
		settings.Direct = config.Direct{RTMPListen: address, SRTListen: address}
	}
	if spec.Configure != nil {
		spec.Configure(&settings)
	}
	data, err := yaml.Marshal(settings)
	if spec.OmitsDefaultSettings {
		data, err = marshalChangedSettings(settings)
	}
	if err != nil {
		return err
	}
	err = provision.WriteFile(filepath.Join(n.Directory, config.NodeFileName), data)
	if err != nil {
		return err
	}
	n.roundTrips = map[topology.NodeID]time.Duration{}
	for _, peer := range n.cluster.Nodes {
		if spec.GetRoundTrip != nil && peer.Site != n.Site {
			n.roundTrips[peer.ID] = spec.GetRoundTrip(n.Node, peer.Node)
		}
	}
	return n.SetConditions(faults.Conditions{})
}

// SetConditions replaces the node's injected conditions, for this run and later ones. Nil
// RoundTrips stands for those of the Spec. A running node has applied them when the call returns,
// and a paused one when Resume returns.
func (n *Node) SetConditions(conditions faults.Conditions) error {
	if conditions.RoundTrips == nil {
		conditions.RoundTrips = n.roundTrips
	}
	if conditions.SharedDiskBitsPerSecond != 0 {
		conditions.SharedDiskFile = filepath.Join(n.cluster.Directory, sharedDiskFileName)
	}
	data, err := json.Marshal(conditions)
	if err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	err = provision.WriteFile(filepath.Join(n.Directory, conditionsFileName), data)
	if err != nil || n.process == nil {
		return err
	}
	n.process.hasStaleConditions = true
	return n.reloadConditions()
}

// reloadConditions requires the mutex.
func (n *Node) reloadConditions() error {
	if n.process.isPaused || !n.process.hasStaleConditions {
		return nil
	}
	n.process.hasStaleConditions = false
	_, err := sendRequest(context.Background(), n.cluster.HTTPClient, http.MethodPost, n.DebugURL+"/debug/conditions/reload", "")
	// A starting node listens before it reads the file, so one that refuses has yet to read it.
	if errors.Is(err, syscall.ECONNREFUSED) || n.process.isExitExpected {
		return nil
	}
	return err
}

// WaitUntilReady waits until /readyz succeeds. It fails if the node exits or ctx ends.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	var lastErr error
	for {
		_, err := sendRequest(ctx, n.cluster.HTTPClient, http.MethodGet, n.URL+"/readyz", n.cluster.Token)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastErr == nil { // A request that ctx has cut short does not tell the reason.
			lastErr = err
		}
		if n.GetPID() == 0 {
			return fmt.Errorf("node %s exited before it was ready; its log ends with:\n%s", n.ID, n.ReadLogTail())
		}
		select {
		case <-time.After(readinessPollInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait until node %s is ready: %w: %w", n.ID, context.Cause(ctx), lastErr)
		}
	}
}

// ReadMetrics returns the samples of the current run as FetchMetrics does.
func (n *Node) ReadMetrics(ctx context.Context) (map[string]float64, error) {
	return FetchMetrics(ctx, n.cluster.HTTPClient, n.URL, n.cluster.Token)
}

// FetchMetrics returns the samples of the node at baseURL. A name maps to the sum over its labels,
// and each labelled series is also present under its full key, such as name_bucket{le="0.05"}.
func FetchMetrics(ctx context.Context, httpClient *http.Client, baseURL, token string) (map[string]float64, error) {
	body, err := sendRequest(ctx, httpClient, http.MethodGet, baseURL+"/metrics", token)
	if err != nil {
		return nil, err
	}
	samples := map[string]float64{}
	for line := range strings.Lines(body) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		valueStart := strings.LastIndexByte(line, ' ') + 1
		value, err := strconv.ParseFloat(strings.TrimSpace(line[valueStart:]), 64)
		if err != nil {
			return nil, fmt.Errorf("parse the metrics of %s: %w", baseURL, err)
		}
		series := strings.TrimSpace(line[:valueStart])
		samples[series] = value
		if name, _, hasLabels := strings.Cut(series, "{"); hasLabels {
			samples[name] += value
		}
	}
	return samples, nil
}

func sendRequest(ctx context.Context, httpClient *http.Client, method, url, token string) (body string, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Close = true // A pooled connection could belong to an earlier run of the node.
	response, err := httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s %s: %s: %s", method, url, response.Status, strings.TrimSpace(string(data)))
	}
	return string(data), err
}
