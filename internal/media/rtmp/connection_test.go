package rtmp

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

var (
	clientHandshake = append([]byte{3}, make([]byte, 2*1536)...)

	h264Configuration = []byte("\x17\x00\x00\x00\x00\x01\x42\x00\x1e\xff\xe1\x00\x02\x67\x42\x01\x00\x02\x68\x01")
	h264Keyframe      = []byte("\x17\x01\x00\x00\x50\x00\x00\x00\x02\x65\x88")
	h265Keyframe      = []byte("\x93hvc1\x00\x00\x00\x03\x26\x01\x81")
	aacConfiguration  = []byte("\xaf\x00\x12\x10")
	aacFrame          = []byte("\xaf\x01\x21\x10")
)

func encodeMessage(t testing.TB, messageType message.Type, timestamp time.Duration, body []byte) []byte {
	var output bytes.Buffer
	counter := bytecounter.NewWriter(&output)
	require.NoError(t, rawmessage.NewWriter(counter, counter, false).Write(&rawmessage.Message{ChunkStreamID: 4, Type: uint8(messageType), Timestamp: timestamp, Body: body}))
	return output.Bytes()
}

func encodeCommand(t testing.TB, values ...any) []byte {
	body, err := amf0.Data(values).Marshal()
	require.NoError(t, err)
	return encodeMessage(t, message.TypeCommandAMF0, 0, body)
}

func encodePublishCommands(t testing.TB) []byte {
	return slices.Concat(encodeCommand(t, "connect", 1.0, amf0.Object{{Key: "app", Value: "live"}}), encodeCommand(t, "createStream", 2.0, nil), encodeCommand(t, "publish", 3.0, nil, "news"))
}

// serveInput serves a client that sends a handshake and input, and then closes or stalls. It runs on a fake clock.
func serveInput(t *testing.T, input []byte, isStalled bool) (recorder *mediatest.Recorder, err error) {
	synctest.Test(t, func(t *testing.T) {
		recorder = &mediatest.Recorder{Closed: make(chan error, 1)}
		client, server := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, client) }()
		go func() {
			_, _ = client.Write(slices.Concat(clientHandshake, input))
			if !isStalled {
				client.Close()
			}
		}()
		listener{}.serveConnection(t.Context(), server, recorder)
		err = <-recorder.Closed
	})
	return recorder, err
}

// encodeIncompleteMessages returns the first 4 MiB chunk of an 8 MiB message on four chunk streams.
func encodeIncompleteMessages(t *testing.T) []byte {
	encoded := encodeMessage(t, message.TypeSetChunkSize, 0, []byte{0, 0x40, 0, 0})
	for index := range byte(4) {
		encoded = slices.Concat(encoded, []byte{10 + index, 0, 0, 0, 0x80, 0, 0, byte(message.TypeVideo), 0, 0, 0, 0}, make([]byte, 4<<20))
	}
	return encoded
}

func TestBadInputGetsASpecificError(t *testing.T) {
	commands := encodePublishCommands(t)
	encodePublish := func(messageType message.Type, body string) []byte {
		return slices.Concat(commands, encodeMessage(t, messageType, 0, []byte(body)))
	}
	for expected, input := range map[string][]byte{
		"no RTMP publish command arrived":   nil,
		"sent no media":                     commands,
		"invalid RTMP command":              encodeMessage(t, message.TypeCommandAMF0, 0, []byte("\x02\x00\x07connect\x00\x3f\xf0\x00\x00\x00\x00\x00\x00\x03")),
		"before the publish command":        encodeMessage(t, message.TypeVideo, 0, make([]byte, 4*maxSetupBytes)),
		"of incomplete messages":            slices.Concat(commands, encodeIncompleteMessages(t)),
		"an RTMP command has 400000 bytes":  encodePublish(message.TypeCommandAMF0, string(bytes.Repeat([]byte("\x03\x00\x01a"), 100000))),
		"3200 AMF0 object or array markers": encodeMessage(t, message.TypeCommandAMF0, 0, []byte("\x02\x00\x07connect\x00\x3f\xf0\x00\x00\x00\x00\x00\x00"+strings.Repeat("\x0a\x00\x00\x00\x01", 3200)+"\x05")),
		"chunk size is 0":                   encodePublish(message.TypeSetChunkSize, "\x00\x00\x00\x00"),
		"has 11534336 bytes":                slices.Concat(commands, []byte("\x04\x00\x00\x00\xb0\x00\x00\x09\x00\x00\x00\x00")),
		"names another stream":              slices.Concat(commands, encodeCommand(t, "publish", 4.0, nil, "other")),
		"unsupported codec AV1":             encodePublish(message.TypeVideo, "\x90av01\x81"),
	} {
		recorder, err := serveInput(t, input, true)
		require.ErrorContains(t, err, expected)
		require.Empty(t, recorder.Chunks)
	}
}

