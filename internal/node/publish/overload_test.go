package publish

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/protocol"
)

const (
	chunkBytes    = 75_000
	chunkInterval = 100 * time.Millisecond
)

// bottleneck commits the chunks of all streams in arrival order. Its fields belong to events.
type bottleneck struct {
	service *Service
	// streamCapacity is the number of 6 Mbps streams that it carries.
	streamCapacity int
	latency        time.Duration
	idleAt         time.Time
	encoders       sync.WaitGroup
}

// liveStream is a 6 Mbps encoder and its owner.
type liveStream struct {
	*bottleneck
	connection  *Connection
	startedAt   time.Time
	maxAckDelay time.Duration
	acked       protocol.Offset
}

func (s *liveStream) End()        {}
func (s *liveStream) Disconnect() {}

func (s *liveStream) Write(chunk protocol.Chunk) {
	queueDelay := max(0, time.Until(s.idleAt)) + chunkInterval/time.Duration(s.streamCapacity)
	s.idleAt = time.Now().Add(queueDelay)
	s.service.loop.AfterFunc(queueDelay+s.latency, func() {
		s.acked, s.maxAckDelay = chunk.End(), max(s.maxAckDelay, time.Since(s.getGenerationTime(chunk.Offset)))
		(*encoder)(s.connection).Ack(chunk.End())
	})
}

func (s *liveStream) getGenerationTime(offset protocol.Offset) time.Time {
	return s.startedAt.Add(time.Duration(offset/chunkBytes) * chunkInterval)
}

func (s *liveStream) writeChunks() {
	for header := (protocol.ChunkHeader{Length: chunkBytes}); s.connection.Write(protocol.Chunk{ChunkHeader: header}) == nil; {
		header.Offset = header.End()
		time.Sleep(time.Until(s.getGenerationTime(header.Offset)))
	}
}

func runWithBottleneck(t *testing.T, streamCapacity int, latency time.Duration, test func(*testing.T, *bottleneck)) {
	runWithService(t, 0, func(t *testing.T, service *Service) {
		b := &bottleneck{service: service, streamCapacity: streamCapacity, latency: latency}
		service.getReplicaRoundTrip = func() time.Duration { return min(latency, 120*time.Millisecond) }
		service.connectOwner = func(hello ingest.Hello, target ingest.Encoder) streamOwner {
			service.loop.Post(func() { target.Resume(hello.State, 0) })
			return &liveStream{bottleneck: b, connection: (*Connection)(target.(*encoder))}
		}
		defer b.encoders.Wait()
		defer service.Close()
		test(t, b)
	})
}

// offerStreams starts one stream each 7 ms, and returns those that were admitted.
func (b *bottleneck) offerStreams(count int, hello ingest.Hello, backlog time.Duration) (admitted []*liveStream) {
	for range count {
		time.Sleep(7 * time.Millisecond)
		connection := b.service.Open(func(Status) {})
		if err := connection.Start(hello); err != nil {
			connection.Close(err)
			continue
		}
		b.service.loop.Run(func() {
			stream := connection.owner.(*liveStream)
			stream.startedAt, admitted = time.Now().Add(-backlog), append(admitted, stream)
			b.encoders.Go(stream.writeChunks)
		})
	}
	return admitted
}

type groupResult struct {
	maxAckDelay, maxBacklog time.Duration
	closed                  []Status
}

func (b *bottleneck) measureStreams(streams []*liveStream) (result groupResult) {
	b.service.loop.Run(func() {
		b.service.mutex.Lock()
		defer b.service.mutex.Unlock()
		for _, stream := range streams {
			result.maxAckDelay = max(result.maxAckDelay, stream.maxAckDelay)
			result.maxBacklog = max(result.maxBacklog, time.Since(stream.getGenerationTime(stream.acked)))
			if status := stream.connection.status; status.IsClosed {
				result.closed = append(result.closed, status)
			}
		}
	})
	return result
}

func (b *bottleneck) requireUndisturbed(t *testing.T, streams []*liveStream, maxQueueDelay time.Duration) {
	t.Helper()
	result := b.measureStreams(streams)
	require.Empty(t, result.closed)
	require.Less(t, result.maxAckDelay, b.latency+maxQueueDelay)
}

