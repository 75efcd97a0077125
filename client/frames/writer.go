// Package frames publishes encoded video and audio frames, as a hardware encoder returns them. It
// stores them as MPEG-TS, with the flags and timestamps that HLS needs.
package frames

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/flv"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// Codec is the format of a track.
type Codec string

// H264 and AAC play everywhere.
const (
	H264 Codec = "h264"
	H265 Codec = "h265"
	AAC  Codec = "aac"
	Opus Codec = "opus"
)

const (
	// MaxFrameBytes is the limit of one frame or configuration.
	MaxFrameBytes = 10 << 20
	// MaxCompositionOffset is the limit of a presentation time's distance from its decode time.
	MaxCompositionOffset = 10 * time.Second
)

// A Writer passes each frame to the remuxer of RTMP input, as a tag of Enhanced RTMP. These are the
// first byte of a tag without its packet type, the packet types, and the codes of the codecs.
const (
	videoTagHeader, audioTagHeader   = 0xa0, 0x90
	packetConfiguration, packetFrame = 0, 1
)

var (
	videoFourCCs = map[Codec]string{H264: "avc1", H265: "hvc1"}
	audioFourCCs = map[Codec]string{AAC: "mp4a", Opus: "Opus"}
)

// WriterOptions names the tracks. It needs at least one codec.
type WriterOptions struct {
	VideoCodec, AudioCodec Codec
	// OnWarning gets each defect of the frames, such as an invalid part that was dropped. It may run on
	// another goroutine, and must not call the Writer. The default is slog.Warn.
	OnWarning func(text string)
}

// Frame is one encoded picture, or one packet of sound.
type Frame struct {
	// Data is an access unit with start codes or length prefixes, an AAC frame with or without an ADTS
	// header, or an Opus packet. Keyframes are recognized by their content. The Writer does not keep Data.
	Data []byte
	// PresentationTime is on one clock for both tracks, with any origin. It is rounded to milliseconds.
	PresentationTime time.Duration
	// CompositionOffset is PresentationTime minus the decode time. Only video with B-frames has one.
	CompositionOffset time.Duration
}

// Writer takes the frames of each track in decode order, and those of both tracks as they are encoded. It
// holds the first frames for up to 1 s, until each track has one. It is safe for concurrent use.
type Writer struct {
	video, audio track

	mutex    sync.Mutex
	remuxer  *flv.Remuxer
	chunker  *media.Chunker
	isClosed bool
	// queueTimer is set while the remuxer holds frames.
	queueTimer *time.Timer
}

// track has no fourCC if the stream lacks it.
type track struct {
	name, fourCC       string
	tagType, tagHeader byte
}

// NewWriter returns a Writer that appends to publisher, starting with a discontinuity. Close it before you
// end the stream. It implies client.Publisher.ExpectContinuousInput.
func NewWriter(publisher *client.Publisher, options WriterOptions) (*Writer, error) {
	err := options.Validate()
	if err != nil {
		return nil, err
	}
	if options.OnWarning == nil {
		options.OnWarning = func(text string) { slog.Warn(text) }
	}
	w := &Writer{
		video: track{"video", videoFourCCs[options.VideoCodec], flv.TypeVideo, videoTagHeader},
		audio: track{"audio", audioFourCCs[options.AudioCodec], flv.TypeAudio, audioTagHeader},
	}
	var joins mpegts.JoinMarker
	joins.JoinAll() // The stream may have earlier packets.
	w.chunker = media.NewStrictChunker(func(chunk media.Chunk) error {
		return publisher.WriteChunk(context.Background(), joins.MarkPackets(chunk.Payload), chunk.Timestamp, chunk.Flags)
	}, options.OnWarning)
	w.remuxer = flv.NewRemuxer(w.chunker, options.OnWarning)
	w.remuxer.DefersConfiguration = true
	publisher.ExpectContinuousInput()
	for _, announced := range []track{w.video, w.audio} {
		if announced.fourCC != "" { // An empty configuration makes the remuxer wait for the track.
			_ = w.writeTag(announced, packetConfiguration, 0) // Nothing is written before a frame.
		}
	}
	return w, nil
}

