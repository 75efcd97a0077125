package demux

import (
	"io"
	"slices"
	"unsafe"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// The track indexes of a program. Further audio tracks follow the first.
const (
	VideoTrack = iota
	FirstAudioTrack
	// MaxTrackCount allows the 6 audio tracks of OBS.
	MaxTrackCount = 9
)

// These are the sizes in memory. frameStructBytes includes the Format, which may change with each frame.
const (
	frameStructBytes                 = int(unsafe.Sizeof(Frame{}) + unsafe.Sizeof(Format{}))
	entryBytes, markBytes, unitBytes = int(unsafe.Sizeof(mpegts.Entry{})), int(unsafe.Sizeof(protocol.ChunkHeader{})), int(unsafe.Sizeof([]byte{}))
)

// Frame is one picture, or one audio frame. For an audio codec that this package cannot split, it
// is one PES packet. Its slices are shared and immutable.
type Frame struct {
	mpegts.Payload
	Format *Format
	// DurationTicks is 0 for video, and if it is unknown.
	DurationTicks int64
	// IsSilence marks audio that the input lacks.
	IsSilence bool
	// Units are parts of Data: the NAL units of H.264 and H.265 except delimiters, or the audio frame
	// without its ADTS or Opus control header, or a program config element.
	// They are nil for a codec that this package cannot split.
	Units [][]byte
	// Marks are the headers of the chunks with flags since the previous frame, up to the one in which this frame starts.
	Marks []protocol.ChunkHeader
}

// HasVideo reports whether the frame's program lists a video track.
func (f Frame) HasVideo() bool { return f.Entries[VideoTrack] != mpegts.Entry{} }

// IsMainTrack reports whether the frame is video, or the first audio track of a program without video.
func (f Frame) IsMainTrack() bool {
	return f.TrackIndex == VideoTrack || (f.TrackIndex == FirstAudioTrack && !f.HasVideo())
}

// IsJoinPoint reports whether a decoder of the program can start at the frame.
func (f Frame) IsJoinPoint() bool { return f.IsKeyframe && f.IsMainTrack() }

func (f Frame) startsSession() bool {
	return slices.ContainsFunc(f.Marks, func(mark protocol.ChunkHeader) bool { return startsSession(mark.Flags) })
}

// CountHeldBytes returns the memory that the frame keeps alive if it shares none with another.
func (f Frame) CountHeldBytes() int {
	byteCount := frameStructBytes + cap(f.Data) + f.Format.setBytes + unitBytes*cap(f.Units) + markBytes*len(f.Marks)
	for _, entry := range f.Entries {
		byteCount += entryBytes + len(entry.Descriptors)
	}
	return byteCount
}

// CountSampleBytes returns the size of what WriteSample writes.
func (f Frame) CountSampleBytes() (byteCount int) {
	for _, unit := range f.Units {
		byteCount += len(unit)
	}
	if f.Format.Codec.IsVideo {
		byteCount += 4 * len(f.Units)
	}
	return byteCount
}

// SampleWriter keeps its first error, and returns it from every later call, as a bufio.Writer does.
type SampleWriter interface {
	io.Writer
	io.ByteWriter
}

// WriteSample writes Units as FLV and MP4 store them, which is with a 4-byte length before each NAL unit.
func (f Frame) WriteSample(output SampleWriter) error {
	for _, unit := range f.Units {
		for shift := 24; shift >= 0 && f.Format.Codec.IsVideo; shift -= 8 {
			_ = output.WriteByte(byte(len(unit) >> shift)) // Write returns the error.
		}
		_, err := output.Write(unit)
		if err != nil {
			return err
		}
	}
	return nil
}
