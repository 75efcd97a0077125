package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// chunkBytes is 100 ms of a 6 Mbps stream.
const chunkBytes = 75_000

// readCPUTime returns the user and system time of the process, which runs senders and receivers.
func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measurePacedCPUTime calls send b.N times on schedule, and returns the CPU time per call.
func measurePacedCPUTime(b *testing.B, interval time.Duration, send func(), done <-chan struct{}) time.Duration {
	// A node's live heap sets how often the garbage collector runs.
	liveHeap := make([]byte, 64<<20)
	defer runtime.KeepAlive(liveHeap)
	b.ReportAllocs()
	b.ResetTimer()
	startTime, startCPUTime := time.Now(), readCPUTime(b)
	for index := range b.N {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * interval)))
		send()
	}
	receiveValue(b, done)
	return (readCPUTime(b) - startCPUTime) / time.Duration(b.N)
}

// measureTransport sends messageCount messages per interval, and returns the CPU time per message.
// It reports the latency of the second half of the run, which excludes TCP slow start.
func measureTransport(b *testing.B, sender, receiver *testNode, lane env.Lane, payloadBytes, messageCount int, interval time.Duration) time.Duration {
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, lane, 0, nil)
	receiver.requireMessage(sender, 0)
	latencies, done, origin := make([]time.Duration, 0, b.N*messageCount), make(chan struct{}), time.Now()
	receiver.loop.Run(func() {
		receiver.onMessage = func(message receivedMessage) {
			latencies = append(latencies, time.Since(origin)-time.Duration(message.index))
			if len(latencies) == b.N*messageCount {
				close(done)
			}
		}
	})
	payload := make([]byte, payloadBytes)
	sendMessages := func() {
		for range messageCount {
			sender.sendInEvent(receiver, lane, int(time.Since(origin)), payload)
		}
	}
	cpuTime := measurePacedCPUTime(b, interval, func() { sender.loop.Run(sendMessages) }, done)
	b.ReportMetric(slices.Max(latencies).Seconds()*1e3, "max-ms")
	latencies = latencies[len(latencies)/2:]
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(sender.readMetric("baton_peer_connections"), "connections")
	return cpuTime / time.Duration(messageCount)
}

// measurePlainTLS is like measureTransport for a bare tls.Conn that reads into one reused buffer.
func measurePlainTLS(b *testing.B, payloadBytes, messageCount int, interval time.Duration) time.Duration {
	cluster, listener := newTestCluster(b), listenOnLoopback(b)
	config := cluster.newTLSConfig(cluster.authority, "a/1")
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(b, err)
	defer accepted.Close()
	client, payload, done := tls.Client(dialed, config), make([]byte, payloadBytes*messageCount), make(chan struct{})
	go func() {
		_, err := io.CopyN(io.Discard, tls.Server(accepted, config), int64(b.N*len(payload)))
		if err == nil {
			close(done)
		}
	}()
	require.NoError(b, client.Handshake())
	return measurePacedCPUTime(b, interval, func() {
		_, err := client.Write(payload)
		if err != nil {
			b.Fatal(err)
		}
	}, done) / time.Duration(messageCount)
}

func compareWithPlainTLS(b *testing.B, lane env.Lane, payloadBytes, messageCount int, interval time.Duration, unit string, unitsPerSecond float64) {
	b.Run("plain_tls", func(b *testing.B) {
		b.ReportMetric(measurePlainTLS(b, payloadBytes, messageCount, interval).Seconds()*unitsPerSecond, unit)
	})
	b.Run("transport", func(b *testing.B) {
		sender, receiver := newPair(b)
		b.ReportMetric(measureTransport(b, sender, receiver, lane, payloadBytes, messageCount, interval).Seconds()*unitsPerSecond, unit)
	})
	b.Run("injected_delay", func(b *testing.B) {
		sender, receiver := newPair(b, withFaults)
		setRoundTrip(sender, receiver, 40*time.Millisecond)
		b.ReportMetric(measureTransport(b, sender, receiver, lane, payloadBytes, messageCount, interval).Seconds()*unitsPerSecond, unit)
	})
}

// BenchmarkPacedMedia sends one batch every 10 ms. Each chunk in a batch adds 60 Mbit/s.
func BenchmarkPacedMedia(b *testing.B) {
	for _, chunkCount := range []int{1, 7, 14} {
		b.Run(fmt.Sprintf("%dMbps", chunkCount*60), func(b *testing.B) {
			compareWithPlainTLS(b, env.LaneMedia, chunkBytes, chunkCount, 10*time.Millisecond, "cpu-s/GB", 1e9/chunkBytes)
		})
	}
}

// BenchmarkPacedControl sends one batch of 200-byte messages every 2 ms.
func BenchmarkPacedControl(b *testing.B) {
	for _, messageCount := range []int{1, 100} {
		b.Run(fmt.Sprintf("batch=%d", messageCount), func(b *testing.B) {
			compareWithPlainTLS(b, env.LaneControl, 200, messageCount, 2*time.Millisecond, "cpu-us/message", 1e6)
		})
	}
}

// BenchmarkMeshStart reports the cost of the control mesh, per node and peer.
func BenchmarkMeshStart(b *testing.B) {
	const nodeCount = 80
	const endpointCount = nodeCount * (nodeCount - 1)
	for range b.N {
		cluster := newTestCluster(b)
		var nodes []*testNode
		for index := range nodeCount {
			nodes = append(nodes, cluster.newNode(topology.NodeID(fmt.Sprint("a/", index))))
		}
		startBytes, startCPUTime, startTime := measureLiveBytes(), readCPUTime(b), time.Now()
		startNodes(nodes...)
		for _, node := range nodes {
			for peers := map[env.Sender]bool{}; len(peers) < nodeCount-1; {
				peers[<-node.connects] = true
			}
		}
		b.ReportMetric(time.Since(startTime).Seconds(), "connect-s")
		b.ReportMetric((readCPUTime(b)-startCPUTime).Seconds()*1e3/endpointCount, "cpu-ms/peer")
		time.Sleep(drainTimeout + time.Second)
		b.ReportMetric((measureLiveBytes()-startBytes)/endpointCount, "idle-B/peer")
		for _, node := range nodes {
			node.Close()
		}
	}
}

func measureLiveBytes() float64 {
	runtime.GC()
	runtime.GC() // The second collection empties the buffer pools.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}
