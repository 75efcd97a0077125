package srt

import (
	"bytes"
	"encoding/binary"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// parseDataHeader returns 0 for a control packet. The first message has the number 1.
func parseDataHeader(datagram []byte) (messageNumber int, isRetransmitted bool) {
	const retransmittedBit = 1 << 26
	if datagram[0]&0x80 != 0 {
		return 0, false
	}
	field := binary.BigEndian.Uint32(datagram[4:])
	return int(field % retransmittedBit), field&retransmittedBit != 0
}

func TestLibsrtResendsItsLastPackets(t *testing.T) {
	t.Parallel()
	address, recorder := startListener(t, "")
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 60, 25))
	var droppedCount atomic.Int32
	relay := startRelay(t, address, func(datagram []byte) (time.Duration, bool) {
		messageNumber, isRetransmitted := parseDataHeader(datagram)
		return 0, messageNumber > len(input)/testPayloadBytes-5 && !isRetransmitted && droppedCount.Add(1) > 0
	})
	requireLibsrtDelivery(t, relay, recorder, "", input, time.Millisecond)
	require.Positive(t, droppedCount.Load())
}

func TestLibsrtDeliversAPacketThatMissesTheLatency(t *testing.T) {
	t.Parallel()
	address, recorder := startListener(t, "")
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 60, 25))
	var droppedCount atomic.Int32
	getFirstDropTime := sync.OnceValue(time.Now)
	relay := startRelay(t, address, func(datagram []byte) (time.Duration, bool) {
		messageNumber, _ := parseDataHeader(datagram)
		return 0, messageNumber == 10 && time.Since(getFirstDropTime()) < 2*minLatency && droppedCount.Add(1) > 0
	})
	requireLibsrtDelivery(t, relay, recorder, "", input, time.Millisecond)
	require.Positive(t, droppedCount.Load())
}

// sendWithoutLastPackets sends input with ffmpeg, over a link that drops every packet after deliveredBytes.
func sendWithoutLastPackets(t *testing.T, urlOptions string) (input []byte, deliveredBytes int, stored []byte) {
	address, recorder := startListener(t, "")
	input = mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 60, 25))
	relay := startRelay(t, address, func(datagram []byte) (time.Duration, bool) {
		messageNumber, _ := parseDataHeader(datagram)
		return 0, messageNumber > len(input)/testPayloadBytes-5
	})
	arguments := strings.Fields("-f data -raw_packet_size 1316 -i - -map 0 -c copy -f data srt://" + relay.String() + "?connect_timeout=30000" + urlOptions)
	encoder := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"), arguments...)
	encoder.Stdin = bytes.NewReader(input)
	require.NoError(t, encoder.Run())
	<-recorder.Closed
	return input, (len(input)/testPayloadBytes - 5) * testPayloadBytes, mediatest.JoinPayloads(recorder.Chunks)
}

func TestCallerThatClosesEarlyLosesOnlyUndeliveredPackets(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	input, deliveredBytes, stored := sendWithoutLastPackets(t, "&linger=10")
	require.True(t, bytes.Equal(input[:deliveredBytes], stored), "expected %d bytes, actual %d", deliveredBytes, len(stored))
}

func TestCallerThatClosesBeforeTheLastAckIsReported(t *testing.T) {
	for closeDelay, expected := range map[time.Duration][]string{0: {earlyCloseWarning}, 2 * tickInterval: {earlyCloseWarning}, time.Second: nil} {
		synctest.Test(t, func(t *testing.T) {
			c, recorder := newTestConnection(), &mediatest.Recorder{}
			input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 60, 25))
			c.onAccept = func() {
				for index, payload := range slices.Collect(slices.Chunk(input, testPayloadBytes)) {
					data := packet.NewPacket(nil)
					data.Header().PacketSequenceNumber = getTestSequence(index)
					data.SetData(payload)
					c.inbox <- datagram{data, time.Now()}
				}
				shutdown := packet.NewPacket(nil)
				shutdown.Header().IsControlPacket, shutdown.Header().ControlType = true, packet.CTRLTYPE_SHUTDOWN
				time.AfterFunc(closeDelay, func() { c.inbox <- datagram{shutdown, time.Now()} })
			}
			request := media.Request{Disconnect: func(error) {}, InputWait: &c.inputWait}
			require.NoError(t, publishStream(t.Context(), c, recorder, request, recorder))
			require.Equal(t, expected, recorder.Warnings, "close_delay=%v", closeDelay)
			require.True(t, bytes.Equal(input, mediatest.JoinPayloads(recorder.Chunks)), "close_delay=%v", closeDelay)
		})
	}
}

func TestKnownIssueSlowTakeoverFitsTheDefaultConnectTimeout(t *testing.T) {
	knownissue.ExpectFailure(t, "K50", "the caller did not connect")
	listener, err := Listen("127.0.0.1:0", "")
	require.NoError(t, err)
	mediatest.ServeListener(t, listener, slowHandler{&mediatest.Recorder{Closed: make(chan error, 1)}, 20 * time.Second})
	arguments := strings.Fields("-nostdin -f lavfi -i sine -t 1 -f mpegts srt://" + listener.Addr().String())
	require.NoError(t, exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"), arguments...).Run(), "the caller did not connect")
}
