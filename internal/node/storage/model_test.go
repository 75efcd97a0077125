package storage

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

var modelSeedCount = flag.Int("model-seed-count", 8, "number of seeds of TestStoresMatchModel")

const modelChunksPerSegment = 16

// modelPayloadBytes holds the chunk size of each segment of the model.
var modelPayloadBytes = [...]int{1, 200, 1500, 3000, 3500, 12000}

// storeModel runs random operations on a store, and predicts their results. The seed fixes the
// operations; the goroutine schedule varies.
type storeModel struct {
	t      *testing.T
	random *rand.Rand
	files  *faultFS
	store  *testStore
	// allowed holds the headers that each chunk may have; the zero header means absent. An operation
	// that failed or was interrupted adds a possibility, and one that succeeded leaves only its own.
	allowed [len(modelPayloadBytes)][modelChunksPerSegment][]protocol.ChunkHeader
	// registerStates holds the last synced state, then the state after each later write.
	registerStates []map[string]string
	// completions each wait for one operation, and apply its result to the model.
	completions []func()
	hasFault    atomic.Bool
}

func TestStoresMatchModel(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			if seed > 1 {
				testenv.SkipSlowTest(t)
			}
			t.Parallel()
			model := &storeModel{t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), files: newFaultFS(), registerStates: []map[string]string{{}}}
			for segment := range model.allowed {
				for index := range modelChunksPerSegment {
					model.allowed[segment][index] = []protocol.ChunkHeader{{}}
				}
			}
			for range 6 {
				model.runBoot()
			}
		})
	}
}

// runBoot runs until a crash or an I/O error at a random file operation, which may be in recovery.
func (m *storeModel) runBoot() {
	files, crashSeed, keptPercent := m.files, m.random.Uint64(), 50*m.random.IntN(3)
	crash := sync.OnceValue(func() *faultFS { return files.cloneAfterCrash(crashSeed, keptPercent) })
	injectsError := m.random.IntN(3) == 0
	var remainingOperations atomic.Int64
	remainingOperations.Store(1 + m.random.Int64N(500))
	hook := func(operation, _ string) error {
		if operation == "open" || operation == "read" || remainingOperations.Add(-1) != 0 {
			return nil
		}
		m.hasFault.Store(true)
		if injectsError {
			return syscall.EIO
		}
		crash()
		return nil
	}
	m.hasFault.Store(false)
	if !injectsError {
		files.setHook(hook)
	}
	m.store = openTestStore(m.t, files)
	files.setHook(hook)
	for !m.hasFault.Load() {
		m.checkChunks()
		m.checkRegisters()
		for range 1 + m.random.IntN(12) {
			m.startOperation(injectsError)
		}
		for _, complete := range m.completions {
			complete()
		}
		m.completions = nil
	}
	require.Zero(m.t, m.store.readMetric("baton_disk_corruptions_total"), "a crash was reported as corruption")
	require.NoError(m.t, m.store.Close())
	m.files = crash()
}

func getModelKey(segment int) record.SegmentKey {
	return record.SegmentKey{Stream: "abc"[:1+segment/2], ID: record.SegmentID{Epoch: 1, Version: uint64(segment)}}
}

// trackOperation calls apply, in call order, with whether the operation was acknowledged. After an
// I/O error an acknowledgement still counts; after a crash it does not.
func (m *storeModel) trackOperation(injectsError bool, start func(done func(error)), apply func(isAcked bool)) {
	isBeforeCrash := false
	result := m.store.startRequest(func(done func(error)) {
		start(func(err error) {
			isBeforeCrash = injectsError || !m.hasFault.Load()
			done(err)
		})
	})
	m.completions = append(m.completions, func() { apply(m.checkSuccess(<-result) && isBeforeCrash) })
}

func (m *storeModel) checkSuccess(err error) bool {
	if err != nil {
		require.ErrorIs(m.t, err, env.ErrDiskFailed)
		require.True(m.t, m.hasFault.Load(), "error without a fault: %v", err)
	}
	return err == nil
}

