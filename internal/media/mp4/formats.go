package mp4

import (
	"fmt"

	mp4ff "github.com/Eyevinn/mp4ff/mp4"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/protocol"
)

// Formats holds the format of each track, by index, or nil for an absent one.
type Formats [demux.FirstAudioTrack + 1]*demux.Format

// CheckFileFrame reports whether a File carries frame. It fails if it cannot carry the main track.
func CheckFileFrame(frame *demux.Frame) (isCarried bool, err error) {
	return checkFrame(frame, frame.Format.IsDescribed(), "H.264, H.265, AAC, Opus, MP2, MP3, AC-3 or E-AC-3")
}

// CheckFrame is CheckFileFrame for the fragments of a playlist. With other audio, hls.js in Chromium would play no video either.
func CheckFrame(frame *demux.Frame) (isCarried bool, err error) {
	format := frame.Format
	isCarried = format.IsDescribed() && format.ProgramConfig == "" && format.Record == "" && !format.Codec.IsMPEGAudio()
	return checkFrame(frame, isCarried, "H.264, H.265, Opus, or AAC with one of the channel layouts of ADTS")
}

func checkFrame(frame *demux.Frame, isCodecCarried bool, expected string) (isCarried bool, err error) {
	if !isCodecCarried && frame.IsRefused() {
		return false, protocol.Errorf(protocol.CodeBadRequest, "MP4 cannot carry this %s track, expected %s", frame.Format.Codec.Name, expected)
	}
	return isCodecCarried && frame.TrackIndex < len(Formats{}), nil
}

// CanDecode reports whether the formats describe frame. Video has its parameter sets in the frames too.
func (f Formats) CanDecode(frame *demux.Frame) bool {
	format := f[frame.TrackIndex]
	return format != nil && format.Codec == frame.Format.Codec && format.SampleRate == frame.Format.SampleRate && format.ChannelCount == frame.Format.ChannelCount &&
		format.ProgramConfig == frame.Format.ProgramConfig
}

// DescribeTracks returns the fields of the formats that the result of EncodeFragment depends on.
func (f Formats) DescribeTracks() (description []byte) {
	for index, format := range f {
		if format != nil {
			description = fmt.Appendf(description, "%d:%s:%d:%d%x;", index, format.Codec.Name, format.SampleRate, format.ChannelCount, format.ProgramConfig)
		}
	}
	return description
}

// EncodeInit returns the initialization segment of fragments.
func (f Formats) EncodeInit() ([]byte, error) {
	movie, extends, header := mp4ff.NewMoovBox(), mp4ff.NewMvexBox(), mp4ff.CreateMvhd()
	header.NextTrackID = uint32(len(f) + 1)
	movie.AddChild(header)
	for index, format := range f {
		if format != nil {
			trak := newTrackHeader(index, format)
			trak.Mdia.Minf.Stbl.Stsd.AddChild(newSampleEntry(format, format.EncodeRecord()))
			movie.AddChild(trak)
			extends.AddChild(mp4ff.CreateTrex(trak.Tkhd.TrackID))
		}
	}
	movie.AddChild(extends)
	return encodeBoxes(mp4ff.NewFtyp("mp42", 1, []string{"mp41", "mp42", "isom", "hlsf"}), movie)
}
