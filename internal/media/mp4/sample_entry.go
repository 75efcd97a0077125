package mp4

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	mp4ff "github.com/Eyevinn/mp4ff/mp4"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// maxDescriptionBytes fits 255 sample entries with parameter sets of 4 KiB.
const maxDescriptionBytes = 1 << 20

// formatKey is what a description depends on.
type formatKey struct {
	record                   string
	sampleRate, channelCount int
}

// setFormat encodes each description once. It keeps the current one once there are 255, or maxDescriptionBytes.
// Video also has its parameter sets in the frames.
func (t *track) setFormat(frame *demux.Frame) error {
	format, record := frame.Format, frame.Format.EncodeRecord()
	t.currentFormat = format
	key := formatKey{string(record), format.SampleRate, format.ChannelCount}
	if number, found := t.descriptionNumbers[key]; found || len(t.descriptions) == math.MaxUint8 || t.descriptionBytes >= maxDescriptionBytes {
		t.currentNumber = cmp.Or(number, t.currentNumber)
		return nil
	}
	if t.format == nil {
		t.format, t.header, t.descriptionNumbers = format, newTrackHeader(frame.TrackIndex, format), map[formatKey]uint8{}
	}
	description, err := encodeBoxes(newSampleEntry(format, record))
	t.descriptions, t.descriptionBytes = append(t.descriptions, description), t.descriptionBytes+len(description)
	t.currentNumber = uint8(len(t.descriptions))
	t.descriptionNumbers[key] = t.currentNumber
	return err
}

// newTrackHeader returns a trak box without sample entries. Its size is that of the display.
func newTrackHeader(index int, format *demux.Format) *mp4ff.TrakBox {
	picture := format.Picture
	if picture == nil {
		header := mp4ff.CreateEmptyTrak(uint32(index+1), uint32(getTimeScale(format)), "audio", "und")
		header.Mdia.Hdlr.Name, header.Tkhd.AlternateGroup = "SoundHandler", 1
		return header
	}
	header, width := mp4ff.CreateEmptyTrak(uint32(index+1), uint32(getTimeScale(format)), "video", "und"), int64(picture.Width)<<16
	if picture.AspectWidth > 0 {
		width = width * int64(picture.AspectWidth) / int64(picture.AspectHeight)
	}
	header.Mdia.Hdlr.Name, header.Tkhd.Width, header.Tkhd.Height = "VideoHandler", mp4ff.Fixed32(min(width, math.MaxUint32)), mp4ff.Fixed32(picture.Height<<16)
	return header
}

// newSampleEntry takes the result of format.EncodeRecord.
func newSampleEntry(format *demux.Format, record []byte) mp4ff.Box {
	const sampleBits = 16
	newAudioEntry := func(name string, child mp4ff.Box) mp4ff.Box {
		sampleRate := format.SampleRate
		if sampleRate > math.MaxUint16 { // The record and the time scale have it.
			sampleRate /= 2
		}
		entry := mp4ff.CreateAudioSampleEntryBox(name, uint16(format.ChannelCount), sampleBits, uint16(sampleRate), nil)
		entry.Children = []mp4ff.Box{child} // AddChild requires the library's own type for each name.
		return entry
	}
	switch format.Codec {
	case mpegts.H264:
		return newVideoEntry("avc1", format.Picture, newLeafBox("avcC", record))
	case mpegts.H265:
		return newVideoEntry("hvc1", format.Picture, newLeafBox("hvcC", record))
	case mpegts.Opus:
		// The version, the channels, the pre-skip of libopus, 48 kHz and no gain.
		return newAudioEntry("Opus", newLeafBox("dOps", append([]byte{0, byte(format.ChannelCount), 0x01, 0x38, 0, 0, 0xbb, 0x80, 0, 0}, format.EncodeOpusMapping()...)))
	case mpegts.AC3:
		return newAudioEntry("ac-3", newLeafBox("dac3", record))
	case mpegts.EAC3:
		return newAudioEntry("ec-3", newLeafBox("dec3", record))
	default:
		return newAudioEntry("mp4a", newLeafBox("esds", encodeStreamDescriptor(format, record)))
	}
}

func newVideoEntry(name string, picture *mpegts.SPS, configuration mp4ff.Box) mp4ff.Box {
	entry := mp4ff.CreateVisualSampleEntryBox(name, uint16(picture.Width), uint16(picture.Height), nil)
	entry.CompressorName, entry.Children = "", []mp4ff.Box{configuration}
	if picture.AspectWidth > 0 {
		entry.AddChild(&mp4ff.PaspBox{HSpacing: uint32(picture.AspectWidth), VSpacing: uint32(picture.AspectHeight)})
	}
	return entry
}

func newLeafBox(name string, content []byte) mp4ff.Box {
	return mp4ff.CreateUnknownBox(name, uint64(boxHeaderBytes+len(content)), content)
}

// encodeStreamDescriptor returns the content of an esds box (ISO/IEC 14496-1, 7.2.6). mp4ff gives each descriptor
// a length of 7 bits, which a program config element can exceed.
func encodeStreamDescriptor(format *demux.Format, record []byte) []byte {
	const streamTag, decoderTag, recordTag, syncLayerTag = 3, 4, 5, 6
	const mpeg4Type, mpeg2Type, mpeg1Type, minMPEG1SampleRate, audioStreamType, mp4SyncLayer = 0x40, 0x69, 0x6b, 32000, 0x15, 2
	encodeDescriptor := func(tag byte, parts ...[]byte) []byte {
		content := slices.Concat(parts...)
		return append([]byte{tag, 0x80, 0x80, 0x80 | byte(len(content)>>7), byte(len(content) & 0x7f)}, content...)
	}
	decoder := [13]byte{mpeg4Type, audioStreamType} // The buffer size and the bitrates are unspecified.
	switch {
	case record != nil:
		record = encodeDescriptor(recordTag, record)
	case format.SampleRate < minMPEG1SampleRate:
		decoder[0] = mpeg2Type
	default:
		decoder[0] = mpeg1Type
	}
	// The version and flags of the box, and the ID and flags of the stream, are 0.
	return append(make([]byte, 4), encodeDescriptor(streamTag, make([]byte, 3), encodeDescriptor(decoderTag, decoder[:], record), encodeDescriptor(syncLayerTag, []byte{mp4SyncLayer}))...)
}

func encodeBoxes(boxes ...mp4ff.Box) ([]byte, error) {
	var output bytes.Buffer
	for _, next := range boxes {
		err := next.Encode(&output)
		if err != nil {
			return nil, err
		}
	}
	return output.Bytes(), nil
}
