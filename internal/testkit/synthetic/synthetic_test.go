package synthetic

import (
	"bytes"
	"compress/gzip"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

var testEncoder = Encoder{Profile{6e6, DefaultChunkInterval, 1}, 7}

func TestParseProfile(t *testing.T) {
	for text, expected := range map[string]float64{"6Mbps": 6e6, "2.5 Mbps": 2.5e6, "800kbps": 8e5, "800Kbps": 8e5, "6mbps": 6e6, "9600bps": 9600} {
		profile, err := ParseProfile(text)
		require.NoError(t, err, text)
		require.Equal(t, Profile{expected, DefaultChunkInterval, 1}, profile, text)
	}
	for _, text := range []string{"", "6", "6M", "6MBps", "Mbps", "-1Mbps", "0bps", "8bps", "10Gbps"} {
		_, err := ParseProfile(text)
		require.Error(t, err, text)
	}
}

func TestKeyframesKeepMeanRate(t *testing.T) {
	for _, interval := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		profile := Profile{6e6, interval, 8}
		require.NoError(t, profile.Validate())
		require.Zero(t, profile.GetOffset(0))
		require.EqualValues(t, 45_000_000, profile.GetOffset(profile.CountChunks(time.Minute)), interval)
	}
	profile := Profile{6e6, DefaultChunkInterval, 6}
	for sequence := range 50 {
		expectedLength, expectedFlags := 60_000, protocol.ChunkFlags(0)
		if sequence%20 == 0 {
			expectedLength, expectedFlags = 360_000, protocol.FlagKeyframe
		}
		require.Equal(t, expectedLength, profile.GetLength(sequence))
		require.Equal(t, expectedFlags, profile.GetFlags(sequence))
	}
}

func TestVerifyPayload(t *testing.T) {
	payload := testEncoder.GeneratePayload(41)
	sequence, err := testEncoder.VerifyPayload(payload)
	require.NoError(t, err)
	require.Equal(t, 41, sequence)

	_, err = Encoder{testEncoder.Profile, 8}.VerifyPayload(payload)
	require.ErrorContains(t, err, "stream_id=7")
	_, err = Encoder{Profile{1e6, DefaultChunkInterval, 1}, 7}.VerifyPayload(payload)
	require.ErrorContains(t, err, "expected 12500")
	_, err = testEncoder.VerifyPayload(payload[:5])
	require.ErrorContains(t, err, "5 bytes")
	payload[len(payload)-1] ^= 1
	_, err = testEncoder.VerifyPayload(payload)
	require.ErrorContains(t, err, "checksum")
}

func TestPayloadsAreIncompressible(t *testing.T) {
	encoder := Encoder{Profile{1e6, DefaultChunkInterval, 1}, 7}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	for sequence := range 10 {
		_, err := writer.Write(encoder.GeneratePayload(sequence))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	require.GreaterOrEqual(t, compressed.Len(), int(encoder.GetOffset(10)))
}

func TestRunCatchesUpAfterSlowWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		var writeTimesMs []int64
		require.NoError(t, testEncoder.Run(t.Context(), start, 4, func(_ context.Context, _ []byte, timestamp time.Duration, _ protocol.ChunkFlags) error {
			writeTimesMs = append(writeTimesMs, time.Since(start).Milliseconds())
			if timestamp == 0 {
				time.Sleep(250 * time.Millisecond)
			}
			return nil
		}))
		require.Equal(t, []int64{0, 250, 250, 300}, writeTimesMs)
	})
}

func BenchmarkGeneratePayload(b *testing.B) {
	b.SetBytes(int64(testEncoder.GetLength(1)))
	for b.Loop() {
		testEncoder.GeneratePayload(1)
	}
}