// Validate returns the error that NewWriter would.
func (o WriterOptions) Validate() error {
	hasVideo, hasAudio := videoFourCCs[o.VideoCodec] != "", audioFourCCs[o.AudioCodec] != ""
	if hasVideo != (o.VideoCodec != "") || hasAudio != (o.AudioCodec != "") || !hasVideo && !hasAudio {
		return fmt.Errorf("video_codec=%q and audio_codec=%q, expected video %s or %s, audio %s or %s, or both", o.VideoCodec, o.AudioCodec, H264, H265, AAC, Opus)
	}
	return nil
}

// ConfigureVideo takes the parameter sets with start codes, or an avcC or hvcC record. Video whose
// keyframes contain their parameter sets needs no call. A later call changes the format at the next keyframe.
func (w *Writer) ConfigureVideo(configuration []byte) error {
	return w.configureTrack(w.video, configuration)
}

// ConfigureAudio takes an AudioSpecificConfig or an OpusHead. ADTS frames and stereo Opus need no call.
func (w *Writer) ConfigureAudio(configuration []byte) error {
	return w.configureTrack(w.audio, configuration)
}

// WriteVideo returns before frame is acked. It blocks while the publisher's buffer is full.
func (w *Writer) WriteVideo(frame Frame) error {
	if frame.CompositionOffset.Abs() > MaxCompositionOffset {
		return fmt.Errorf("composition_offset=%v, expected at most %v", frame.CompositionOffset, MaxCompositionOffset)
	}
	err := w.video.checkData(frame.Data)
	if err != nil {
		return err
	}
	decodeTime := (frame.PresentationTime - frame.CompositionOffset).Round(time.Millisecond)
	offset := (frame.PresentationTime.Round(time.Millisecond) - decodeTime).Milliseconds()
	return w.writeTag(w.video, packetFrame, decodeTime, []byte{byte(offset >> 16), byte(offset >> 8), byte(offset)}, frame.Data)
}

// WriteAudio is like WriteVideo.
func (w *Writer) WriteAudio(frame Frame) error {
	err := w.audio.checkData(frame.Data)
	if err != nil {
		return err
	}
	return w.writeTag(w.audio, packetFrame, frame.PresentationTime.Round(time.Millisecond), frame.Data)
}

// Close passes the frames that it holds to the publisher, which stays open.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return nil
	}
	w.isClosed = true
	w.stopQueueTimer()
	return cmp.Or(w.remuxer.Close(), w.chunker.Close())
}

func (t track) checkData(data []byte) error {
	if t.fourCC == "" {
		return fmt.Errorf("the stream has no %s codec", t.name)
	}
	if len(data) == 0 || len(data) > MaxFrameBytes {
		return fmt.Errorf("the %s data has %d bytes, expected 1 to %d", t.name, len(data), MaxFrameBytes)
	}
	return nil
}

func (w *Writer) configureTrack(configured track, configuration []byte) error {
	err := configured.checkData(configuration)
	if err != nil {
		return err
	}
	return w.writeTag(configured, packetConfiguration, 0, configuration)
}

func (w *Writer) writeTag(written track, packetType byte, decodeTime time.Duration, parts ...[]byte) error {
	header := append([]byte{written.tagHeader | packetType}, written.fourCC...)
	tag := flv.Tag{Type: written.tagType, Milliseconds: uint32(decodeTime.Milliseconds()), Body: slices.Concat(append([][]byte{header}, parts...)...)}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return client.ErrClosed
	}
	err := cmp.Or(w.remuxer.WriteTag(tag), w.chunker.Flush())
	if !w.remuxer.HasQueuedFrames() {
		w.stopQueueTimer()
	} else if w.queueTimer == nil {
		w.queueTimer = time.AfterFunc(flv.MaxQueueDuration, w.flushQueue)
	}
	return err
}

func (w *Writer) flushQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queueTimer != nil {
		w.queueTimer = nil
		_ = cmp.Or(w.remuxer.Flush(), w.chunker.Flush()) // The next call returns the error.
	}
}

// stopQueueTimer requires the mutex.
func (w *Writer) stopQueueTimer() {
	if w.queueTimer != nil {
		w.queueTimer.Stop()
		w.queueTimer = nil
	}
}
