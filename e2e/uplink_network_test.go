package e2e

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const (
	uplinkServerAddress = "10.1.0.1"
	// The name server has a host of its own, so that a test can cut it off.
	uplinkNameServerIndex = 53
)

// modem is one access link of an uplinkNetwork.
type modem struct {
	megabitsPerSecond float64
	roundTrip         time.Duration
	lossPercent       float64
	// queueDelay is 250 ms if it is 0.
	queueDelay time.Duration
	jitter     *packetnet.Jitter
	// isIPv6 gives the device no IPv4 address. isAbsent leaves it to attachModem.
	isIPv6, isAbsent bool
}

// pathFault changes what happens to a packet to or from the host with serverIndex: 1 to 3 for a node.
type pathFault func(path *packetnet.Path, serverIndex int, isUplink bool)

func dropAll(path *packetnet.Path, _ int, _ bool) { path.LossRate = 1 }
func dropUDP(path *packetnet.Path, serverIndex int, _ bool) {
	if serverIndex != uplinkNameServerIndex {
		path.UDP = &packetnet.Path{LossRate: 1}
	}
}

// uplinkNetwork has an encoder's host with the devices wwan0, wwan1 and so on, and three nodes that
// are 20 ms apart. The first is nearest to the encoder. They are node1.test to node3.test, with an IPv4
// and an IPv6 address each.
type uplinkNetwork struct {
	*packetnet.Network
	t               testing.TB
	modems          []modem
	encoder, server *packetnet.Host
	nodeHosts       map[topology.NodeID]localcluster.Host
	// These are by modem.
	bottlenecks []*packetnet.Bottleneck
	faults      []atomic.Pointer[pathFault]
}

// formatUplinkAddress has 1 as the network of the servers, and 2 as that of the modems.
func formatUplinkAddress(network, index int, isIPv6 bool) netip.Addr {
	if isIPv6 {
		return netip.MustParseAddr(fmt.Sprintf("fd00::%x:%x", network, index))
	}
	return netip.AddrFrom4([4]byte{10, byte(network), 0, byte(index)})
}

func parseUplinkAddress(address netip.Addr) (isModem bool, index int) {
	octets := address.As16()
	return octets[13] == 2, int(octets[15])
}

func newDevice(name string, address netip.Addr) packetnet.Interface {
	return packetnet.Interface{Name: name, Addresses: netip.PrefixFrom(address, address.BitLen())}
}

func startUplinkNetwork(t testing.TB, modems ...modem) *uplinkNetwork {
	testenv.RequireNetworkNamespaces(t)
	n := &uplinkNetwork{t: t, modems: modems, faults: make([]atomic.Pointer[pathFault], len(modems)), nodeHosts: map[topology.NodeID]localcluster.Host{}}
	for _, link := range modems {
		n.bottlenecks = append(n.bottlenecks, &packetnet.Bottleneck{BitsPerSecond: 1e6 * link.megabitsPerSecond, MaxQueueDelay: cmp.Or(link.queueDelay, 250*time.Millisecond)})
	}
	n.Network = packetnet.New(packetnet.Config{FindPath: n.findPath})
	t.Cleanup(n.Close)
	n.encoder = n.addHost()
	for index, link := range modems {
		if !link.isAbsent {
			n.attachModem(index)
		}
	}
	for index, id := range []topology.NodeID{"ams/1", "mil/1", "sto/1"} {
		n.nodeHosts[id] = localcluster.Host{Host: n.addServer(index + 1), Address: formatUplinkAddress(1, index+1, false).String(), Name: fmt.Sprintf("node%d.test", index+1)}
	}
	n.server = n.nodeHosts["ams/1"].Host
	n.serveNames(n.addServer(uplinkNameServerIndex), func(index int, isIPv6 bool) netip.Addr { return formatUplinkAddress(1, index, isIPv6) })
	return n
}

func (n *uplinkNetwork) addHost(devices ...packetnet.Interface) *packetnet.Host {
	host, err := n.AddHost(packetnet.HostConfig{Interfaces: devices, CongestionControl: cmp.Or(os.Getenv("BATON_TEST_CONGESTION_CONTROL"), "cubic")})
	require.NoError(n.t, err)
	return host
}

func (n *uplinkNetwork) addServer(index int) *packetnet.Host {
	return n.addHost(newDevice("eth0", formatUplinkAddress(1, index, false)), newDevice("eth1", formatUplinkAddress(1, index, true)))
}

