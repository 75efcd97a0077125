package srt

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/packet"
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

// sendInput closes as soon as the listener has acknowledged input.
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

func TestCleanCloseDeliversEverythingToABlockedSink(t *testing.T) {
	t.Parallel()
	address, recorder := startListener(t, "0123456789")
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 50, 25))
	recorder.WriteMutex.Lock()
	err := sendInput(t, address, "0123456789", input)
	recorder.WriteMutex.Unlock()
	require.NoError(t, err)
	require.NoError(t, <-recorder.Closed)
	require.Len(t, recorder.Chunks, 50)
	require.Equal(t, input, mediatest.JoinPayloads(recorder.Chunks))
}

// startRelay forwards datagrams between one caller and server, with the faults that chooseFault returns.
func startRelay(t *testing.T, server net.Addr, chooseFault func(datagram []byte) (delay time.Duration, isDropped bool)) net.Addr {
	opened, err := openSocket("127.0.0.1:0")
	require.NoError(t, err)
	relay := opened.conn
	t.Cleanup(func() { relay.Close() })
	go func() {
		for caller := net.Addr(nil); ; {
			buffer := make([]byte, gosrt.MAX_MSS_SIZE)
			count, source, err := relay.ReadFrom(buffer)
			if err != nil {
				return
			}
			destination := caller
			if source.String() != server.String() {
				caller, destination = source, server
			}
			forwardDatagram := func() { _, _ = relay.WriteTo(buffer[:count], destination) }
			switch delay, isDropped := chooseFault(buffer[:count]); {
			case isDropped:
			case delay == 0:
				forwardDatagram()
			default:
				time.AfterFunc(delay, forwardDatagram)
			}
		}
	}()
	return relay.LocalAddr()
}

func TestLostPacketIsReportedAndMarked(t *testing.T) {
	t.Parallel()
	address, recorder := startListener(t, "")
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 20, 15))
	relay := startRelay(t, address, func(datagram []byte) (time.Duration, bool) {
		return 0, bytes.HasSuffix(datagram, input[5*testPayloadBytes:6*testPayloadBytes])
	})
	require.NoError(t, sendInput(t, relay, "", input))
	require.NoError(t, <-recorder.Closed)
	require.Equal(t, 1, recorder.LostPacketCount)
	require.Equal(t, slices.Delete(slices.Clone(input), 5*testPayloadBytes, 6*testPayloadBytes), mediatest.JoinPayloads(recorder.Chunks))
	var flags protocol.ChunkFlags
	for _, chunk := range recorder.Chunks[1:] {
		flags |= chunk.Flags
	}
	require.Equal(t, protocol.FlagDiscontinuity|protocol.FlagKeyframe, flags)
}

func FuzzHandleDatagram(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x05\xc8\x00\x00\x01--------payload"))
	f.Add([]byte("\x80\x06\x00\x00\x00\x00\x00\x01--------"))
	f.Add([]byte("\xff\xff\x00\x03\x00\x00\x00\x00--------\x12\x20\x29\x01\x00\x00\x00\x00\x02\x00\x02\x00\x00\x00\x04\x04" + strings.Repeat("k", 40)))
	f.Fuzz(func(t *testing.T, data []byte) {
		received := packet.NewPacket(nil)
		err := received.Unmarshal(data)
		if err != nil {
			return
		}
		_ = received.UnmarshalCIF(&packet.CIFHandshake{})
		request := packet.CIFHandshake{SRTHS: &packet.CIFHandshakeExtension{}, InitialPacketSequenceNumber: circular.New(0, packet.MAX_SEQUENCENUMBER)}
		c := newConnection(handshake{caller: caller{conn: &net.UDPConn{}}, request: request}, "0123456789")
		c.keys, _ = crypto.New(16)
		deliveries := c.acceptCaller()
		c.inbox <- datagram{received, time.Now()}
		require.NoError(t, c.handleTick(t.Context(), time.Now()))
		require.LessOrEqual(t, len(deliveries), 1)
	})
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
	"#!::bmd_uuid=1,bmd_name=ATEM,u=news?token=a.b", "#!::h=host,r=live/news?token=a.b,m=publish", "%23%21%3A%3Am%3Dpublish%2Cr%3Dnews%2Cs%3Da.b",
}

func TestParseStreamID(t *testing.T) {
	for _, streamID := range validStreamIDs {
		stream, token, isRead, err := parseStreamID(streamID)
		require.NoError(t, err)
		require.False(t, isRead, streamID)
		require.Equal(t, []string{"news", "a.b"}, []string{stream, token}, streamID)
	}
	for _, streamID := range []string{"read:news:a.b", "read:live/news?token=a.b", "#!::m=request,r=news,s=a.b"} {
		stream, token, isRead, err := parseStreamID(streamID)
		require.NoError(t, err)
		require.Equal(t, []any{"news", "a.b", true}, []any{stream, token, isRead}, streamID)
	}
	_, _, _, err := parseStreamID("#!::m=bidirectional,r=news")
	require.ErrorIs(t, err, errMode)
}

func FuzzParseStreamID(f *testing.F) {
	for _, streamID := range validStreamIDs {
		f.Add(streamID)
	}
	f.Fuzz(func(t *testing.T, streamID string) {
		stream, _, _, _ := parseStreamID(streamID)
		require.NotContains(t, stream, "?")
	})
}
