package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

const fakeRoundTrip = 80 * time.Millisecond

type nodeMode int

const (
	modeLive     nodeMode = iota
	modeRefusing          // Dials fail after a round trip.
	modeDropping          // Dials get no answer, and connections are silent.
	modePaused            // Dials succeed, and connections are silent.
)

// fakeCluster is a single log behind many nodes, on in-memory connections and virtual time.
// A dial and an upgrade take one round trip each; frames take no time.
type fakeCluster struct {
	t     *testing.T
	nodes []*fakeNode

	mutex       sync.Mutex // Also guards the nodes.
	chunks      []protocol.Chunk
	session     int
	lastSession int
	attempt     uint32
	isEnded     bool
	isTimedOut  bool
	// omitsLatest leaves Session.Latest empty, like a node of release 0.4.
	omitsLatest bool
	// endedSession was ended by an operator's request, at endOffset.
	endedSession int
	endOffset    *protocol.Offset
	// isWithholdingAcks commits without reporting that in a Receipt or Ended.
	isWithholdingAcks    bool
	uplinkBytesPerSecond int
	uplinkIdleAt         time.Time
	authorizedTokens     []string
}

type fakeNode struct {
	cluster   *fakeCluster
	name      string
	region    string
	roundTrip time.Duration
	mode      nodeMode
	refusal   *protocol.Refuse
	// resumeRefusal answers only a Hello with a resume token.
	resumeRefusal *protocol.Refuse
	// lostResumeSession is a session whose next takeover succeeds without a Resume.
	lostResumeSession int
	// redirectTo answers every Hello that accepts a redirect.
	redirectTo string
	// modifyReply changes the frames of a read.
	modifyReply func([]protocol.Frame) []protocol.Frame

	dialCount, helloCount int
	conns                 []net.Conn
	sockets               []*fakeSocket
	// attempt is the latest one that this node has resumed.
	attempt *fakeAttempt
}

func runWithFakeCluster(t *testing.T, nodeCount int, test func(t *testing.T, cluster *fakeCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newFakeCluster(t, nodeCount)) })
}

func newFakeCluster(t *testing.T, nodeCount int) *fakeCluster {
	cluster := &fakeCluster{t: t}
	for index := range nodeCount {
		node := &fakeNode{cluster: cluster, name: strconv.Itoa(index), region: strconv.Itoa(index / 24), roundTrip: fakeRoundTrip}
		cluster.nodes = append(cluster.nodes, node)
		t.Cleanup(node.resetConnections)
	}
	return cluster
}

func (c *fakeCluster) runLocked(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
}

// setMode applies mode to the first nodeCount nodes.
func (c *fakeCluster) setMode(nodeCount int, mode nodeMode) {
	c.runLocked(func() {
		for _, node := range c.nodes[:nodeCount] {
			node.mode = mode
		}
	})
	if mode == modeRefusing {
		for _, node := range c.nodes[:nodeCount] {
			node.resetConnections()
		}
	}
}

func (c *fakeCluster) getConfig() Config {
	return Config{Token: "token", Dial: c.dialNode, Resolve: func(context.Context) (endpoints []Endpoint, _ error) {
		for _, node := range c.nodes {
			endpoints = append(endpoints, Endpoint{URL: "http://server" + node.name + ".invalid"})
		}
		return endpoints, nil
	}}
}

func (c *fakeCluster) startPublisher(options PublisherOptions) *Publisher {
	return startPublisher(c.t, c.getConfig(), options)
}

func startPublisher(t *testing.T, config Config, options PublisherOptions) *Publisher {
	publisher, err := NewPublisher(config, "news", options)
	require.NoError(t, err)
	t.Cleanup(func() {
		err := publisher.Close()
		if options.SpoolDirectory == "" && publisher.GetStatus().UnackedBytes > 0 {
			require.ErrorIs(t, err, ErrUnackedBytes)
		} else {
			require.NoError(t, err)
		}
	})
	return publisher
}

func writeText(t *testing.T, publisher *Publisher, text string) {
	_, err := publisher.Write([]byte(text))
	require.NoError(t, err)
}

// commitText returns the time until text is acked.
func commitText(t *testing.T, publisher *Publisher, text string) time.Duration {
	startedAt := time.Now()
	writeText(t, publisher, text)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, publisher.Flush(ctx))
	return time.Since(startedAt)
}

