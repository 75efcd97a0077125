package rtmp

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
)

func TestParseTarget(t *testing.T) {
	for _, parts := range [][3]string{
		{"live", "news?token=a.b"}, {"live/", "news?token=a.b\r\n"}, {"live?token=a.b", "news"}, {"live/news?token=a.b", ""},
		{"", "live/news?token=a.b"}, {"live/news", "?token=a.b"}, {"app", "news?x=1&token=a.b"}, {"live", "news", "rtmp://host/live?token=a.b"},
	} {
		connect := command{arguments: [2]any{amf0.ECMAArray{{Key: "app", Value: parts[0]}, {Key: "tcUrl", Value: parts[2]}}}}
		stream, token := parseTarget(connect, command{arguments: [2]any{nil, parts[1]}})
		require.Equal(t, []string{"news", "a.b"}, []string{stream, token}, "%q", parts)
	}
}

func startRecorder(t *testing.T) (address string, recorder *mediatest.Recorder) {
	listener, err := Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	return listener.Addr().String(), mediatest.StartRecorder(t, listener)
}

func TestEncoderThatWaitsForEveryReplyCanPublishPauseAndResume(t *testing.T) {
	address, recorder := startRecorder(t)
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = conn.Write(clientHandshake)
	require.NoError(t, err)
	replies := newChunkReader(conn)
	_, err = replies.input.Discard(len(clientHandshake))
	require.NoError(t, err)
	const amf3CreateStream = "\x00\x02\x00\x0ccreateStream\x00\x40\x10\x00\x00\x00\x00\x00\x00\x05"
	const commandWithDate = "\x02\x00\x04ping\x00\x00\x00\x00\x00\x00\x00\x00\x00\x0b0123456789"
	publish := encodeCommand(t, "publish", 0.0, nil, "news")
	for _, step := range []struct {
		request       []byte
		expectedNames []string
	}{
		{encodeCommand(t, "connect", 1.0, amf0.Object{{Key: "app", Value: "live"}}), []string{"_result"}},
		{encodeCommand(t, "releaseStream", 2.0, nil, "news"), []string{"_result"}},
		{encodeCommand(t, "FCPublish", 3.0, nil, "news"), []string{"onFCPublish", "_result"}},
		{encodeMessage(t, message.TypeCommandAMF3, 0, []byte(amf3CreateStream)), []string{"_result"}},
		{publish, []string{"onStatus"}},
		{slices.Concat(encodeMessage(t, message.TypeVideo, 0, h264Configuration), encodeMessage(t, message.TypeVideo, 0, h264Keyframe)), nil},
		{encodeMessage(t, message.TypeCommandAMF0, 0, []byte(commandWithDate)), nil},
		{slices.Concat(encodeCommand(t, "closeStream", 0.0, nil), publish), []string{"onStatus"}},
		{encodeMessage(t, message.TypeVideo, time.Second, h264Keyframe), nil},
	} {
		_, err = conn.Write(step.request)
		require.NoError(t, err)
		var names []string
		for len(names) < len(step.expectedNames) {
			reply, err := replies.readMessage()
			require.NoError(t, err)
			if decoded, _ := decodeCommand(reply.Body); message.Type(reply.Type) == message.TypeCommandAMF0 {
				names = append(names, decoded.name)
			}
		}
		require.Equal(t, step.expectedNames, names)
	}
	require.NoError(t, conn.Close())
	require.NoError(t, <-recorder.Closed)
	require.Equal(t, time.Second, recorder.Chunks[len(recorder.Chunks)-1].Timestamp-recorder.Chunks[0].Timestamp)
}

// GStreamer's rtmp2sink answers SetPeerBandwidth with a SetWindowAckSize of that value.
func TestEncoderThatAdoptsThePeerBandwidthGetsNoAcknowledgement(t *testing.T) {
	address, recorder := startRecorder(t)
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(slices.Concat(clientHandshake, encodePublishCommands(t)))
	require.NoError(t, err)
	replies := newChunkReader(conn)
	_, err = replies.input.Discard(len(clientHandshake))
	require.NoError(t, err)
	for {
		reply, err := replies.readMessage()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		require.NotEqual(t, message.TypeAcknowledge, message.Type(reply.Type))
		if message.Type(reply.Type) == message.TypeSetPeerBandwidth {
			input := slices.Concat(encodeMessage(t, message.TypeSetWindowAckSize, 0, reply.Body[:4]), encodeMessage(t, message.TypeVideo, 0, h264Configuration))
			for index := range 100 {
				input = append(input, encodeMessage(t, message.TypeVideo, time.Duration(index)*time.Second/25, slices.Concat(h264Keyframe, []byte{0, 1, 0, 0}, bytes.Repeat([]byte{0x65}, 1<<16)))...)
			}
			_, err = conn.Write(input)
			require.NoError(t, err)
			require.NoError(t, conn.(*net.TCPConn).CloseWrite())
		}
	}
	require.NoError(t, <-recorder.Closed)
	require.NotEmpty(t, recorder.Chunks)
}

func TestNestedValueInPlaceOfACommandNameIsNotDecoded(t *testing.T) {
	const depth = 2000
	// The count of this ECMA array has the position of a name's length.
	body := slices.Concat([]byte("\x08\x3f\xff\x00\x00"), bytes.Repeat([]byte("\x00\x01a\x03"), depth), bytes.Repeat([]byte("\x00\x00\x09"), depth+1))
	allocationCount := testing.AllocsPerRun(100, func() {
		decoded, err := decodeCommand(body)
		require.NoError(t, err)
		require.Empty(t, decoded.name)
	})
	require.Less(t, int(allocationCount), maxContainerMarkers)
}