func (n *uplinkNetwork) attachModem(index int) {
	require.NoError(n.t, n.AddInterfaces(n.encoder, newDevice(fmt.Sprintf("wwan%d", index), formatUplinkAddress(2, index+1, n.modems[index].isIPv6))))
}

// setFault replaces the faults of a modem.
func (n *uplinkNetwork) setFault(modemIndex int, faults ...pathFault) {
	n.faults[modemIndex].Store(new(pathFault(func(path *packetnet.Path, serverIndex int, isUplink bool) {
		for _, fault := range faults {
			fault(path, serverIndex, isUplink)
		}
	})))
}

func (n *uplinkNetwork) findPath(source, destination netip.Addr) packetnet.Path {
	isUplink, modemIndex := parseUplinkAddress(source)
	isDownlink, serverIndex := parseUplinkAddress(destination)
	if isDownlink {
		modemIndex, serverIndex = serverIndex, modemIndex
	}
	if modemIndex--; isUplink == isDownlink {
		return packetnet.Path{Delay: 10 * time.Millisecond}
	}
	link := n.modems[modemIndex]
	path := packetnet.Path{Delay: link.roundTrip / 2, LossRate: link.lossPercent / 100}
	if serverIndex > 1 {
		path.Delay += 10 * time.Millisecond
	}
	if isUplink {
		path.Bottleneck, path.Jitter = n.bottlenecks[modemIndex], link.jitter
	}
	if fault := n.faults[modemIndex].Load(); fault != nil {
		(*fault)(&path, serverIndex, isUplink)
	}
	return path
}

// serveNames answers the queries for nodeINDEX.test that reach host.
func (n *uplinkNetwork) serveNames(host *packetnet.Host, getAddress func(index int, isIPv6 bool) netip.Addr) {
	for _, isIPv6 := range []bool{false, true} {
		var socket net.PacketConn
		require.NoError(n.t, host.Run(func() (err error) {
			socket, err = net.ListenPacket("udp", netip.AddrPortFrom(formatUplinkAddress(1, uplinkNameServerIndex, isIPv6), 53).String())
			return err
		}))
		n.t.Cleanup(func() { socket.Close() })
		go func() {
			for buffer := make([]byte, packetnet.MTU); ; {
				byteCount, source, err := socket.ReadFrom(buffer)
				if err != nil {
					return
				}
				if reply, err := answerQuery(buffer[:byteCount], getAddress); err == nil {
					_, _ = socket.WriteTo(reply, source)
				}
			}
		}()
	}
}

func answerQuery(query []byte, getAddress func(index int, isIPv6 bool) netip.Addr) ([]byte, error) {
	var message dnsmessage.Message
	if err := message.Unpack(query); err != nil {
		return nil, err
	}
	question, index := message.Questions[0], 0
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
	switch _, err := fmt.Sscanf(question.Name.String(), "node%d.test.", &index); {
	case err != nil:
		message.RCode = dnsmessage.RCodeNameError
	case question.Type == dnsmessage.TypeA:
		message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: getAddress(index, false).As4()}}}
	case question.Type == dnsmessage.TypeAAAA:
		message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AAAAResource{AAAA: getAddress(index, true).As16()}}}
	}
	return message.Pack()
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

// newAgentCommand publishes standard input to the stream "news". It bonds the modems if there are several.
// Its own mount namespace gives it the network's name server.
func (n *uplinkNetwork) newAgentCommand(cluster *localcluster.Cluster) *exec.Cmd {
	resolverFile := filepath.Join(n.t.TempDir(), "resolv.conf")
	resolvers := fmt.Sprintf("nameserver %s\nnameserver %s\n", formatUplinkAddress(1, uplinkNameServerIndex, false), formatUplinkAddress(1, uplinkNameServerIndex, true))
	require.NoError(n.t, os.WriteFile(resolverFile, []byte(resolvers), 0o600))
	command := newHostCommand(n.encoder, "unshare", "--mount", "sh", "-ec", `mount --bind "$0" /etc/resolv.conf; exec "$@"`, resolverFile, testenv.BuildBaton(n.t), "publish", "news")
	for index := range n.modems {
		if len(n.modems) > 1 {
			command.Args = append(command.Args, fmt.Sprintf("--interface=wwan%d", index))
		}
	}
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "BATON_SERVER=" + strings.Join(localcluster.ListURLs(cluster.Nodes...), ","),
		"BATON_TOKEN=" + cluster.Token, "BATON_CA_FILE=" + filepath.Join(cluster.Directory, config.CAFileName),
	}
	return command
}
