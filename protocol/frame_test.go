package protocol

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

func createSampleChunk() *Chunk {
	chunk := NewChunk(1000, []byte("123456789"))
	chunk.Timestamp, chunk.Attempt, chunk.Flags = time.Second, 2, FlagKeyframe
	return &chunk
}

func createSampleFrames() []Frame {
	return append(createSampleUplinkFrames(),
		&Hello{}, &Hello{"token", 2, 500, 7000, []WriteTime{{Distance: 0, AgeMilliseconds: 1500}}, true, true, true, true}, &Report{Uplink{9, 8, []UplinkPath{{"wwan0", 4, 60, 3e6, true}}}, 500, []WriteTime{{7, 1500, true}}, 1500, true, true}, &Session{"token", "https://b.example", LatestSession{7, true, true}}, &Resume{"token", "ams/1", 3, 900, "https://ams.example", true}, createSampleChunk(), &Ack{1 << 40}, &Open{"news", "token"}, &Opened{"west"},
		&Heartbeat{}, &End{}, &Ended{1200}, &Drain{[]string{"https://fra.example"}}, &Authorize{"token"}, &LiveStatus{900, 2000, []OffsetRange{{1500, 2000}}, 1},
		&Advice{"ams/1", "https://b.example", true, "https://c.example", true, 7}, &Watch{"ams/1", 2}, &Notice{OwnerSilent, 2, "https://c.example"},
		NewRefuse(Errorf(CodeNoQuorum, "no majority")), NewRefuse(errors.New("other failure")),
	)
}

func TestChunkFrameMatchesTheSpecification(t *testing.T) {
	const expected = "04 00000000000003e8 0000000000000000 000000003b9aca00 00000009 e3069283 00000002 00000001 313233343536373839"
	require.Equal(t, strings.ReplaceAll(expected, " ", ""), hex.EncodeToString(AppendFrame(nil, createSampleChunk())))
}

func TestFramesRoundTrip(t *testing.T) {
	var body []byte
	for _, frame := range createSampleFrames() {
		body = AppendDelimitedFrame(body, frame)
	}
	reader := iotest.DataErrReader(iotest.OneByteReader(bytes.NewReader(body)))
	for _, expected := range createSampleFrames() {
		frame, err := ReadDelimitedFrame(reader)
		require.NoError(t, err)
		require.Equal(t, expected, frame)
	}
	chunk := createSampleChunk()
	require.Equal(t, AppendDelimitedFrame(nil, chunk), append(AppendDelimitedChunkPrefix(nil, chunk.ChunkHeader), chunk.Payload...))
}

func TestTruncatedBodyIsNeitherCompleteNorMalformed(t *testing.T) {
	for _, frame := range createSampleFrames() {
		body := AppendDelimitedFrame(nil, frame)
		for size := range body {
			_, err := ReadDelimitedFrame(bytes.NewReader(body[:size]))
			require.ErrorIs(t, err, io.ErrUnexpectedEOF, "frame=%T size=%d", frame, size)
		}
	}
}

func TestInvalidFramesGetSpecificCodes(t *testing.T) {
	valid := string(AppendFrame(nil, createSampleChunk()))
	for message, expected := range map[string]Code{
		"":                         CodeMalformedFrame,
		"\xff":                     CodeMalformedFrame,
		"\x01{":                    CodeMalformedFrame,
		"\x01{\"attempt\": -1}":    CodeMalformedFrame,
		"\x05\x00":                 CodeMalformedFrame,
		"\x06\x00":                 CodeMalformedFrame,
		valid[:20]:                 CodeMalformedFrame,
		valid[:len(valid)-1]:       CodeMalformedFrame,
		valid + "x":                CodeMalformedFrame,
		valid[:len(valid)-1] + "x": CodeBadChecksum,

		string(AppendChunkPrefix(nil, ChunkHeader{})):                            CodeMalformedFrame,
		string(AppendChunkPrefix(nil, ChunkHeader{Length: MaxPayloadBytes + 1})): CodeFrameTooLarge,
		"\x01" + strings.Repeat(" ", MaxControlBytes) + "{}":                     CodeFrameTooLarge,
	} {
		_, err := ReadFrame(strings.NewReader(message))
		require.Equal(t, expected, GetCode(err), "message=%.60q", message)
	}
	_, err := ReadDelimitedFrame(strings.NewReader("\xff\xff\xff\xff"))
	require.Equal(t, CodeFrameTooLarge, GetCode(err))
}

func fuzzDecoder(f *testing.F, encode func([]byte, Frame) []byte, decode func(io.Reader) (Frame, error)) {
	for _, frame := range createSampleFrames() {
		f.Add(encode(nil, frame))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		frame, err := decode(bytes.NewReader(input))
		if err != nil {
			require.True(t, GetCode(err) != CodeInternal || errors.Is(err, io.ErrUnexpectedEOF), "unclassified error: %v", err)
			return
		}
		if encoded := encode(nil, frame); len(encoded) <= MaxControlBytes { // JSON escapes can grow a body.
			decoded, err := decode(bytes.NewReader(encoded))
			require.NoError(t, err)
			require.Equal(t, encoded, encode(nil, decoded))
		}
	})
}

func FuzzReadFrame(f *testing.F)          { fuzzDecoder(f, AppendFrame, ReadFrame) }
func FuzzReadDelimitedFrame(f *testing.F) { fuzzDecoder(f, AppendDelimitedFrame, ReadDelimitedFrame) }