func TestOverloadShedsOnlySessionsOnProbation(t *testing.T) {
	runWithBottleneck(t, 100, 40*time.Millisecond, func(t *testing.T, b *bottleneck) {
		established := b.offerStreams(80, newHello, 0)
		time.Sleep(5 * time.Second)
		excess := b.offerStreams(250, newHello, 0)
		require.Less(t, len(excess), 150)
		require.Len(t, b.offerStreams(1, resumingHello, 0), 1)
		time.Sleep(4 * time.Second)

		shed := b.measureStreams(excess).closed
		require.LessOrEqual(t, len(excess)-len(shed), 20)
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(shed[0].Err))
		retry := ingest.Hello{State: shed[0].State}
		require.Less(t, len(b.offerStreams(100, retry, 2*time.Second)), 20)
		require.NotEmpty(t, b.offerStreams(2000, retry, 2*time.Second))
		b.requireUndisturbed(t, established, 3*targetQueueDelay)
	})
}

func TestStallOrLatencyStepDuringARampShedsNobody(t *testing.T) {
	for name, applyFault := range map[string]func(*bottleneck){
		"stall":        func(b *bottleneck) { b.idleAt = time.Now().Add(2 * time.Second) },
		"latency step": func(b *bottleneck) { b.latency += 250 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			runWithBottleneck(t, 130, 40*time.Millisecond, func(t *testing.T, b *bottleneck) {
				streams := b.offerStreams(80, newHello, 0)
				b.service.loop.Run(func() { applyFault(b) })
				time.Sleep(6 * time.Second)
				streams = append(streams, b.offerStreams(20, newHello, 0)...)
				require.Len(t, streams, 100)
				time.Sleep(10 * time.Second)
				b.requireUndisturbed(t, streams, 2500*time.Millisecond)
			})
		})
	}
}

func TestBurstThatFitsIsNotSlowed(t *testing.T) {
	for _, latency := range []time.Duration{20 * time.Millisecond, 140 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			runWithBottleneck(t, 150, latency, func(t *testing.T, b *bottleneck) {
				streams := b.offerStreams(100, newHello, 0)
				require.Len(t, streams, 100)
				time.Sleep(10 * time.Second)
				b.requireUndisturbed(t, streams, latency)
			})
		})
	}
}

// The window grows once per commit, so a burst takes several of them to reach its bitrate.
func TestSlowCommitsWithoutQueueAreNotOverload(t *testing.T) {
	runWithBottleneck(t, 150, 400*time.Millisecond, func(t *testing.T, b *bottleneck) {
		streams := b.offerStreams(100, newHello, 0)
		require.Len(t, streams, 100)
		time.Sleep(10 * time.Second)
		result := b.measureStreams(streams)
		require.Empty(t, result.closed)
		require.Less(t, result.maxBacklog, b.latency+targetQueueDelay)
	})
}

func TestBacklogOnAnIdleNodeCatchesUpAfterSyncsBecomeSlow(t *testing.T) {
	runWithBottleneck(t, 150, 20*time.Millisecond, func(t *testing.T, b *bottleneck) {
		b.offerStreams(1, newHello, 0)
		time.Sleep(time.Second)
		b.service.loop.Run(func() { b.latency = 400 * time.Millisecond })
		streams := b.offerStreams(1, newHello, 20*time.Second)
		time.Sleep(10 * time.Second)
		require.Less(t, b.measureStreams(streams).maxBacklog, time.Second)
	})
}

func TestBacklogsUseOnlySpareBandwidth(t *testing.T) {
	runWithBottleneck(t, 100, 40*time.Millisecond, func(t *testing.T, b *bottleneck) {
		established := b.offerStreams(60, resumingHello, 0)
		backlogs := b.offerStreams(10, resumingHello, 30*time.Second)
		time.Sleep(3 * time.Second)
		added := b.offerStreams(2, newHello, 0)
		require.Len(t, added, 2)
		time.Sleep(9 * time.Second) // The spare bandwidth carries the backlogs in 10.5 s.
		require.Less(t, b.measureStreams(backlogs).maxBacklog, time.Second)
		b.requireUndisturbed(t, append(established, added...), 3*targetQueueDelay)
	})
}
