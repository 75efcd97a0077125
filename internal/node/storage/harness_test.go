package storage

import (
	"cmp"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

var (
	realFiles  = osFileSystem{vfs.Default}
	testLimits = limits{fileBytes: 512 << 10, appendQueueBytes: 64 << 20, registerQueueBytes: 4 << 20, rebuildWaitTimeout: time.Minute, erasureTimeSlice: time.Hour}
)

// testStore offers the operations of a Store as blocking calls.
type testStore struct {
	*Store
	t        testing.TB
	loop     *host.Loop
	registry *prometheus.Registry
}

func openTestStore(t testing.TB, files fileSystem) *testStore {
	return openConfiguredStore(t, files, Config{}, testLimits)
}

func openConfiguredStore(t testing.TB, files fileSystem, config Config, limits limits) *testStore {
	t.Helper()
	loop, registry := host.NewLoop(), prometheus.NewRegistry()
	config.Directory, config.Run, config.Registerer = cmp.Or(config.Directory, "/data"), loop.Run, registry
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
	store, err := openStore(config, files, limits)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, store.Close())
		store = nil // A parallel subtest retains this function, and thus its files, until its parent ends.
	})
	return &testStore{store, t, loop, registry}
}

func newKey(stream string) record.SegmentKey {
	return record.SegmentKey{Stream: stream, ID: record.SegmentID{Epoch: 3, Version: 1}}
}

// generateChunks returns count contiguous chunks whose payloads depend on seed.
func generateChunks(seed int, start protocol.Offset, count, payloadBytes int) (chunks []protocol.Chunk) {
	random := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)})
	for range count {
		payload := make([]byte, payloadBytes)
		_, _ = random.Read(payload)
		chunk := protocol.NewChunk(start, payload)
		chunk.Epoch, chunk.Timestamp, chunk.Attempt, chunk.Flags = 3, 7, uint32(seed), protocol.FlagKeyframe
		if (seed+len(chunks))%2 == 0 { // Files and appends thus mix both versions of the header.
			chunk.Time = 1_800_000_000_000 + int64(start)
		}
		chunks, start = append(chunks, chunk), chunk.End()
	}
	return chunks
}

// startRequest runs start as an event, and returns a channel that receives its result.
func (s *testStore) startRequest(start func(done func(error))) <-chan error {
	result := make(chan error, 1)
	s.loop.Run(func() { start(func(err error) { result <- err }) })
	return result
}

func (s *testStore) startAppend(key record.SegmentKey, chunks []protocol.Chunk) <-chan error {
	return s.startRequest(func(done func(error)) { s.Chunks().Append(key, chunks, done) })
}

func (s *testStore) startDelete(key record.SegmentKey) <-chan error {
	return s.startRequest(func(done func(error)) { s.Chunks().Delete(key, done) })
}

func (s *testStore) startWrite(entries ...env.KeyValue) <-chan error {
	return s.startRequest(func(done func(error)) { s.Registers().Write(entries, done) })
}

func (s *testStore) readRange(key record.SegmentKey, from, end protocol.Offset, maxBytes int) ([]protocol.Chunk, error) {
	return host.Await(s.t.Context(), s.loop, func(done func([]protocol.Chunk, error)) { s.Chunks().Read(key, from, end, maxBytes, done) })
}

func (s *testStore) readFrom(key record.SegmentKey, from protocol.Offset) ([]protocol.Chunk, error) {
	return s.readRange(key, from, math.MaxUint64, math.MaxInt)
}

func (s *testStore) findEnd(key record.SegmentKey, start protocol.Offset, verify bool) protocol.Offset {
	end, err := host.Await(s.t.Context(), s.loop, func(done func(protocol.Offset, error)) { s.Chunks().FindEnd(key, start, verify, done) })
	require.NoError(s.t, err)
	return end
}

func (s *testStore) listSegments(after record.SegmentKey, maxCount int) []record.SegmentKey {
	keys, err := host.Await(s.t.Context(), s.loop, func(done func([]record.SegmentKey, error)) { s.Chunks().ListSegments(after, maxCount, done) })
	require.NoError(s.t, err)
	return keys
}

// requireChunks checks that a read from the first expected chunk returns exactly expected.
func (s *testStore) requireChunks(key record.SegmentKey, expected []protocol.Chunk) {
	s.t.Helper()
	actual, err := s.readFrom(key, expected[0].Offset)
	require.NoError(s.t, err)
	requireEqualChunks(s.t, expected, actual)
}

func requireEqualChunks(t testing.TB, expected, actual []protocol.Chunk) {
	t.Helper()
	require.Equal(t, len(expected), len(actual), "chunk count")
	for index, chunk := range actual {
		require.Equal(t, expected[index].ChunkHeader, chunk.ChunkHeader)
		require.True(t, string(expected[index].Payload) == string(chunk.Payload), "payload at offset %d differs", chunk.Offset)
	}
}

// readMetric returns the value of a counter, or the sample count of a histogram.
func (s *testStore) readMetric(name string) float64 {
	families, err := s.registry.Gather()
	require.NoError(s.t, err)
	for _, family := range families {
		if metric := family.GetMetric()[0]; family.GetName() == name {
			return metric.GetCounter().GetValue() + float64(metric.GetHistogram().GetSampleCount())
		}
	}
	require.FailNow(s.t, "metric is not registered", name)
	return 0
}
