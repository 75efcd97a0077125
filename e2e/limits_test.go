package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// prefixExecutable starts every node with the shell words of prefix, which end in exec or a wrapper.
func prefixExecutable(t testing.TB, spec *localcluster.Spec, prefix string) {
	t.Helper()
	script := filepath.Join(t.TempDir(), "baton")
	// A child process that is forked during the write keeps script open, and its execution fails with ETXTBSY.
	defer localcluster.LockForks()()
	require.NoError(t, os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\n%s '%s' \"$@\"\n", prefix, spec.Executable), 0o700))
	spec.Executable = script
}

func useThreeNearSites(spec *localcluster.Spec) { spec.Sites, spec.GetRoundTrip = spec.Sites[:3], nil }

func TestIdleConnectionsCannotExhaustDescriptors(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	cluster := startCluster(t, useThreeNearSites, enableDirectIngest, func(spec *localcluster.Spec) {
		prefixExecutable(t, spec, fmt.Sprintf("ulimit -n %d; exec", descriptorLimit))
	})
	node := cluster.Nodes[0]
	established := dialRawEncoder(t, cluster, "established", cluster.Token)
	established.commitPrefix()
	for index, listenerURL := range []string{node.URL, node.RTMPURL, node.DebugURL, "tcp://" + node.PeerAddress} {
		parsed, err := url.Parse(listenerURL)
		require.NoError(t, err)
		var closedCount atomic.Int32
		for range descriptorLimit {
			conn, err := net.Dial("tcp", parsed.Host)
			require.NoError(t, err)
			defer conn.Close()
			go func() {
				_, _ = io.Copy(io.Discard, conn) // A reset is a close too.
				closedCount.Add(1)
			}()
		}
		waitUntil(t, "the node has closed most idle connections to "+listenerURL, func() bool {
			established.sendFrame(&protocol.Heartbeat{})
			descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.GetPID())) // It is empty without /proc.
			require.Less(t, len(descriptors), descriptorLimit*3/4)
			return closedCount.Load() >= descriptorLimit*3/4
		})
		dialRawEncoder(t, cluster, fmt.Sprint("new-", index), cluster.Token).commitPrefix()
	}
	established.sendMessage(encodeChunkFrame(3, "def"))
	require.EqualValues(t, 6, receiveFrame[*protocol.Ack](established).CommittedOffset)
	require.NotContains(t, string(readFile(t, node.LogFile)), "too many open files")
}

func TestConnectionLimitIsNamedInTheRefusal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useThreeNearSites, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.MaxConnections = 1 }
	})
	first := dialRawEncoder(t, cluster, "first", cluster.Token)
	first.commitPrefix()
	refusal := receiveFrame[*protocol.Refuse](dialRawEncoder(t, cluster, "second", cluster.Token))
	require.Equal(t, protocol.CodeOverloaded, refusal.Code)
	require.Contains(t, refusal.Message, "max_connections")
	require.NoError(t, first.socket.CloseNow())
	waitUntil(t, "no connection is active", func() bool { return cluster.sumMetric(cluster.Nodes[:1], "baton_connections_active") == 0 })
	dialRawEncoder(t, cluster, "second", cluster.Token).commitPrefix()
}

func TestAnnouncedChunksAreNotAllocatedBeyondTheBudget(t *testing.T) {
	t.Parallel()
	const senderCount = 64
	cluster := startCluster(t, useThreeNearSites)
	getAllocatedBytes := func() int { return int(cluster.sumMetric(cluster.Nodes[:1], "go_memstats_alloc_bytes_total")) }
	var senders []rawEncoder
	for index := range senderCount {
		senders = append(senders, dialRawEncoder(t, cluster, fmt.Sprint("slow-", index), cluster.Token))
		senders[index].sendFrame(&protocol.Hello{})
	}
	for _, sender := range senders {
		sender.sendFrame(&protocol.Hello{ResumeToken: receiveFrame[*protocol.Session](sender).ResumeToken, Attempt: 1})
	}
	bytesBefore := getAllocatedBytes()
	prefix := append(protocol.AppendChunkPrefix(nil, protocol.ChunkHeader{Length: protocol.MaxPayloadBytes}), make([]byte, 16<<10)...)
	for _, sender := range senders {
		receiveFrame[*protocol.Resume](sender)
		message, err := sender.socket.Writer(sender.ctx, websocket.MessageBinary)
		require.NoError(t, err)
		_, err = message.Write(prefix)
		require.NoError(t, err)
	}

	live := dialRawEncoder(t, cluster, "live", cluster.Token)
	live.commitPrefix()
	live.sendMessage(encodeChunkFrame(3, string(generateRandomBytes(1<<20))))
	require.EqualValues(t, 3+1<<20, receiveFrame[*protocol.Ack](live).CommittedOffset)
	require.Less(t, getAllocatedBytes()-bytesBefore, senderCount*protocol.MaxPayloadBytes*3/4)
}

func TestMetricsListener(t *testing.T) {
	t.Parallel()
	var addresses []string
	cluster := startCluster(t, useThreeNearSites, func(spec *localcluster.Spec) {
		spec.ClientTLS = true
		spec.Configure = func(settings *config.Node) {
			ports, err := localcluster.ReservePorts("")
			require.NoError(t, err)
			t.Cleanup(ports.Release)
			settings.Metrics = config.Metrics{Listen: fmt.Sprint("127.0.0.1:", ports.GetPort(1)), PlainHTTP: len(addresses) == 1}
			addresses = append(addresses, settings.Metrics.Listen)
		}
	})
	for _, baseURL := range []string{"https://" + addresses[0], "http://" + addresses[1]} {
		for path, expected := range map[string]int{"/metrics": http.StatusOK, "/healthz": http.StatusOK, "/v1/cluster": http.StatusNotFound} {
			status, _ := cluster.sendRequest(&localcluster.Node{URL: baseURL}, http.MethodGet, path)
			require.Equal(t, expected, status, baseURL+path)
		}
	}
	status, _ := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/metrics")
	require.Equal(t, http.StatusNotFound, status)
}
