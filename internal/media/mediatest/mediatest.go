// Package mediatest holds the fixtures that the tests of the media packages share.
package mediatest

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
)

// Frame describes an H.264 frame with an arbitrary slice of 1000 bytes.
type Frame struct {
	DecodeTicks int64
	IsKeyframe  bool
	// Level distinguishes the SPS of a keyframe.
	Level byte
}

// GenerateFrames returns frames at 25 per second.
func GenerateFrames(startTicks int64, frameCount, keyframeInterval int) (frames []Frame) {
	for index := range frameCount {
		frames = append(frames, Frame{DecodeTicks: startTicks + int64(index)*3600, IsKeyframe: index%keyframeInterval == 0})
	}
	return frames
}

// MuxFrames returns frames as MPEG-TS.
func MuxFrames(t testing.TB, frames []Frame) []byte {
	var output bytes.Buffer
	writer := mpegts.Writer{W: &output, Tracks: []*mpegts.Track{{Codec: &codecs.H264{}}}}
	require.NoError(t, writer.Initialize())
	for _, frame := range frames {
		units := [][]byte{bytes.Repeat([]byte{0x41}, 1000)}
		if frame.IsKeyframe {
			units = [][]byte{{0x67, frame.Level, 1}, {0x68, 1}, bytes.Repeat([]byte{0x06}, 400), bytes.Repeat([]byte{0x65}, 1000)}
		}
		require.NoError(t, writer.WriteH264(writer.Tracks[0], frame.DecodeTicks+7200, frame.DecodeTicks, units))
	}
	return output.Bytes()
}

// JoinPayloads concatenates the payloads of chunks.
func JoinPayloads(chunks []media.Chunk) (data []byte) {
	for _, chunk := range chunks {
		data = append(data, chunk.Payload...)
	}
	return data
}

// Recorder is the media.Handler and media.Sink of one connection. Read its fields after Closed yields.
type Recorder struct {
	Closed          chan error
	Chunks          []media.Chunk
	LostPacketCount int
	Warnings        []string
	warningMutex    sync.Mutex
	// WriteMutex blocks WriteChunk while a test holds it.
	WriteMutex sync.Mutex
}

// ServeListener serves listener until the test ends.
func ServeListener(t testing.TB, listener media.Listener, handler media.Handler) {
	stopped := make(chan error)
	go func() { stopped <- listener.Serve(t.Context(), handler) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
}

// StartRecorder serves listener with a new Recorder.
func StartRecorder(t testing.TB, listener media.Listener) *Recorder {
	recorder := &Recorder{Closed: make(chan error, 1)}
	ServeListener(t, listener, recorder)
	return recorder
}

// OpenSink implements media.Handler.
func (r *Recorder) OpenSink(context.Context, media.Request) (media.Sink, error) { return r, nil }

// ReportLoss implements media.Handler.
func (r *Recorder) ReportLoss(_ media.Request, packetCount int) { r.LostPacketCount += packetCount }

// ReportWarning implements media.Handler.
func (r *Recorder) ReportWarning(_ media.Request, text string) {
	r.warningMutex.Lock()
	defer r.warningMutex.Unlock()
	r.Warnings = append(r.Warnings, text)
}

// ReportClose implements media.Handler.
func (r *Recorder) ReportClose(_ media.Request, err error) {
	select {
	case r.Closed <- err:
	default: // A caller repeats a handshake whose rejection is late.
	}
}

// WriteChunk implements media.Sink.
func (r *Recorder) WriteChunk(chunk media.Chunk) error {
	r.WriteMutex.Lock()
	defer r.WriteMutex.Unlock()
	r.Chunks = append(r.Chunks, chunk)
	return nil
}

// Close implements media.Sink.
func (r *Recorder) Close(error) error { return nil }