func (m *storeModel) startOperation(injectsError bool) {
	segment := m.random.IntN(len(modelPayloadBytes))
	key, payloadBytes := getModelKey(segment), modelPayloadBytes[segment]
	allowHeader := func(index int, header protocol.ChunkHeader, isAcked bool) {
		if isAcked {
			m.allowed[segment][index] = nil
		}
		m.allowed[segment][index] = append(m.allowed[segment][index], header)
	}
	switch choice := m.random.IntN(12); {
	case choice == 0:
		m.trackOperation(injectsError, func(done func(error)) { m.store.Chunks().Delete(key, done) }, func(isAcked bool) {
			for index := range modelChunksPerSegment {
				allowHeader(index, protocol.ChunkHeader{}, isAcked)
			}
		})
	case choice < 9:
		first := m.random.IntN(modelChunksPerSegment)
		chunks := generateChunks(m.random.Int(), protocol.Offset(first*payloadBytes), m.random.IntN(modelChunksPerSegment-first+1), payloadBytes)
		m.trackOperation(injectsError, func(done func(error)) { m.store.Chunks().Append(key, chunks, done) }, func(isAcked bool) {
			for index, chunk := range chunks {
				allowHeader(first+index, chunk.ChunkHeader, isAcked)
			}
		})
	default:
		m.startRegisterWrite(injectsError)
	}
}

func (m *storeModel) generateRegisterKey() string { return fmt.Sprint(m.random.IntN(30)) }

func (m *storeModel) startRegisterWrite(injectsError bool) {
	state := maps.Clone(m.registerStates[len(m.registerStates)-1])
	var entries []env.KeyValue
	for range m.random.IntN(5) {
		entry := env.KeyValue{Key: m.generateRegisterKey()}
		delete(state, entry.Key)
		if kind := m.random.IntN(4); kind > 0 {
			entry.Value = generateChunks(m.random.Int(), 0, 1, []int{0, 0, 20, 20000}[kind])[0].Payload
			state[entry.Key] = string(entry.Value)
		}
		entries = append(entries, entry)
	}
	m.registerStates = append(m.registerStates, state)
	m.trackOperation(injectsError, func(done func(error)) { m.store.Registers().Write(entries, done) }, func(isAcked bool) {
		if isAcked {
			m.registerStates = m.registerStates[1:]
		}
	})
	m.checkRegisterReads(state)
}

func (m *storeModel) checkRegisterReads(state map[string]string) {
	from, end, maxCount := m.generateRegisterKey(), m.generateRegisterKey(), m.random.IntN(8)
	value, err := m.store.Registers().Get(from)
	if m.checkSuccess(err) {
		expected, exists := state[from]
		require.True(m.t, exists == (value != nil) && expected == string(value), "value of key %q differs", from)
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(state)), func(key string) bool { return key < from || key >= end })
	for _, scan := range []func(string, string, int) ([]env.KeyValue, error){m.store.Registers().Scan, m.store.Registers().ScanReverse} {
		entries, err := scan(from, end, maxCount)
		if m.checkSuccess(err) {
			require.Equal(m.t, min(maxCount, len(keys)), len(entries))
			for index, entry := range entries {
				require.True(m.t, entry.Key == keys[index] && string(entry.Value) == state[entry.Key], "entry %d differs", index)
			}
		}
		slices.Reverse(keys)
	}
}

// checkRegisters checks that the registers hold the synced writes and a prefix of the others.
func (m *storeModel) checkRegisters() {
	entries, err := m.store.Registers().Scan("", "a", 100)
	if !m.checkSuccess(err) {
		return
	}
	actual := map[string]string{}
	for _, entry := range entries {
		actual[entry.Key] = string(entry.Value)
	}
	isAllowed := slices.ContainsFunc(m.registerStates, func(state map[string]string) bool { return maps.Equal(state, actual) })
	require.True(m.t, isAllowed, "the registers match none of the %d allowed states", len(m.registerStates))
	m.registerStates = []map[string]string{actual}
}

// checkChunks checks every chunk. What it reads is synced, and so must survive all later crashes.
func (m *storeModel) checkChunks() {
	for segment, payloadBytes := range modelPayloadBytes {
		for index, allowed := range m.allowed[segment] {
			from := protocol.Offset(index*payloadBytes + m.random.IntN(payloadBytes))
			chunks, err := m.store.readRange(getModelKey(segment), from, from+1, 1)
			if !m.checkSuccess(ignoreError(err, env.ErrNotStored)) {
				return
			}
			var actual protocol.ChunkHeader
			if err == nil {
				require.NoError(m.t, chunks[0].Verify())
				actual = chunks[0].ChunkHeader
			}
			require.Contains(m.t, allowed, actual, "segment=%d, index=%d", segment, index)
			m.allowed[segment][index] = []protocol.ChunkHeader{actual}
		}
	}
}
