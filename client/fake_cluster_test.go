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

	"github.com/coder/websocket"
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
	// endedSession was ended by an operator's request, at endOffset.
	endedSession int
	endOffset    *protocol.Offset
	// isWithholdingAcks commits without sending Ack or Ended.
	isWithholdingAcks    bool
	uplinkBytesPerSecond int
	authorizedTokens     []string
}

type fakeNode struct {
	cluster   *fakeCluster
	name      string
	region    string
	roundTrip time.Duration
	mode      nodeMode
	refusal   *protocol.Refuse
	// modifyReply changes the frames of a read.
	modifyReply func([]protocol.Frame) []protocol.Frame

	dialCount, helloCount int
	conns                 []net.Conn
	sockets               []*websocket.Conn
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
		if err := publisher.Close(); options.SpoolDirectory == "" && publisher.GetStatus().UnackedBytes > 0 {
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
	if _, err := fmt.Sscanf(address, "server%d.invalid:80", &index); err != nil {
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
		_ = http.Serve(&singleListener{conn: throttledConn{serverEnd, c.uplinkBytesPerSecond}}, mux)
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

func (n *fakeNode) sendFrames(socket *websocket.Conn, frames ...protocol.Frame) {
	for _, frame := range frames {
		if n.getMode() == modeLive {
			_ = socket.Write(context.Background(), websocket.MessageBinary, protocol.AppendFrame(nil, frame))
		}
	}
}

func (n *fakeNode) broadcastFrame(frame protocol.Frame) {
	var sockets []*websocket.Conn
	n.cluster.runLocked(func() { sockets = n.sockets })
	for _, socket := range sockets {
		n.sendFrames(socket, frame)
	}
}

func (n *fakeNode) handlePublish(w http.ResponseWriter, r *http.Request) {
	select {
	case <-time.After(n.roundTrip):
	case <-r.Context().Done():
		return
	}
	w.Header().Set(protocol.RegionHeader, n.region)
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{protocol.Subprotocol}})
	if err != nil {
		return
	}
	defer func() { _ = socket.CloseNow() }()
	socket.SetReadLimit(-1)
	n.cluster.runLocked(func() { n.sockets = append(n.sockets, socket) })
	go func() {
		for {
			select {
			case <-time.After(protocol.NodeHeartbeatInterval):
				n.sendFrames(socket, &protocol.Heartbeat{})
			case <-r.Context().Done():
				return
			}
		}
	}()
	var hello protocol.Hello
	if json.Unmarshal([]byte(r.URL.Query().Get(protocol.HelloParameter)), &hello) == nil {
		n.sendFrames(socket, n.applyFrame(&hello)...)
	}
	for {
		_, message, err := socket.Reader(context.Background())
		if err != nil {
			return
		}
		frame, err := protocol.ReadFrame(message)
		if err != nil {
			return
		}
		n.sendFrames(socket, n.applyFrame(frame)...)
	}
}

func (n *fakeNode) applyFrame(frame protocol.Frame) (replies []protocol.Frame) {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if hello, isHello := frame.(*protocol.Hello); isHello && n.mode == modeLive {
		return n.applyHello(hello)
	}
	if n.mode != modeLive || n.refusal != nil || c.isEnded {
		return nil
	}
	switch frame := frame.(type) {
	case *protocol.Chunk:
		if frame.Offset > c.getEnd() {
			return []protocol.Frame{createRefusal(protocol.CodeOffsetGap)}
		}
		if frame.Offset == c.getEnd() && frame.Attempt == c.attempt {
			c.chunks = append(c.chunks, *frame)
			replies = append(replies, &protocol.Ack{CommittedOffset: c.getEnd()})
		}
	case *protocol.End:
		c.isEnded = true
		replies = append(replies, &protocol.Ended{EndOffset: c.getEnd()})
	case *protocol.Authorize:
		c.authorizedTokens = append(c.authorizedTokens, frame.Token)
	}
	if c.isWithholdingAcks {
		return nil
	}
	return replies
}

func (n *fakeNode) applyHello(hello *protocol.Hello) []protocol.Frame {
	c := n.cluster
	n.helloCount++
	session, _ := strconv.Atoi(hello.ResumeToken)
	switch {
	case n.refusal != nil:
		return []protocol.Frame{n.refusal}
	case session == 0:
		c.lastSession++
		return []protocol.Frame{&protocol.Session{ResumeToken: strconv.Itoa(c.lastSession)}}
	case session < c.session:
		return []protocol.Frame{createRefusal(protocol.CodeSessionReplaced)}
	case session == c.endedSession:
		return []protocol.Frame{&protocol.Refuse{Error: protocol.Error{Code: protocol.CodeStreamEnded, EndOffset: c.endOffset}}}
	case session == c.session && hello.Attempt <= c.attempt:
		return []protocol.Frame{createRefusal(protocol.CodeStaleAttempt)}
	}
	c.isEnded = c.isEnded && session == c.session
	c.session, c.attempt = session, hello.Attempt
	replies := []protocol.Frame{&protocol.Resume{ResumeToken: hello.ResumeToken, Node: n.name, CommittedOffset: c.getEnd()}}
	if c.isEnded {
		replies = append(replies, &protocol.Ended{EndOffset: c.getEnd()})
	}
	return replies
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
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *singleListener) Close() error   { return nil }
func (l *singleListener) Addr() net.Addr { return &net.TCPAddr{} }

type throttledConn struct {
	net.Conn
	bytesPerSecond int
}

func (c throttledConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.bytesPerSecond > 0 {
		time.Sleep(time.Duration(count) * time.Second / time.Duration(c.bytesPerSecond))
	}
	return count, err
}
