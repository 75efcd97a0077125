package e2e

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// modem is one access link of an uplinkNetwork.
type modem struct {
	megabitsPerSecond float64
	roundTrip         time.Duration
	lossPercent       float64
	// queueDelay is 250 ms if it is 0.
	queueDelay time.Duration
	jitter     *packetnet.Jitter
}

// uplinkNetwork has an encoder's host with the devices wwan0, wwan1 and so on, and three nodes that
// are 20 ms apart. The first is nearest to the encoder.
type uplinkNetwork struct {
	encoder, server *packetnet.Host
	nodeHosts       map[topology.NodeID]localcluster.Host
	// These are by modem.
	isDown      []atomic.Bool
	bottlenecks []*packetnet.Bottleneck
	// udpPath, if set, replaces the path of the encoder's UDP packets.
	udpPath atomic.Pointer[packetnet.Path]
}

const uplinkServerAddress = "10.1.0.1"

func startUplinkNetwork(t testing.TB, modems ...modem) *uplinkNetwork {
	testenv.RequireNetworkNamespaces(t)
	n := &uplinkNetwork{isDown: make([]atomic.Bool, len(modems)), nodeHosts: map[topology.NodeID]localcluster.Host{}}
	var devices []packetnet.Interface
	for index, link := range modems {
		devices = append(devices, packetnet.Interface{Name: fmt.Sprintf("wwan%d", index), Addresses: netip.MustParsePrefix(fmt.Sprintf("10.2.%d.1/32", index))})
		n.bottlenecks = append(n.bottlenecks, &packetnet.Bottleneck{BitsPerSecond: 1e6 * link.megabitsPerSecond, MaxQueueDelay: cmp.Or(link.queueDelay, 250*time.Millisecond)})
	}
	network := packetnet.New(packetnet.Config{FindPath: func(source, destination netip.Addr) packetnet.Path {
		encoder, node := source, destination
		if source.As4()[1] == 1 {
			encoder, node = destination, source
		}
		if encoder.As4()[1] == 1 {
			return packetnet.Path{Delay: 10 * time.Millisecond}
		}
		index := encoder.As4()[2]
		path := packetnet.Path{Delay: modems[index].roundTrip / 2, LossRate: modems[index].lossPercent / 100}
		if node.As4()[3] > 1 {
			path.Delay += 10 * time.Millisecond
		}
		if n.isDown[index].Load() {
			path.LossRate = 1
		} else if source == encoder {
			path.Bottleneck, path.Jitter, path.UDP = n.bottlenecks[index], modems[index].jitter, n.udpPath.Load()
		}
		return path
	}})
	t.Cleanup(network.Close)
	addHost := func(devices ...packetnet.Interface) *packetnet.Host {
		host, err := network.AddHost(packetnet.HostConfig{Interfaces: devices, CongestionControl: "cubic"})
		require.NoError(t, err)
		return host
	}
	n.encoder = addHost(devices...)
	for index, id := range []topology.NodeID{"ams/1", "mil/1", "sto/1"} {
		address := fmt.Sprintf("10.1.0.%d", index+1)
		n.nodeHosts[id] = localcluster.Host{Host: addHost(packetnet.Interface{Name: "eth0", Addresses: netip.MustParsePrefix(address + "/32")}), Address: address}
	}
	n.server = n.nodeHosts["ams/1"].Host
	return n
}

func (n *uplinkNetwork) configureCluster(spec *localcluster.Spec) {
	spec.Sites, spec.Hosts, spec.ClientTLS, spec.GetRoundTrip = spec.Sites[:len(n.nodeHosts)], n.nodeHosts, true, nil
}

func newHostCommand(host *packetnet.Host, arguments ...string) *exec.Cmd {
	arguments = host.WrapCommand(arguments...)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.SysProcAttr = localcluster.NewChildAttributes()
	return command
}

// newAgentCommand publishes standard input to the stream "news" over all modems.
func (n *uplinkNetwork) newAgentCommand(t testing.TB, cluster *localcluster.Cluster) *exec.Cmd {
	command := newHostCommand(n.encoder, testenv.BuildBaton(t), "publish", "news")
	for index := range n.isDown {
		command.Args = append(command.Args, fmt.Sprintf("--interface=wwan%d", index))
	}
	command.Env = append(os.Environ(), "BATON_SERVER="+strings.Join(localcluster.ListURLs(cluster.Nodes...), ","),
		"BATON_TOKEN="+cluster.Token, "BATON_CA_FILE="+filepath.Join(cluster.Directory, config.CAFileName))
	return command
}

func TestAgentContinuesOnEitherInterface(t *testing.T) {
	t.Parallel()
	network := startUplinkNetwork(t, modem{megabitsPerSecond: 10, roundTrip: 40 * time.Millisecond}, modem{megabitsPerSecond: 10, roundTrip: 60 * time.Millisecond, lossPercent: 1})
	cluster := startCluster(t, network.configureCluster)
	network.isDown[0].Store(true) // That is the system's route.
	agent := startProcess(t, network.newAgentCommand(t, cluster.Cluster))
	const partBytes = 300_000
	data := generateRandomBytes(3 * partBytes)
	for index := range 3 {
		network.isDown[1-index%2].Store(false)
		network.isDown[index%2].Store(true)
		agent.writeInput(data[index*partBytes:][:partBytes])
		cluster.waitForCommit(cluster.Nodes[0], "news", (index+1)*partBytes)
	}
	agent.requireSuccess()
	_, stored := cluster.sendRequest(cluster.Nodes[0], "GET", "/v1/streams/news/data")
	requireEqualBytes(t, data, stored)
}
