package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/core/repair/retention"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// scenario holds the parameters that a seed draws before its run. Each seed enables only some
// faults and uses extreme rather than average values (swarm testing), because a mix of everything
// keeps the cluster unavailable and hides the interleavings that need partial progress.
type scenario struct {
	siteCount, regionCount, shardCount int
	// largeSiteCount sites have two nodes, and the others one.
	largeSiteCount   int
	maxLinkLatency   time.Duration
	maxAccessLatency time.Duration
	maxSyncLatency   time.Duration
	capacity         capacity

	streamCount, maxReaderCount   int
	chunkInterval                 time.Duration
	maxBurstChunks, maxChunkBytes int
	earlyDataProbability          float64
	segmentChunkCount             int
	maxSegmentAge                 time.Duration

	repair     repair.Options
	hasArchive bool

	faultPhaseDuration time.Duration
	meanFaultInterval  time.Duration
	maxFaultDuration   time.Duration
	// faultProbability is that of each fault type being enabled.
	faultProbability float64
	// burstProbability is that of a fault being followed by another within a few round trips.
	burstProbability float64
	// unreliableKindProbability and triggerKindProbability apply to each message type.
	unreliableKindProbability, triggerKindProbability float64

	// A backlog precedes the faults, and a long outage interrupts them. Both are rare, because they
	// multiply the cost of a run.
	hasBacklog         bool
	longOutageDuration time.Duration
	// hasSlowTails makes half of the faults slow tails, and lets a segment hold them.
	hasSlowTails bool
	// isLiveFirst is set from FirstLiveSeed on.
	isLiveFirst bool
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawScenario(random *rand.Rand) scenario {
	drawMilliseconds := func(values ...time.Duration) time.Duration { return drawElement(random, values...) * time.Millisecond }
	siteCount := drawElement(random, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7)
	drawn := scenario{
		siteCount:        siteCount,
		regionCount:      drawElement(random, siteCount, siteCount, 1+random.IntN(siteCount)),
		shardCount:       drawElement(random, 1, 1, 2, 3),
		largeSiteCount:   drawElement(random, 0, 0, 0, 1, 2),
		maxLinkLatency:   drawMilliseconds(5, 30, 60, 60),
		maxAccessLatency: drawMilliseconds(1, 40),
		maxSyncLatency:   drawMilliseconds(1, 10, 30),

		streamCount:          drawElement(random, 1, 1, 1, 2, 3),
		maxReaderCount:       drawElement(random, 0, 1, 3),
		chunkInterval:        drawMilliseconds(80, 200, 400),
		maxBurstChunks:       drawElement(random, 1, 1, 3),
		maxChunkBytes:        drawElement(random, 100, 100, 12_000), // The latter exceeds a fence reply's inline tail.
		earlyDataProbability: drawElement(random, 0, 0.5, 1),
		segmentChunkCount:    drawElement(random, 4, 15, 60, 1000),
		maxSegmentAge:        drawMilliseconds(2000, 60_000),

		repair: repair.Options{
			AuditDelay:              drawMilliseconds(200, 1000, 1000),
			UnreachableTimeout:      drawMilliseconds(1000, 600_000),
			ScrubBytesPerSecond:     repair.DefaultOptions().ScrubBytesPerSecond,
			ScrubInterval:           8 * time.Second,
			BroadcastTimeout:        drawMilliseconds(300, 2000, 600_000),
			SweepInterval:           8 * time.Second,
			Retention:               drawElement(random, retention.Policy{}, retention.Policy{}, retention.Policy{}, retention.Policy{MaxAge: 3 * time.Second}, retention.Policy{MaxStreamBytes: 1000}),
			ArchiveSurvivesSiteLoss: drawElement(random, false, true),
		},
		hasArchive: drawElement(random, false, false, true),

		faultPhaseDuration:        drawMilliseconds(3000, 8000, 16_000),
		meanFaultInterval:         drawMilliseconds(100, 300, 1000),
		maxFaultDuration:          drawMilliseconds(100, 1000, 3000, 8000),
		faultProbability:          drawElement(random, 0.15, 0.3, 0.6),
		burstProbability:          drawElement(random, 0, 0.3, 0.6),
		unreliableKindProbability: drawElement(random, 0, 0.1, 0.3),
		triggerKindProbability:    drawElement(random, 0, 0.1, 0.3),
	}
	switch rank := random.IntN(256); {
	case rank == 0:
		// The longest exceeds the default UnreachableTimeout. Few segments keep the minutes cheap.
		drawn.longOutageDuration = drawElement[time.Duration](random, 2, 6, 12) * time.Minute
		drawn.streamCount, drawn.chunkInterval, drawn.segmentChunkCount, drawn.maxSegmentAge = 1, 400*time.Millisecond, 1000, time.Minute
	case rank <= 8:
		drawn.hasBacklog, drawn.maxSegmentAge = true, time.Minute
	case rank <= 24:
		// A slow tail needs a publisher that is connected, so other faults are sparse.
		drawn.hasSlowTails, drawn.faultProbability, drawn.meanFaultInterval = true, 0.15, 300*time.Millisecond
		drawn.unreliableKindProbability, drawn.maxFaultDuration = 0, min(drawn.maxFaultDuration, time.Second)
		drawn.faultPhaseDuration = max(drawn.faultPhaseDuration, 2*slowTailDuration)
	}
	if drawn.hasBacklog || random.IntN(8) == 0 {
		drawn.capacity = capacity{
			node: drawElement(random, 0, 100, 1000) * megabit,
			link: drawElement(random, 0, 0, 100) * megabit,
			disk: drawElement(random, 0, 400, 4000) * megabit,
		}
	}
	return drawn
}

func (s scenario) buildClusterConfig(seed uint64, random *rand.Rand) ClusterConfig {
	var nodes []topology.Node
	for siteIndex := range s.siteCount {
		nodes = append(nodes, s.describeNode(siteIndex, 1))
		if siteIndex < s.largeSiteCount {
			nodes = append(nodes, s.describeNode(siteIndex, 2))
		}
	}
	options := engine.DefaultOptions()
	if !s.hasLargeChunks() {
		options.Ingest.MaxSegmentBytes = int64(s.segmentChunkCount * s.maxChunkBytes / 2)
	}
	options.Ingest.MaxSegmentAge = s.maxSegmentAge
	options.Repair = s.repair
	if s.hasArchive && s.repair.ArchiveSurvivesSiteLoss && seed%2 == 0 {
		options.Ingest.OmitsThirdCopy, options.Repair.OmitsThirdCopy = true, true
	}
	return ClusterConfig{
		HasArchive:     s.hasArchive,
		HasReceiver:    random.IntN(4) > 0,
		Seed:           seed,
		Map:            topology.NewMap(nodes, s.shardCount),
		Options:        options,
		EncodeMessages: random.IntN(16) == 0 && !s.hasLargeChunks(), // Encoding copies the payloads.
		HasLinkEvents:  random.IntN(2) == 0,

		WitnessSurvivalProbability: drawElement(random, 0, 0.7, 1),
	}
}

func (s scenario) hasLargeChunks() bool { return s.hasBacklog || s.hasSlowTails }

func (s scenario) describeNode(siteIndex, nodeNumber int) topology.Node {
	node := world.DescribeNode(string(rune('a'+siteIndex)), nodeNumber)
	node.Region = fmt.Sprintf("region%d", siteIndex%s.regionCount)
	return node
}
