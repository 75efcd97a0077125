package srt

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/protocol"
)

const testPayloadBytes = 1316

func startListener(t *testing.T, passphrase string) (net.Addr, *mediatest.Recorder) {
	listener, err := Listen("127.0.0.1:0", passphrase)
	require.NoError(t, err)
	return listener.Addr(), mediatest.StartRecorder(t, listener)
}

// sendInput closes as soon as the listener has acknowledged input, which is then in its latency buffer.
func sendInput(t *testing.T, address net.Addr, passphrase string, input []byte) error {
	config := gosrt.DefaultConfig()
	config.PeerLatency, config.Passphrase = 2*time.Second, passphrase
	conn, err := gosrt.Dial("srt", address.String(), config)
	if err != nil {
		return err
	}
	packetCount := uint64(0)
	for payload := range slices.Chunk(input, testPayloadBytes) {
		_, err = conn.Write(payload)
		require.NoError(t, err)
		packetCount++
	}
	require.Eventually(t, func() bool {
		var statistics gosrt.Statistics
		conn.Stats(&statistics)
		return statistics.Accumulated.PktSentUnique == packetCount && statistics.Instantaneous.PktSendBuf == 0
	}, time.Minute, 5*time.Millisecond)
	return conn.Close()
}

func TestCleanCloseDeliversTheLatencyBuffer(t *testing.T) {
	t.Parallel()
	address, recorder := startListener(t, "0123456789")
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 50, 25))
	recorder.WriteMutex.Lock()
	time.AfterFunc(3*time.Second, recorder.WriteMutex.Unlock)
	require.NoError(t, sendInput(t, address, "0123456789", input))
	require.NoError(t, <-recorder.Closed)
	require.Len(t, recorder.Chunks, 50)
	require.Equal(t, input, mediatest.JoinPayloads(recorder.Chunks))
}

// startLossyRelay forwards datagrams between one caller and server, except those with droppedPayload.
func startLossyRelay(t *testing.T, server net.Addr, droppedPayload []byte) net.Addr {
	relay, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { relay.Close() })
	go func() {
		var caller net.Addr
		for buffer := make([]byte, 2048); ; {
			switch count, source, err := relay.ReadFrom(buffer); {
			case err != nil:
				return
			case source.String() == server.String():
				_, _ = relay.WriteTo(buffer[:count], caller)
			case !bytes.HasSuffix(buffer[:count], droppedPayload):
				caller = source
				_, _ = relay.WriteTo(buffer[:count], server)
			}
		}
	}()
	return relay.LocalAddr()
}

func TestLostPacketIsReportedAndMarked(t *testing.T) {
	t.Parallel()
	address, recorder := startListener(t, "")
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 20, 25))
	require.NoError(t, sendInput(t, startLossyRelay(t, address, input[5*testPayloadBytes:6*testPayloadBytes]), "", input))
	require.NoError(t, <-recorder.Closed)
	require.Equal(t, 1, recorder.LostPacketCount)
	require.Equal(t, slices.Delete(slices.Clone(input), 5*testPayloadBytes, 6*testPayloadBytes), mediatest.JoinPayloads(recorder.Chunks))
	var flags protocol.ChunkFlags
	for _, chunk := range recorder.Chunks[1:] {
		flags |= chunk.Flags
	}
	require.Equal(t, protocol.FlagDiscontinuity, flags)
}

func TestPassphraseMismatchIsRejected(t *testing.T) {
	t.Parallel()
	for _, passphrases := range [][2]string{{"0123456789", ""}, {"", "0123456789"}, {"0123456789", "9876543210"}} {
		address, recorder := startListener(t, passphrases[0])
		require.Error(t, sendInput(t, address, passphrases[1], nil))
		require.ErrorIs(t, <-recorder.Closed, errPassphrase)
	}
}

var validStreamIDs = []string{
	"news?token=a.b", "live/news?token=a.b", "/live/news?x=1&token=a.b", "publish:news:a.b", "publish:live/news:user:a.b",
	"publish:news:token=a.b", "publish:news?token=a.b", "#!::m=publish,r=news,s=a.b", "#!::r=news,token=a.b",
	"#!::h=host,r=live/news?token=a.b,m=publish", "%23%21%3A%3Am%3Dpublish%2Cr%3Dnews%2Cs%3Da.b",
}

func TestParseStreamID(t *testing.T) {
	for _, streamID := range validStreamIDs {
		stream, token, err := parseStreamID(streamID)
		require.NoError(t, err)
		require.Equal(t, []string{"news", "a.b"}, []string{stream, token}, streamID)
	}
	for _, streamID := range []string{"read:news", "#!::m=request,r=news"} {
		_, _, err := parseStreamID(streamID)
		require.ErrorIs(t, err, errPlayback)
	}
}

func FuzzParseStreamID(f *testing.F) {
	for _, streamID := range validStreamIDs {
		f.Add(streamID)
	}
	f.Fuzz(func(t *testing.T, streamID string) {
		stream, _, _ := parseStreamID(streamID)
		require.NotContains(t, stream, "?")
	})
}
