package e2e

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/protocol"
)

const uplinkPartBytes = 200_000

var (
	wifi     = modem{megabitsPerSecond: 20, roundTrip: 5 * time.Millisecond}
	cellular = modem{megabitsPerSecond: 20, roundTrip: 40 * time.Millisecond}
)

// uplinkTest is `baton publish` with a pipe as its input, on an uplinkNetwork.
type uplinkTest struct {
	*uplinkNetwork
	t       *testing.T
	cluster testCluster
	agent   *process
	written []byte
}

func newUplinkTest(t *testing.T, modems ...modem) *uplinkTest {
	t.Parallel()
	network := startUplinkNetwork(t, modems...)
	return &uplinkTest{uplinkNetwork: network, t: t, cluster: startCluster(t, network.configureCluster)}
}

func (u *uplinkTest) startAgent(environment ...string) {
	command := u.newAgentCommand(u.cluster.Cluster)
	command.Env = append(command.Env, environment...)
	u.agent = startProcess(u.t, command)
}

func (u *uplinkTest) writePart() {
	part := generateRandomBytes(uplinkPartBytes)
	u.written = append(u.written, part...)
	u.agent.writeInput(part)
}

func (u *uplinkTest) getObserver() *localcluster.Node {
	return u.cluster.Nodes[slices.IndexFunc(u.cluster.Nodes, func(node *localcluster.Node) bool { return node.GetPID() != 0 })]
}

func (u *uplinkTest) commitPart() protocol.StreamStatus {
	u.writePart()
	return u.cluster.waitForCommit(u.getObserver(), "news", len(u.written))
}

// waitForTransports waits until the stream's health has these transports, with "" for a path that is down.
func (u *uplinkTest) waitForTransports(expected ...string) protocol.StreamStatus {
	return u.cluster.waitForStream(u.getObserver(), "news", func(status protocol.StreamStatus) bool {
		return status.Publisher != nil && status.Publisher.Uplink != nil &&
			slices.EqualFunc(status.Publisher.Uplink.Paths, expected, func(path protocol.UplinkPath, transport string) bool { return path.Transport == transport })
	})
}

func (u *uplinkTest) waitForMessage(text string) {
	waitUntil(u.t, "the agent reports "+text, func() bool { return strings.Contains(string(u.agent.stderr.getBytes()), text) })
}

func (u *uplinkTest) requireCompleteStream() {
	u.commitPart()
	u.agent.requireSuccess()
	_, stored := u.cluster.sendRequest(u.getObserver(), "GET", "/v1/streams/news/data")
	requireEqualBytes(u.t, u.written, stored)
}

func (u *uplinkTest) killOwner(status protocol.StreamStatus) {
	require.NoError(u.t, u.cluster.FindNode(topology.NodeID(status.Owner)).Kill())
}

func (u *uplinkTest) listenOnHost(host *packetnet.Host, address string) (listener net.Listener) {
	require.NoError(u.t, host.Run(func() (err error) {
		listener, err = net.Listen("tcp", address)
		return err
	}))
	u.t.Cleanup(func() { listener.Close() })
	return listener
}

// startPortal returns the fault of a link on which a portal answers DNS with its own address, and every
// connection with its own certificate.
func (u *uplinkTest) startPortal() pathFault {
	portal := u.addHost(
		packetnet.Interface{Name: "eth0", Addresses: netip.MustParsePrefix("10.1.0.99/24")},
		newDevice("eth1", formatUplinkAddress(1, uplinkNameServerIndex, true)))
	u.serveNames(portal, func(_ int, isIPv6 bool) netip.Addr { return formatUplinkAddress(1, 99, isIPv6) })
	for _, node := range u.cluster.Nodes {
		server, err := url.Parse(node.URL)
		require.NoError(u.t, err)
		portalServer := &httptest.Server{Listener: u.listenOnHost(portal, ":"+server.Port()), Config: &http.Server{
			Handler:  http.HandlerFunc(func(http.ResponseWriter, *http.Request) { u.t.Error("the agent has sent a request to the portal") }),
			ErrorLog: log.New(io.Discard, "", 0),
		}}
		portalServer.StartTLS()
		u.t.Cleanup(portalServer.Close)
	}
	return func(path *packetnet.Path, _ int, isUplink bool) {
		if isUplink {
			path.Interceptor = portal
		}
	}
}

func dropLargePackets(path *packetnet.Path, _ int, _ bool) { path.MaxPacketBytes = 1280 }

func dropDNS(path *packetnet.Path, serverIndex int, _ bool) {
	if serverIndex == uplinkNameServerIndex {
		path.LossRate = 1
	}
}

func TestAgentContinuesOnEitherInterface(t *testing.T) {
	u := newUplinkTest(t, cellular, modem{megabitsPerSecond: 10, roundTrip: 60 * time.Millisecond, lossPercent: 1})
	u.setFault(0, dropAll) // That is the system's route.
	u.startAgent()
	for index := range 3 {
		u.setFault(1 - index%2)
		u.setFault(index%2, dropAll)
		u.commitPart()
	}
	u.requireCompleteStream()
}

func TestAgentWaitsForItsFirstInterface(t *testing.T) {
	absent := cellular
	absent.isAbsent = true
	u := newUplinkTest(t, absent, absent)
	u.startAgent()
	u.writePart()
	u.waitForMessage(`interface "wwan1"`)
	u.attachModem(1)
	u.waitForTransports("", protocol.TransportQUIC)
	u.attachModem(0)
	u.waitForTransports(protocol.TransportQUIC, protocol.TransportQUIC)
	u.requireCompleteStream()
}

