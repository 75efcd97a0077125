package bufferpool

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func getFilledBuffer(length int, value byte) ([]byte, Reference) {
	data, reference := Get(length)
	copy(data, bytes.Repeat([]byte{value}, length))
	return data, reference
}

func TestBufferHasTheRequestedLengthAndLittleWaste(t *testing.T) {
	for power := 1; power <= 8<<20; power *= 2 {
		for _, length := range []int{power - 1, power, power + 1, power + power/4, power + power/4 + 1} {
			data, reference := Get(length)
			require.Len(t, data, length)
			require.Equal(t, length, cap(data), "the capacity exposes an earlier payload")
			require.LessOrEqual(t, cap(reference.buffer.data), max(minBufferBytes, length+length/4))
			reference.Release()
		}
	}
}

func TestOnlyTheLastReleasePoisonsTheData(t *testing.T) {
	for _, length := range []int{1, 100, 75_000} {
		data, first := getFilledBuffer(length, 7)
		expected, second := bytes.Clone(data), first.Retain()
		first.Release()
		require.Equal(t, expected, data)
		second.Release()
		require.NotEqual(t, expected, data)
	}
}

func TestAbandonedBufferIsNeverRecycled(t *testing.T) {
	data, first := getFilledBuffer(100, 7)
	second := first.Retain()
	first.Abandon()
	first.Release()
	second.Release()
	require.Equal(t, bytes.Repeat([]byte{7}, 100), data)
}

func TestReleasedReferencePanicsEvenIfItsBufferIsLentAgain(t *testing.T) {
	_, released := Get(100)
	released.Release()
	require.Panics(t, released.Release)
	require.Panics(t, func() { released.Retain() })
	_, current := Get(100)
	for current.buffer != released.buffer { // A sync.Pool may drop a buffer.
		released = current
		released.Release()
		_, current = Get(100)
	}
	require.Panics(t, released.Release)
	require.Panics(t, func() { released.Retain() })
	require.NotPanics(t, current.Release)
}

func TestConcurrentHoldersSeeTheirOwnData(t *testing.T) {
	var holders sync.WaitGroup
	for index := range 2000 {
		data, reference := getFilledBuffer(100, byte(index))
		for range 3 {
			held := reference.Retain()
			holders.Go(func() {
				defer held.Release()
				if bytes.Count(data, []byte{byte(index)}) != len(data) {
					t.Errorf("buffer %d was overwritten: %x", index, data)
				}
			})
		}
		reference.Release()
	}
	holders.Wait()
}
