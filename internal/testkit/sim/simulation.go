// Package sim runs the production state machines in a deterministic world, with model clients,
// under the checks of package oracle. Run draws a cluster, a workload and faults from a seed;
// RunScript executes one hand-written interleaving.
//
// Invariants:
//   - A run is a function of its seed and the code. Tracing does not change it.
//   - Injected faults stay within the fault model: one site at a time loses data, and the next one
//     only after that site has caught up and no log depends on a destroyed copy.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// maxSessionGap limits how long a stream has no publisher, unless it is abandoned.
const maxSessionGap = time.Second

// simulation is the run of one seed.
type simulation struct {
	*Cluster
	scenario scenario
	streams  []*streamWorkload
	requests []*pendingRequest
	// pendingCommandCount is the number of membership commands that are being repeated.
	pendingCommandCount int
	// isStrict is set while the time limits of promises 4 and 5 apply.
	isStrict bool
	// recoveryTimeout limits each wait for progress once the faults have ended.
	recoveryTimeout time.Duration
	largeChunkCount int
	// finalRetryProbability is that of a publisher ignoring a final refusal. It is 0 after the faults.
	finalRetryProbability float64
}

// streamWorkload holds the clients of one stream.
type streamWorkload struct {
	*oracle.Stream
	publishers       []*publisher
	readers          []*reader
	liveReaders      []*liveReader
	remainderWriters []*remainderWriter
	// isAbandoned stops the replacement of publishers.
	isAbandoned bool
}

// Run simulates one seed, and returns how often it reached each counted path. The error names the
// command that replays the seed. trace may be nil.
func Run(seed uint64, trace io.Writer) (counters map[string]int, err error) {
	err = recoverViolation(func() {
		s := newSimulation(seed, trace)
		s.runFaultPhase()
		s.awaitRecovery()
		s.checkNormalOperation()
		for _, stream := range s.streams {
			s.auditRemainders(s.drawClientNode(), stream.Stream)
		}
		s.checkMissingObject()
		if seed%singleFaultInterval == 0 {
			runSingleFault(seed, trace)
			s.oracle.Counters["single_faults"]++
		}
		counters = s.ListCounters()
		for name, count := range s.oracle.Counters {
			counters["sim_"+name] = count
		}
	})
	if err != nil {
		return nil, fmt.Errorf("seed %d: %w\nreplay: go run ./cmd/baton-sim replay %d", seed, err, seed)
	}
	return counters, nil
}

// recoverViolation converts a failed check, or a panic of a state machine, to an error.
func recoverViolation(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case oracle.Violation:
			err = cause
		default:
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	run()
	return nil
}

func newSimulation(seed uint64, trace io.Writer) *simulation {
	random := rand.New(rand.NewPCG(seed, 1))
	s := &simulation{scenario: drawScenario(random), recoveryTimeout: baseRecoveryTimeout}
	if seed/FirstLiveSeed == 1 {
		s.scenario.enableLiveFirst()
	}
	config := s.scenario.buildClusterConfig(seed, random)
	config.Trace, config.HasClockEpochs = trace, seed%2 == 0
	s.Cluster = NewCluster(config)
	s.Tracef("scenario: %+v", s.scenario)
	for _, node := range s.Nodes {
		s.drawLatencies(node)
		s.drawBandwidths(node)
	}
	for index := range s.scenario.streamCount {
		stream := &streamWorkload{Stream: s.oracle.GetStream(fmt.Sprintf("s%d", index))}
		s.streams = append(s.streams, stream)
		s.superviseStream(stream)
		for range s.Random.IntN(s.scenario.maxReaderCount + 1) {
			s.startReader(stream)
		}
		if s.scenario.isLiveFirst {
			s.startLiveReader(stream)
			s.startLiveReader(stream)
		}
	}
	return s
}

func (s *simulation) drawLatencies(node *world.Node) {
	node.Disk.ChunkSyncLatency, node.Disk.RegisterSyncLatency, node.Disk.MaxJitter = 0, 0, s.scenario.maxSyncLatency
	for _, peer := range s.Nodes {
		latency := 100 * time.Microsecond
		if peer.Site != node.Site {
			latency += s.DrawDuration(s.scenario.maxLinkLatency)
		}
		s.Network.SetLatency(node.ID, peer.ID, latency)
	}
}

// superviseStream starts a new session whenever the stream has none.
func (s *simulation) superviseStream(stream *streamWorkload) {
	s.AfterFunc(s.DrawDuration(maxSessionGap), func() {
		if len(stream.listPublishers()) == 0 && !stream.isAbandoned {
			s.startPublisher(stream)
		}
		s.superviseStream(stream)
	})
}

func (w *streamWorkload) listPublishers() []*publisher {
	w.publishers = slices.DeleteFunc(w.publishers, func(p *publisher) bool { return p.isStopped })
	return w.publishers
}

// startReader follows the stream from its last acked offset.
func (s *simulation) startReader(stream *streamWorkload) {
	started := &reader{simulation: s, stream: stream.Stream, offset: stream.GetAckedOffset()}
	stream.readers = append(stream.readers, started)
	started.changeNode()
}

// drawClientNode may return a stopped node, as a stale DNS answer does, unless isStrict is set.
func (s *simulation) drawClientNode() *world.Node {
	if s.isStrict {
		return drawElement(s.Random, s.selectNodes((*world.Node).IsRunning)...)
	}
	return drawElement(s.Random, s.selectNodes(func(node *world.Node) bool { return !s.isDestroyed(node) })...)
}
