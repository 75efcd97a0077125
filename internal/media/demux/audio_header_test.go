package demux

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// FuzzAudioHeaders requires that the silent frame of each format is parsed to that format.
func FuzzAudioHeaders(f *testing.F) {
	latm, err := mpegts.EncodeLATM([]byte("\x11\xe0"), []byte("block"))
	require.NoError(f, err)
	for _, seed := range []string{
		string(latm), string(mpegts.EncodeADTS(2, 3, 0, []byte("\xa0\x98\x80\x20\x04\x00\x00block"))), "\xff\xfd\x14\x00\x00", "\x0b\x77\x00\x00\x00\x40\x2f\x84", "\x0b\x77\x00\x3f\x32\x87\xc0\x00",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, start []byte) {
		for _, parseHeader := range []func([]byte) audioHeader{parseADTSHeader, parseMPEGAudioHeader, parseLATMHeader, parseAC3Header, parseEAC3Header} {
			var state track
			parseFrame := func(data []byte) (frame Frame) {
				if header := parseHeader(data); header.frameBytes > header.headerBytes && header.frameBytes <= len(data) {
					require.Positive(t, header.format.SampleRate*header.sampleCount)
					state.setAudioContent(&frame, header, data[:header.frameBytes])
				}
				return frame
			}
			frame := parseFrame(append(bytes.Clone(start), make([]byte, 4096)...))
			if frame.Format == nil || !frame.Format.IsDescribed() {
				continue
			}
			require.NotEmpty(t, frame.Units[0])
			require.Equal(t, frame.Format.Codec.IsMPEGAudio(), frame.Format.EncodeRecord() == nil)
			if data, unit, _ := frame.Format.EncodeSilentFrame(); data != nil {
				silent := parseFrame(data)
				require.Same(t, frame.Format, silent.Format)
				require.Equal(t, [][]byte{unit}, silent.Units)
			}
		}
	})
}