func (c *fakeCluster) readLog() (text string) {
	c.runLocked(func() {
		for _, chunk := range c.chunks {
			text += string(chunk.Payload)
		}
	})
	return text
}

func (c *fakeCluster) getEnd() protocol.Offset {
	return protocol.Offset(protocol.CountPayloadBytes(c.chunks))
}

func (c *fakeCluster) dialNode(ctx context.Context, _, address string) (net.Conn, error) {
	var index int
	_, err := fmt.Sscanf(address, "server%d.invalid:80", &index)
	if err != nil {
		return nil, err
	}
	node := c.nodes[index]
	c.runLocked(func() { node.dialCount++ })
	mode, answered := node.getMode(), time.After(node.roundTrip)
	if mode == modeDropping {
		answered = nil
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-answered:
	}
	if mode == modeRefusing || node.getMode() == modeRefusing { // It would drop the Hello, and keep the connection.
		return nil, syscall.ECONNREFUSED
	}
	clientEnd, serverEnd := net.Pipe()
	c.runLocked(func() { node.conns = append(node.conns, serverEnd) })
	if mode == modeLive {
		mux := http.NewServeMux()
		mux.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
		mux.HandleFunc("/v1/streams/news/publish", node.handlePublish)
		mux.HandleFunc("/v1/streams/news/data", node.handleRead)
		_ = http.Serve(&singleListener{conn: throttledConn{serverEnd, c}}, mux)
	}
	return clientEnd, nil
}

func (n *fakeNode) getMode() (mode nodeMode) {
	n.cluster.runLocked(func() { mode = n.mode })
	return mode
}

func (n *fakeNode) resetConnections() {
	n.cluster.runLocked(func() {
		for _, conn := range n.conns {
			conn.Close()
		}
	})
}

func createRefusal(code protocol.Code) *protocol.Refuse {
	return protocol.NewRefuse(protocol.Errorf(code, "refused by the test"))
}

func (n *fakeNode) handleRead(w http.ResponseWriter, r *http.Request) {
	c := n.cluster
	offset, _ := strconv.Atoi(r.URL.Query().Get("offset"))
	var frames []protocol.Frame
	c.runLocked(func() {
		for _, chunk := range c.chunks {
			if chunk.End() > protocol.Offset(offset) {
				frames = append(frames, &chunk)
			}
		}
		frames = append(frames, &protocol.Ended{EndOffset: c.getEnd()})
	})
	if len(frames) == 1 && offset == 0 {
		w.WriteHeader(http.StatusNotFound)
		_ = json.NewEncoder(w).Encode(createRefusal(protocol.CodeNotFound))
		return
	}
	if n.modifyReply != nil {
		frames = n.modifyReply(slices.Clone(frames))
	}
	w.Header().Set("Content-Type", protocol.ChunksContentType)
	for _, frame := range frames {
		_, _ = w.Write(protocol.AppendDelimitedFrame(nil, frame))
	}
	w.(http.Flusher).Flush()
	<-r.Context().Done()
}

type singleListener struct{ conn net.Conn }

func (l *singleListener) Accept() (conn net.Conn, _ error) {
	conn, l.conn = l.conn, nil
	if conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *singleListener) Close() error   { return nil }
func (l *singleListener) Addr() net.Addr { return &net.TCPAddr{} }

// throttledConn shares the cluster's uplinkBytesPerSecond with all other connections.
type throttledConn struct {
	net.Conn
	cluster *fakeCluster
}

func (c throttledConn) Read(buffer []byte) (int, error) {
	const packetBytes = 1460
	cluster := c.cluster
	if cluster.uplinkBytesPerSecond == 0 {
		return c.Conn.Read(buffer)
	}
	count, err := c.Conn.Read(buffer[:min(len(buffer), packetBytes)])
	var delay time.Duration
	cluster.runLocked(func() {
		delay = max(time.Until(cluster.uplinkIdleAt), 0) + time.Duration(count)*time.Second/time.Duration(cluster.uplinkBytesPerSecond)
		cluster.uplinkIdleAt = time.Now().Add(delay)
	})
	select {
	case <-time.After(delay):
	case <-cluster.t.Context().Done():
	}
	return count, err
}
