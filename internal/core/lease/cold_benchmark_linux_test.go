package lease

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/witness"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/metrics"
	"github.com/covey-live/baton/internal/node/storage"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// Each stream has a record and a descriptor.
const storedStreamCount = 500_000

// realAcceptor is one Service on a real store. It implements env.Network.
type realAcceptor struct {
	*Service
	loop       *host.Loop
	directory  string
	replies    chan struct{}
	eventTimes []time.Duration
}

func (a *realAcceptor) Send(_ topology.NodeID, envelope env.Envelope) {
	if _, isReply := envelope.Message.(*roundReply); isReply {
		a.replies <- struct{}{}
	}
}

func (a *realAcceptor) runEvent(event func()) {
	a.loop.Run(func() {
		startTime := time.Now()
		event()
		a.eventTimes = append(a.eventTimes, time.Since(startTime))
	})
}

func startRealAcceptor(b *testing.B) *realAcceptor {
	a := &realAcceptor{loop: host.NewLoop(), directory: b.TempDir(), replies: make(chan struct{}, 1<<16)}
	store, err := storage.Open(storage.Config{Directory: a.directory, Run: a.runEvent})
	require.NoError(b, err)
	b.Cleanup(func() { a.loop.Stop(); store.Close() })
	environment := &env.Env{
		StallMonitor: env.NewStallMonitor(a.loop), Self: nodeA, Boot: 1, Topology: topology.NewView(world.NewMap(3, 1, 1)), Witness: witness.Open(nil, 1),
		Router: env.NewRouter(env.Sender{Node: nodeA, Boot: 1}, a, a.loop), Random: rand.New(rand.NewPCG(1, 0)),
		Metrics: metrics.NewExporter(prometheus.NewRegistry()), Logger: slog.New(slog.DiscardHandler),
	}
	var recordKeys []string
	for index := range storedStreamCount {
		recordKeys = append(recordKeys, newRecordID(fmt.Sprint("stream-", index)).formatKey(0))
	}
	slices.Sort(recordKeys)
	for keys := range slices.Chunk(recordKeys, 10_000) {
		var registers []StoredRegister
		for _, key := range keys {
			_, id, _ := parseRegisterKey(key)
			stored := newRecord(1, 1)
			stored.Owner = topology.NodeID(fmt.Sprint(rand.Perm(60))) // A real record has 200 incompressible bytes.
			registers = append(registers, StoredRegister{Stream: id.Name, Promised: 1, Accepted: stored.Revision, Record: &stored},
				StoredRegister{Stream: id.Name, Promised: 1, Accepted: stored.Revision, Descriptor: new(newDescriptor(0))})
		}
		a.loop.Run(func() {
			require.NoError(b, ImportRegisters(environment, store.Registers(), 0, registers))
			store.Registers().Write(nil, func(error) { a.replies <- struct{}{} })
		})
		<-a.replies
	}
	a.loop.Run(func() {
		a.Service, err = NewService(environment, store.Registers())
		require.NoError(b, err)
		a.shards[0].current.catchUp.cancel()
		a.markCaughtUp(a.shards[0].current)
	})
	return a
}

func (a *realAcceptor) evictPageCache() {
	paths, _ := filepath.Glob(filepath.Join(a.directory, "registers", "*.sst"))
	for _, path := range paths {
		file, err := os.Open(path)
		if err == nil { // A compaction may have removed it.
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			file.Close()
		}
	}
}

// BenchmarkColdStore measures the events of an acceptor with a million registers. An iteration is a
// burst of requests, like its share of 8,000 takeovers.
func BenchmarkColdStore(b *testing.B) {
	const burstSize = 1333
	a, from := startRealAcceptor(b), env.Sender{Node: nodeB, Boot: 2}
	sendPrepare := func(header roundHeader) {
		a.handlePrepare(from, &prepareRequest{roundHeader: header, Epoch: protocol.Epoch(header.RoundID)})
	}
	for _, test := range []struct {
		name        string
		streamCount int
		sendRequest func(roundHeader)
	}{
		{"cached_prepare", burstSize, sendPrepare},
		{"prepare", storedStreamCount, sendPrepare},
		{"list", storedStreamCount, func(header roundHeader) {
			header.Register.Position = 0
			a.handleList(from, &listRequest{roundHeader: header, AboveCount: 64})
		}},
	} {
		b.Run(test.name, func(b *testing.B) {
			runBurst := func() {
				a.evictPageCache()
				for range burstSize {
					header := roundHeader{RoundID: uint64(a.env.Now()), Group: groupID{Generation: 1}, Register: newRecordID(fmt.Sprint("stream-", rand.IntN(test.streamCount)))}
					a.runEvent(func() { test.sendRequest(header) })
				}
				for range burstSize {
					<-a.replies
				}
			}
			for range 5 {
				runBurst()
			}
			a.loop.Run(func() { a.eventTimes = nil })
			for b.Loop() {
				runBurst()
			}
			a.loop.Run(func() {
				var total time.Duration
				for _, eventTime := range a.eventTimes {
					total += eventTime
				}
				slices.Sort(a.eventTimes)
				b.ReportMetric(float64(total.Microseconds())/float64(b.N*burstSize), "locked-µs/request")
				b.ReportMetric(float64(a.eventTimes[len(a.eventTimes)*99/100].Microseconds()), "p99-event-µs")
				b.ReportMetric(float64(slices.Max(a.eventTimes).Microseconds()), "max-event-µs")
			})
		})
	}
}
