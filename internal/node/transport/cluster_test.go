package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/testkit/faults"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

const (
	testTimeout = 30 * time.Second
	// observationPeriod is how long a test checks that something does not happen.
	observationPeriod = 200 * time.Millisecond
	urgentPayload     = "urgent"
)

// testMessage has one kind, and travels on the lane that its sender chooses.
type testMessage struct {
	lane    env.Lane
	index   int
	payload []byte
}

func (m *testMessage) Route() env.Route {
	if m == nil {
		return env.Route{Kind: 1000}
	}
	return env.Route{Kind: 1000, Lane: m.lane}
}

func (m *testMessage) IsUrgent() bool { return string(m.payload) == urgentPayload }

func (m *testMessage) CountPayloadBytes() int { return len(m.payload) }

func (m *testMessage) AppendEncoding(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, byte(m.lane)), uint64(m.index)), m.payload...)
}

func (m *testMessage) Decode(data []byte) error {
	if len(data) < 9 {
		return errors.New("test message is truncated")
	}
	*m = testMessage{env.Lane(data[0]), int(binary.BigEndian.Uint64(data[1:])), data[9:]}
	return nil
}

type receivedMessage struct {
	from env.Sender
	*testMessage
}

type testCluster struct {
	testing.TB
	authority auth.KeyPair
	lastBoot  topology.BootID
}

type testNode struct {
	*Transport
	testing.TB
	entry       topology.Node
	loop        *host.Loop
	router      *env.Router
	registry    *prometheus.Registry
	eventCount  atomic.Int64
	onMessage   func(receivedMessage)
	messages    chan receivedMessage
	connects    chan env.Sender
	disconnects chan topology.NodeID
}

func newTestCluster(t testing.TB) *testCluster {
	authority, err := auth.GenerateAuthority()
	require.NoError(t, err)
	return &testCluster{TB: t, authority: authority}
}

func (c *testCluster) newTLSConfig(issuer auth.KeyPair, id topology.NodeID) *tls.Config {
	pair, err := auth.IssueCertificate(issuer, id, nil)
	require.NoError(c, err)
	credentials, err := auth.ParsePeerCredentials(slices.Concat(c.authority.Certificate, issuer.Certificate), pair)
	require.NoError(c, err)
	return auth.NewPeerTLSConfig(func() *auth.PeerCredentials { return credentials })
}

// listenOnLoopback reserves its port until the test ends, so that dials to a closed node reach no other test.
func listenOnLoopback(t testing.TB) net.Listener {
	ports, err := localcluster.ReservePorts("")
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", ports.GetPort(1)))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// newNode returns an unstarted node whose site is the first character of id.
func (c *testCluster) newNode(id topology.NodeID, options ...func(*Config)) *testNode {
	c.lastBoot++
	node := &testNode{
		TB:          c.TB,
		loop:        host.NewLoop(),
		registry:    prometheus.NewRegistry(),
		messages:    make(chan receivedMessage, 4096),
		connects:    make(chan env.Sender, 1024),
		disconnects: make(chan topology.NodeID, 1024),
	}
	node.onMessage = func(message receivedMessage) { node.messages <- message }
	config := Config{
		Self:       env.Sender{Node: id, Boot: c.lastBoot},
		Listener:   listenOnLoopback(c),
		TLS:        c.newTLSConfig(c.authority, id),
		Run:        func(event func()) { node.eventCount.Add(1); node.loop.Run(event) },
		Submit:     func(byteCount int, event func()) { node.eventCount.Add(1); node.loop.Submit(byteCount, event) },
		Defer:      node.loop.Defer,
		Logger:     slog.New(slog.DiscardHandler),
		Registerer: node.registry,
	}
	for _, option := range options {
		option(&config)
	}
	node.entry = topology.Node{ID: id, Site: string(id[:1]), PeerAddress: config.Listener.Addr().String()}
	node.Transport = New(config)
	node.router = env.NewRouter(config.Self, node.Transport, node.loop)
	env.Handle(node.router, func(from env.Sender, message *testMessage) { node.onMessage(receivedMessage{from, message}) })
	c.Cleanup(node.Close)
	return node
}

func withFaults(config *Config) { config.Faults = new(faults.Injector) }

func buildMap(nodes ...*testNode) *topology.Map {
	var entries []topology.Node
	for _, node := range nodes {
		entries = append(entries, node.entry)
	}
	return topology.NewMap(entries, 1)
}

func (n *testNode) startWithMap(clusterMap *topology.Map) {
	n.SetMap(clusterMap)
	n.Start(Receiver{
		Router:       n.router,
		OnConnect:    func(peer env.Sender) { n.connects <- peer },
		OnDisconnect: func(peer topology.NodeID) { n.disconnects <- peer },
	})
}

func startNodes(nodes ...*testNode) {
	clusterMap := buildMap(nodes...)
	for _, node := range nodes {
		node.startWithMap(clusterMap)
	}
}

// startWithOneDialer omits dialer from the map of acceptor, which therefore does not dial first.
func startWithOneDialer(dialer, acceptor *testNode) {
	acceptor.startWithMap(buildMap(acceptor))
	dialer.startWithMap(buildMap(dialer, acceptor))
}

func newPair(t testing.TB, options ...func(*Config)) (*testNode, *testNode) {
	cluster := newTestCluster(t)
	return cluster.newNode("a/1", options...), cluster.newNode("b/1", options...)
}

func setRoundTrip(first, second *testNode, roundTrip time.Duration) {
	conditions := faults.Conditions{RoundTrips: map[topology.NodeID]time.Duration{first.entry.ID: roundTrip, second.entry.ID: roundTrip}}
	first.config.Faults.SetConditions(conditions)
	second.config.Faults.SetConditions(conditions)
}

func (n *testNode) sendMessage(to *testNode, lane env.Lane, index int, payload []byte) {
	n.loop.Run(func() { n.sendInEvent(to, lane, index, payload) })
}

func (n *testNode) sendInEvent(to *testNode, lane env.Lane, index int, payload []byte) {
	n.Send(to.entry.ID, env.Envelope{Message: &testMessage{lane, index, payload}})
}

func (n *testNode) requireMessage(from *testNode, index int) receivedMessage {
	n.Helper()
	message := receiveValue(n, n.messages)
	require.Equal(n, from.config.Self, message.from)
	require.Equal(n, index, message.index)
	return message
}

// readMetric returns the value of a counter or gauge, or the sample count of a histogram.
func (n *testNode) readMetric(name string) float64 {
	families, err := n.registry.Gather()
	require.NoError(n, err)
	for _, family := range families {
		if metric := family.GetMetric()[0]; family.GetName() == name {
			return metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
		}
	}
	n.Fatalf("metric %q is not registered", name)
	return 0
}

func receiveValue[T any](t testing.TB, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no %T received within %v", value, testTimeout)
	}
	return value
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 2*time.Millisecond)
}

// waitForQueue waits until the queue to peer on lane satisfies condition.
func (n *testNode) waitForQueue(peer *testNode, lane env.Lane, condition func(*sendQueue) bool) {
	n.Helper()
	waitUntil(n, func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return condition(n.getPeer(peer.entry.ID).getQueue(lane))
	})
}

func isFlushed(queue *sendQueue) bool {
	return len(queue.messages) == 0 && queue.isConnected() && !queue.link.hasWriter && queue.link.connections[0].isWritable.Load()
}
