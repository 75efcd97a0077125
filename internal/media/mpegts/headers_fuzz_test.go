package mpegts

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/hevc"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/bitstream"
)

// FuzzSPS compares ParseSPS with the parsers of mp4ff, wherever these accept the whole set.
func FuzzSPS(f *testing.F) {
	f.Add([]byte("\x67\x64\x00\x0b\xac\xd9\x42\x8d\xb0\x11\x00\x00\x03\x00\x01\x00\x00\x03\x00\x32\x0f\x14\x29\x96"))
	f.Add([]byte("\x42\x01\x01\x01\x60\x00\x00\x03\x00\x90\x00\x00\x03\x00\x00\x03\x00\x1e\xa0\x34\x81\x07\x77\x96\x56\x6b\x93\x2b\xff\xc0\x10\x00\x0b\x5a\x02\x00\x00\x03\x00\x02\x00\x00\x03\x00\x32\x10"))
	f.Fuzz(func(t *testing.T, unit []byte) {
		requireFields := func(codec Codec, width, height, aspectWidth, aspectHeight uint) {
			sps, isValid := ParseSPS(codec, unit)
			if aspectWidth*aspectHeight == 0 {
				aspectWidth, aspectHeight = 1, 1
			}
			require.True(t, isValid)
			require.Equal(t, []int{int(width), int(height), int(aspectWidth), int(aspectHeight)}, []int{sps.Width, sps.Height, cmp.Or(sps.AspectWidth, 1), cmp.Or(sps.AspectHeight, 1)})
		}
		for codec, profileBytes := range map[Codec]int{H264: 3, H265: 12} {
			if sps, isValid := ParseSPS(codec, unit); isValid && !sps.IsEnhancement {
				require.Len(t, sps.Profile, profileBytes)
				require.True(t, min(sps.Width, sps.Height) > 0 && max(sps.Width, sps.Height) <= math.MaxUint16)
			}
		}
		const maxMacroblocks, withdrawnProfile = 2000, 144
		h264, err := avc.ParseSPSNALUnit(unit, false)
		if err == nil && h264.ParameterID < 32 && h264.Profile != withdrawnProfile && max(h264.PicWidthInMbsMinus1, h264.PicHeightInMapUnitsMinus1) < maxMacroblocks {
			vui := cmp.Or(h264.VUI, new(avc.VUIParameters))
			requireFields(H264, h264.Width, h264.Height, vui.SampleAspectRatioWidth, vui.SampleAspectRatioHeight)
		}
		// mp4ff truncates some values that are out of range.
		_, isValid := ParseSPS(H265, unit)
		h265, err := hevc.ParseSPSNALUnit(unit)
		if err == nil && isValid && h265.NuhLayerID == 0 && h265.Log2MaxPicOrderCntLsbMinus4 <= 12 {
			vui := cmp.Or(h265.VUI, new(hevc.VUIParameters))
			if width, height := h265.ImageSize(); width-1 < h265.PicWidthInLumaSamples && height-1 < h265.PicHeightInLumaSamples {
				requireFields(H265, uint(width), uint(height), vui.SampleAspectRatioWidth, vui.SampleAspectRatioHeight)
			}
		}
	})
}

// FuzzProgramConfigRepeater sends a frame with an element, and then any frame.
func FuzzProgramConfigRepeater(f *testing.F) {
	const element = "\xa0\x98\x80\x20\x04\x00\x00" // 2.1 at 48 kHz.
	f.Add([]byte(element), []byte(EncodeADTS(2, 3, 0, bytes.Repeat([]byte{0x21}, 400))))
	f.Fuzz(func(t *testing.T, block, second []byte) {
		config := ParseProgramConfig(block)
		if config != "" {
			var record bitstream.Writer
			config.WriteFields(&record)
			require.Equal(t, config, ReadProgramConfig(&bitstream.Reader{Data: record.Data}))
			require.Positive(t, config.CountChannels())
		}
		if len(block) > 100 || len(second) == 0 || len(second) > 1000 {
			return
		}
		var muxer Muxer
		entries := []Entry{{Track{muxerFirstPID, AAC}, 0x0f, ""}}
		input := muxer.AppendPayload(nil, Payload{Entries: entries, Data: EncodeADTS(2, 3, 0, block)})
		var repeater ProgramConfigRepeater
		var data []byte
		var header PESHeader
		var counter byte
		for packet := range slices.Chunk(muxer.AppendPayload(input, Payload{Entries: entries, Data: second}), PacketBytes) {
			if edited := repeater.EditPacket(packet, []Track{entries[0].Track}); edited != nil {
				packet = edited
			}
			for part := range slices.Chunk(packet, PacketBytes) {
				if Packet(part).GetPID() == muxerFirstPID {
					require.Equal(t, counter%counterModulus, Packet(part).getCounter())
					nextHeader, payload := Packet(part).SplitPES()
					if nextHeader != nil {
						header, data = nextHeader, nil
					}
					data, counter = append(data, payload...), counter+1
				}
			}
		}
		byteCount, _ := header.GetDataLength()
		require.Len(t, data, byteCount)
		if !bytes.Equal(data, second) {
			require.Equal(t, slices.Concat([]byte(config), ADTSFrame(second).GetBlocks()), ADTSFrame(data).GetBlocks())
			require.Equal(t, len(data)-len(second), ADTSFrame(data).GetLength()-ADTSFrame(second).GetLength())
		}
	})
}
