package srt

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// pacedReader returns one payload per interval.
type pacedReader struct {
	source   io.Reader
	interval time.Duration
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.interval)
	return r.source.Read(buffer[:min(len(buffer), testPayloadBytes)])
}

// requireLibsrtDelivery sends input with ffmpeg, and requires that recorder gets all of it.
func requireLibsrtDelivery(t *testing.T, address net.Addr, recorder *mediatest.Recorder, urlOptions string, input []byte, packetInterval time.Duration) {
	encoder := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"), "-v", "error", "-probesize", "32", "-f", "data", "-raw_packet_size", "1316", "-i", "-", "-map", "0", "-c", "copy", "-f", "data",
		"srt://"+address.String()+"?linger=30&connect_timeout=30000&"+urlOptions)
	encoder.Stdin = pacedReader{bytes.NewReader(input), packetInterval}
	output, err := encoder.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, <-recorder.Closed)
	require.Zero(t, recorder.LostPacketCount)
	actual := mediatest.JoinPayloads(recorder.Chunks)
	require.True(t, bytes.Equal(input, actual), "contents differ: expected %d bytes, actual %d", len(input), len(actual))
}

func TestLibsrtDeliversEverythingOverALossyLinkWithKeyRefreshes(t *testing.T) {
	t.Parallel()
	address, recorder := startListener(t, "0123456789")
	// The input is sent at once, and must fit in the default buffer of a UDP socket.
	input, datagramCount, dataCount := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 60, 25)), 0, 0
	relay := startRelay(t, address, func(datagram []byte) (time.Duration, bool) {
		datagramCount++
		if len(datagram) > testPayloadBytes {
			dataCount++
		}
		isKeyMaterial := datagram[0] == 0xff
		// SRT cannot detect the loss of the last packets, and sends its shutdown packet once.
		return 0, datagramCount%4 == 0 && !isKeyMaterial && dataCount < len(input)/testPayloadBytes/2
	})
	requireLibsrtDelivery(t, relay, recorder, "passphrase=0123456789&pbkeylen=32&kmrefreshrate=20&kmpreannounce=8&latency=30000000", input, 0)
}

func TestLibsrtDeliversEverythingAcrossReorderingAndAnOutageLongerThanTheLatency(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	const outageStartPacket, faultEndPacket = 200, 900
	address, recorder := startListener(t, "")
	input, random, dataCount := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 1100, 25)), rand.New(rand.NewPCG(1, 0)), 0
	var outageEnd time.Time
	relay := startRelay(t, address, func(datagram []byte) (time.Duration, bool) {
		if len(datagram) > testPayloadBytes {
			dataCount++
			if dataCount == outageStartPacket {
				outageEnd = time.Now().Add(minLatency * 3 / 2)
			}
		}
		if dataCount >= faultEndPacket {
			return 0, false
		}
		return time.Duration(random.IntN(80)) * time.Millisecond, random.IntN(10) == 0 || time.Now().Before(outageEnd)
	})
	requireLibsrtDelivery(t, relay, recorder, "", input, 5*time.Millisecond)
}

func TestLibsrtResumesAfterBackpressureLongerThanTheLatency(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	address, recorder := startListener(t, "")
	// The 24,000 packets exceed maxBufferedPackets plus libsrt's send buffer.
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 4000, 25))
	recorder.WriteMutex.Lock()
	time.AfterFunc(4*minLatency, recorder.WriteMutex.Unlock)
	requireLibsrtDelivery(t, address, recorder, "pkt_size=188&maxbw=2000000", input, 0)
}
