package storage

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// completionTimeout is the virtual time that a contractStore gives a request.
const completionTimeout = 5 * time.Second

var errPending = errors.New("the request has not completed")

// contractStore offers the operations of a storeFixture as blocking calls.
type contractStore struct {
	storeFixture
	t *testing.T
}

// awaitResult also checks that the request completes at most once, and not during the call.
func awaitResult[T any](s contractStore, start func(env.ChunkStore, env.RegisterStore, func(T, error))) (result T, err error) {
	s.t.Helper()
	completions := make(chan func() (T, error), 2)
	var immediateCount int
	s.runEvent(func(chunks env.ChunkStore, registers env.RegisterStore) {
		start(chunks, registers, func(value T, cause error) { completions <- func() (T, error) { return value, cause } })
		immediateCount = len(completions)
	})
	s.advanceTime(completionTimeout)
	require.Zero(s.t, immediateCount)
	require.LessOrEqual(s.t, len(completions), 1)
	if len(completions) == 0 {
		return result, errPending
	}
	return (<-completions)()
}

func (s contractStore) appendChunks(key record.SegmentKey, chunks ...protocol.Chunk) error {
	_, err := awaitResult(s, func(store env.ChunkStore, _ env.RegisterStore, done func(any, error)) {
		store.Append(key, chunks, func(err error) { done(nil, err) })
	})
	return err
}

func (s contractStore) deleteSegment(key record.SegmentKey) error {
	_, err := awaitResult(s, func(store env.ChunkStore, _ env.RegisterStore, done func(any, error)) {
		store.Delete(key, func(err error) { done(nil, err) })
	})
	return err
}

func (s contractStore) readRange(key record.SegmentKey, from, end protocol.Offset, maxBytes int) ([]protocol.Chunk, error) {
	return awaitResult(s, func(store env.ChunkStore, _ env.RegisterStore, done func([]protocol.Chunk, error)) {
		store.Read(key, from, end, maxBytes, done)
	})
}

// requireRead checks the result of an unbounded read.
func (s contractStore) requireRead(key record.SegmentKey, from protocol.Offset, expected []protocol.Chunk, expectedErr error) {
	s.t.Helper()
	chunks, err := s.readRange(key, from, math.MaxUint64, math.MaxInt)
	require.ErrorIs(s.t, err, expectedErr)
	requireEqualChunks(s.t, expected, chunks)
}

func (s contractStore) readHeaders(key record.SegmentKey, from protocol.Offset, maxCount int) ([]protocol.ChunkHeader, error) {
	return awaitResult(s, func(store env.ChunkStore, _ env.RegisterStore, done func([]protocol.ChunkHeader, error)) {
		store.ReadHeaders(key, from, math.MaxUint64, maxCount, done)
	})
}

func (s contractStore) findEnd(key record.SegmentKey, start protocol.Offset, verify bool) (protocol.Offset, error) {
	return awaitResult(s, func(store env.ChunkStore, _ env.RegisterStore, done func(protocol.Offset, error)) {
		store.FindEnd(key, start, verify, done)
	})
}

func (s contractStore) requireEnd(key record.SegmentKey, start protocol.Offset, verify bool, expected protocol.Offset) {
	s.t.Helper()
	end, err := s.findEnd(key, start, verify)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, end)
	ends, err := awaitResult(s, func(store env.ChunkStore, _ env.RegisterStore, done func([]protocol.Offset, error)) {
		store.FindEnds([]env.SegmentStart{{Key: record.SegmentKey{Stream: "absent"}, Start: 7}, {Key: key, Start: start}}, done)
	})
	require.NoError(s.t, err)
	require.Equal(s.t, []protocol.Offset{7, expected}, ends)
}

func (s contractStore) listSegments(after record.SegmentKey, maxCount int) ([]record.SegmentKey, error) {
	return awaitResult(s, func(store env.ChunkStore, _ env.RegisterStore, done func([]record.SegmentKey, error)) {
		store.ListSegments(after, maxCount, done)
	})
}

func (s contractStore) getHealth() (health env.DiskHealth) {
	s.runEvent(func(store env.ChunkStore, _ env.RegisterStore) { health = store.GetHealth() })
	return health
}

func (s contractStore) writeRegisters(entries ...env.KeyValue) error {
	_, err := awaitResult(s, func(_ env.ChunkStore, store env.RegisterStore, done func(any, error)) {
		store.Write(entries, func(err error) { done(nil, err) })
	})
	return err
}

func (s contractStore) requireRegister(key string, expected []byte, expectedErr error) {
	s.t.Helper()
	var value []byte
	var err error
	s.runEvent(func(_ env.ChunkStore, store env.RegisterStore) { value, err = store.Get(key) })
	require.ErrorIs(s.t, err, expectedErr)
	require.Equal(s.t, expected, value)
}

// requireScans checks the concatenated keys that a range yields in each direction.
func (s contractStore) requireScans(from, end string, maxCount int, expectedForward, expectedReverse string) {
	s.t.Helper()
	var results [2][]env.KeyValue
	var errs [2]error
	s.runEvent(func(_ env.ChunkStore, store env.RegisterStore) {
		results[0], errs[0] = store.Scan(from, end, maxCount)
		results[1], errs[1] = store.ScanReverse(from, end, maxCount)
	})
	require.NoError(s.t, errors.Join(errs[:]...))
	var keys [2]string
	for index, entries := range results {
		for _, entry := range entries {
			keys[index] += entry.Key
		}
	}
	require.Equal(s.t, [2]string{expectedForward, expectedReverse}, keys)
}
