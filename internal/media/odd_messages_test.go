//go:build linux || darwin

package media_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/media/flv"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
)

func encodeVideoMessage(units ...[]byte) []byte {
	body := []byte("\x27\x01\x00\x00\x00")
	for _, unit := range units {
		body = append(binary.BigEndian.AppendUint32(body, uint32(len(unit))), unit...)
	}
	return body
}

func encodeSequenceHeader(units ...[]byte) []byte {
	return bytes.Join(append([][]byte{[]byte("\x17\x00\x00\x00\x00")}, units...), mpegts.StartCode)
}

// measureRemuxing returns the CPU time of the calling thread, which the load of the machine hardly changes.
func measureRemuxing(t *testing.T, bodies [][]byte, defersConfiguration bool) (allocatedBytes int, cpuTime time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	remuxer := flv.NewRemuxer(io.Discard, func(string) {})
	remuxer.DefersConfiguration = defersConfiguration
	allocatedBytes = mediatest.CountAllocatedBytes(func() {
		require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
		for index, body := range bodies {
			_ = remuxer.WriteTag(flv.Tag{Type: flv.TypeVideo, Milliseconds: uint32(40 * index), Body: body}) // Close returns the error.
		}
		require.NoError(t, remuxer.Close())
		require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	})
	return allocatedBytes, time.Duration(end.Nano() - start.Nano())
}

// The cost of small RTMP messages must not depend on the state that an earlier large one has left.
func TestWorkIsLinearInOddRTMPMessages(t *testing.T) {
	const messageCount, maxCostRatio, fixedBytes, fixedCPUTime = 3000, 5, 4 << 20, 50 * time.Millisecond
	sps, pps, keyframeSlice := []byte("\x67\x64\x00\x0b\xac"), []byte("\x68\xeb\xe3"), []byte("\x65\x88\x84")
	random := rand.New(rand.NewPCG(1, 0))
	manySets := slices.Repeat([][]byte{slices.Concat(pps, bytes.Repeat([]byte{0x55}, 55))}, 900+random.IntN(100))
	largeMessages := map[string][]byte{
		"units without a slice": encodeVideoMessage(manySets...),
		"one large unit":        encodeVideoMessage(bytes.Repeat([]byte{0x0c}, 40_000)),
		"sequence header":       encodeSequenceHeader(append(manySets, sps)...),
	}
	smallMessages := map[string][]byte{
		"delimiters":            encodeVideoMessage([]byte("\x09\xf0")),
		"padding":               encodeVideoMessage(nil),
		"filler units":          encodeVideoMessage([]byte("\x0c\x80")),
		"pictures":              encodeVideoMessage([]byte("\x41\x9a\x24")),
		"keyframes":             encodeVideoMessage(keyframeSlice),
		"keyframes with an SPS": encodeVideoMessage([]byte("\x67\x64\x00\x0c\xac"), keyframeSlice),
	}
	start := append([][]byte{encodeSequenceHeader(sps, pps)}, slices.Repeat([][]byte{encodeVideoMessage(keyframeSlice)}, 50)...)
	for smallName, small := range smallMessages {
		repeated := slices.Repeat([][]byte{small}, messageCount)
		controlBytes, controlCPUTime := measureRemuxing(t, slices.Concat(start, repeated), false)
		for largeName, large := range largeMessages {
			t.Run(largeName+"/"+smallName, func(t *testing.T) {
				for _, defersConfiguration := range []bool{false, true} {
					allocatedBytes, cpuTime := measureRemuxing(t, slices.Concat(start, [][]byte{large}, repeated), defersConfiguration)
					require.Less(t, allocatedBytes, fixedBytes+maxCostRatio*controlBytes)
					require.Less(t, cpuTime, fixedCPUTime+maxCostRatio*controlCPUTime)
				}
			})
		}
	}
}