func TestAgentBondsIPv4WithIPv6(t *testing.T) {
	ipv6 := cellular
	ipv6.isIPv6 = true
	u := newUplinkTest(t, wifi, ipv6)
	u.startAgent()
	u.waitForTransports(protocol.TransportQUIC, protocol.TransportQUIC)
	u.setFault(0, dropAll)
	u.killOwner(u.commitPart())
	u.requireCompleteStream()
}

func TestAgentIgnoresAPortalBesideAModem(t *testing.T) {
	u := newUplinkTest(t, wifi, cellular)
	portal := u.startPortal()
	u.setFault(0, portal)
	u.startAgent()
	u.commitPart()
	u.waitForTransports("", protocol.TransportQUIC)
	u.setFault(0)
	u.waitForTransports(protocol.TransportQUIC, protocol.TransportQUIC)
	u.setFault(0, portal)
	u.killOwner(u.commitPart())
	u.requireCompleteStream()
}

func TestAgentWaitsForTheLoginAtAPortal(t *testing.T) {
	u := newUplinkTest(t, wifi)
	u.setFault(0, u.startPortal())
	u.startAgent()
	u.writePart()
	u.waitForMessage("certificate")
	u.setFault(0)
	u.requireCompleteStream()
}

func TestAgentPassesALinkThatDropsLargePackets(t *testing.T) {
	for transport, faults := range map[string][]pathFault{protocol.TransportQUIC: {dropLargePackets}, protocol.TransportTCP: {dropLargePackets, dropUDP}} {
		t.Run(transport, func(t *testing.T) {
			u := newUplinkTest(t, cellular)
			u.setFault(0, faults...)
			u.startAgent()
			u.waitForTransports(transport)
			u.requireCompleteStream()
		})
	}
}

func TestAgentPassesALinkBelowTheLeastMTUOfQUIC(t *testing.T) {
	u := newUplinkTest(t, cellular)
	u.setFault(0, func(path *packetnet.Path, _ int, _ bool) { path.MaxPacketBytes = 576 })
	u.startAgent()
	u.requireCompleteStream()
}

func TestAgentOutlastsAFailureOfDNS(t *testing.T) {
	u := newUplinkTest(t, wifi, cellular)
	u.setFault(0, dropDNS) // That is the system's route.
	u.startAgent()
	u.waitForTransports(protocol.TransportQUIC, protocol.TransportQUIC)
	u.setFault(1, dropDNS)
	u.killOwner(u.commitPart())
	u.requireCompleteStream()
}

func TestAgentChangesTransportWithoutATakeover(t *testing.T) {
	u := newUplinkTest(t, cellular)
	u.setFault(0, dropUDP)
	u.startAgent()
	epoch := u.waitForTransports(protocol.TransportTCP).Epoch
	for _, faults := range [][]pathFault{nil, {dropUDP}, nil} {
		u.setFault(0, faults...)
		u.commitPart()
		expected := protocol.TransportQUIC
		if faults != nil {
			expected = protocol.TransportTCP
		}
		require.Equal(t, epoch, u.waitForTransports(expected).Epoch)
	}
	u.requireCompleteStream()
}

func TestAgentLeavesUDPThatIsLimited(t *testing.T) {
	u := newUplinkTest(t, cellular)
	u.setFault(0, limitUDP(0.5))
	u.startAgent()
	u.waitForTransports(protocol.TransportQUIC)
	for range 20 { // UDP would need over a minute.
		u.writePart()
	}
	u.waitForTransports(protocol.TransportTCP)
	u.requireCompleteStream()
}

func TestAgentUsesTheProxyOfItsEnvironment(t *testing.T) {
	const proxyIndex = 80
	u := newUplinkTest(t, cellular)
	var directCount atomic.Int64
	u.setFault(0, func(path *packetnet.Path, serverIndex int, _ bool) {
		if serverIndex != proxyIndex {
			path.LossRate = 1
			directCount.Add(1)
		}
	})
	listener := u.listenOnHost(u.addServer(proxyIndex), ":3128")
	proxy := &http.Server{Handler: http.HandlerFunc(u.serveTunnel)}
	go func() { _ = proxy.Serve(listener) }()
	defer proxy.Close()
	u.startAgent(fmt.Sprintf("HTTPS_PROXY=http://user:secret@%s:3128", formatUplinkAddress(1, proxyIndex, false)))
	u.killOwner(u.waitForTransports(protocol.TransportTCP))
	u.requireCompleteStream()
	require.Zero(t, directCount.Load(), "packets that bypassed the proxy")
}

// serveTunnel connects only to the nodes of the test.
func (u *uplinkTest) serveTunnel(w http.ResponseWriter, r *http.Request) {
	isNode := slices.Contains(localcluster.ListURLs(u.cluster.Nodes...), "https://"+r.Host)
	if !isNode || r.Method != http.MethodConnect || r.Header.Get("Proxy-Authorization") != "Basic dXNlcjpzZWNyZXQ=" {
		w.WriteHeader(http.StatusProxyAuthRequired)
		return
	}
	node, err := u.cluster.HTTPClient.Transport.(*http.Transport).DialContext(r.Context(), "tcp", r.Host)
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	defer node.Close()
	agent, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer agent.Close()
	_, _ = io.WriteString(agent, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		_, _ = io.Copy(node, agent)
		node.Close()
	}()
	_, _ = io.Copy(agent, node)
}