func TestTimestampsWrapAndCodecChangesAreMarked(t *testing.T) {
	const wrapTime = (1 << 32) * time.Millisecond
	recorder, err := serveInput(t, slices.Concat(encodePublishCommands(t),
		encodeMessage(t, message.TypeVideo, 0, h264Configuration),
		encodeMessage(t, message.TypeAudio, 0, aacConfiguration),
		encodeMessage(t, message.TypeAudio, wrapTime-time.Second, aacFrame),
		encodeMessage(t, message.TypeVideo, wrapTime-time.Second, h264Keyframe),
		encodeMessage(t, message.TypeVideo, 0, h264Keyframe),
		encodeMessage(t, message.TypeAudio, 0, []byte("\xaf\x00\x12\x08")),
		encodeMessage(t, message.TypeAudio, 0, aacFrame),
		encodeMessage(t, message.TypeVideo, time.Second, h264Keyframe),
		encodeMessage(t, message.TypeVideo, 2*time.Second, h265Keyframe),
		encodeMessage(t, message.TypeVideo, 3*time.Second, h265Keyframe)), false)
	require.NoError(t, err)
	require.Len(t, recorder.Chunks, 5)
	for index, isDiscontinuity := range []bool{true, false, true, true, false} {
		chunk := recorder.Chunks[index]
		require.Equal(t, isDiscontinuity, chunk.Flags&protocol.FlagDiscontinuity != 0, "chunk %d", index)
		require.NotZero(t, chunk.Flags&protocol.FlagKeyframe)
		require.EqualValues(t, mpegts.PATPID, mpegts.Packet(chunk.Payload).GetPID())
		require.Equal(t, time.Duration(index)*time.Second, chunk.Timestamp-recorder.Chunks[0].Timestamp)
	}
}

func TestCompleteMessagesDoNotExhaustTheReadLimit(t *testing.T) {
	frame := slices.Concat(h264Keyframe[:5], []byte{0, 0x50, 0, 0}, bytes.Repeat([]byte{0x65}, 5<<20))
	recorder, err := serveInput(t, append(encodePublishCommands(t), bytes.Repeat(encodeMessage(t, message.TypeVideo, 0, frame), 4)...), false)
	require.NoError(t, err)
	require.Greater(t, len(mediatest.JoinPayloads(recorder.Chunks)), 20<<20)
}

func FuzzConnection(f *testing.F) {
	f.Add(slices.Concat(encodePublishCommands(f), encodeMessage(f, message.TypeSetWindowAckSize, 0, []byte{0, 0, 0, 9}), encodeMessage(f, message.TypeVideo, 0, h264Keyframe)))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, err := serveInput(t, input, false)
		require.NotEqual(t, protocol.CodeInternal, protocol.GetCode(err), "%v", err)
	})
}

func TestShutdownReadsTheInputThatBackpressureDelayed(t *testing.T) {
	const frameCount = 5000
	input := slices.Concat(clientHandshake, encodePublishCommands(t), encodeMessage(t, message.TypeVideo, 0, h264Configuration))
	for index := range time.Duration(frameCount) {
		input = append(input, encodeMessage(t, message.TypeVideo, index*40*time.Millisecond, h264Keyframe)...)
	}
	synctest.Test(t, func(t *testing.T) {
		recorder := slowRecorder{&mediatest.Recorder{Closed: make(chan error, 1)}}
		client, server := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, client) }()
		go func() {
			_, _ = client.Write(input)
			client.Close()
		}()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		listener{}.serveConnection(ctx, server, recorder)
		require.NoError(t, <-recorder.Closed)
		require.Len(t, recorder.Chunks, frameCount)
	})
}

// slowRecorder takes 10 ms for each chunk.
type slowRecorder struct{ *mediatest.Recorder }

func (r slowRecorder) OpenSink(context.Context, media.Request) (media.Sink, error) { return r, nil }

func (r slowRecorder) WriteChunk(chunk media.Chunk) error {
	time.Sleep(10 * time.Millisecond)
	return r.Recorder.WriteChunk(chunk)
}
