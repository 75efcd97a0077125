package e2e

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/protocol"
)

// standbyDialer lets a test wait for a client's standby, and then forbid further connections.
type standbyDialer struct {
	ownerURL   string
	isDisabled atomic.Bool
	// requestTimes maps each open connection to a standby to the time of its first write.
	requestTimes sync.Map
}

type observedConn struct {
	net.Conn
	requestTimes *sync.Map
	firstWrite   sync.Once
}

func (c *observedConn) Write(data []byte) (int, error) {
	c.firstWrite.Do(func() { c.requestTimes.Store(c, time.Now()) })
	return c.Conn.Write(data)
}

func (c *observedConn) Close() error {
	c.requestTimes.Delete(c)
	return c.Conn.Close()
}

func (d *standbyDialer) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	if d.isDisabled.Load() {
		return nil, errors.New("the test allows no new connection")
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil || "http://"+address == d.ownerURL {
		return conn, err
	}
	return &observedConn{Conn: conn, requestTimes: &d.requestTimes}, nil
}

func (d *standbyDialer) createConfig(cluster testCluster) client.Config {
	return client.Config{Servers: []string{d.ownerURL}, Token: cluster.Token, Dial: d.dialNode}
}

// disableAfterStandby waits for a connection that is still open: the owner replaces a standby whose disk is slow.
func (d *standbyDialer) disableAfterStandby(t *testing.T) {
	waitUntil(t, "the client has been connected to a standby for 1 s", func() bool { // The standby's first Notice is not observable.
		for _, requestedAt := range d.requestTimes.Range {
			if time.Since(requestedAt.(time.Time)) >= time.Second {
				return true
			}
		}
		return false
	})
	d.isDisabled.Store(true)
}

func TestPublisherMovesToItsStandbyWithoutDialing(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(testCluster) error{
		"killed":   func(c testCluster) error { return c.Nodes[0].Kill() },
		"paused":   func(c testCluster) error { return c.Nodes[0].Pause() },
		"isolated": func(c testCluster) error { c.isolateNodes(c.Nodes[0]); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, data := startCluster(t), generateRandomBytes(600_000)
			dialer := &standbyDialer{ownerURL: cluster.Nodes[0].URL}
			publisher, err := client.NewPublisher(dialer.createConfig(cluster), "news", client.PublisherOptions{Timeout: waitTimeout})
			require.NoError(t, err)
			defer publisher.Close()
			_, err = publisher.Write(data[:300_000])
			require.NoError(t, errors.Join(err, publisher.Flush(t.Context())))
			dialer.disableAfterStandby(t)

			require.NoError(t, injectFault(cluster))
			_, err = publisher.Write(data[300_000:])
			require.NoError(t, errors.Join(err, publisher.End(t.Context())))
			requireEqualBytes(t, data, cluster.readStream(cluster.Nodes[1:], "news"))
		})
	}
}

func TestReaderMovesToItsStandbyWithoutDialing(t *testing.T) {
	t.Parallel()
	cluster, data := startCluster(t), generateRandomBytes(200_000)
	publisher := cluster.startClient(cluster.Nodes[1:], "publish", "news")
	publisher.writeInput(data[:100_000])
	dialer := &standbyDialer{ownerURL: cluster.Nodes[0].URL}
	reader, err := client.NewReader(dialer.createConfig(cluster), "news", client.ReaderOptions{Follow: true, Timeout: waitTimeout})
	require.NoError(t, err)
	defer reader.Close()
	var received lockedBuffer
	result := make(chan error, 1)
	go func() {
		_, err := io.Copy(&received, reader)
		result <- err
	}()
	dialer.disableAfterStandby(t)

	require.NoError(t, cluster.Nodes[0].Pause())
	publisher.writeInput(data[100_000:])
	publisher.requireSuccess()
	require.NoError(t, <-result)
	requireEqualBytes(t, data, received.getBytes())
	code, _ := cluster.sendRequest(cluster.Nodes[1], http.MethodGet, "/v1/streams/news/watch?node=absent")
	require.Equal(t, http.StatusBadRequest, code)
}

// Frames of different connections arrive in any order, so that token could replace the one of Resume.
func TestJoinNeverGetsTheTokenOfANewSession(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	first := dialVersion2(t, cluster, "news", &protocol.Hello{})
	newToken := receiveFrame[*protocol.Session](first).ResumeToken
	joined := dialVersion2(t, cluster, "news", &protocol.Join{ResumeToken: newToken, Attempt: 1, Connection: 1})
	first.sendFrame(&protocol.Hello{ResumeToken: newToken, Attempt: 1})
	require.NotEqual(t, newToken, receiveFrame[*protocol.Session](joined).ResumeToken)
}
