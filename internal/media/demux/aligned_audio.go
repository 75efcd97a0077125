package demux

import (
	"bytes"
	"slices"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/eac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/covey-live/baton/internal/media/bitstream"
	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	dolbyBlockSamples, ac3BlockCount = 256, 6
	// dolbyHeaderBytes hold the fields that the library reads.
	dolbyHeaderBytes = 8
)

// selectAlignedParser returns parseHeader only if the PES packet consists of whole frames that it knows. These codecs have
// further forms, such as dependent substreams, whose packets then stay whole, and which only outputs of MPEG-TS carry.
func (t *track) selectAlignedParser(parseHeader func([]byte) audioHeader) func([]byte) audioHeader {
	for data := t.pes.data; len(data) > 0; {
		frameBytes := parseHeader(data).frameBytes
		if frameBytes == 0 || frameBytes > len(data) {
			if t.format != nil && t.format.IsDescribed() {
				t.format = nil
			}
			return nil
		}
		data = data[frameBytes:]
	}
	return parseHeader
}

// parseLATMHeader reads the frames that RTMP ingest stores for AAC which ADTS cannot express, such as 7.1.
func parseLATMHeader(data []byte) audioHeader {
	record, block, frameBytes := mpegts.DecodeLATM(data)
	if frameBytes == 0 {
		return audioHeader{}
	}
	config, err := aac.DecodeAudioSpecificConfig(bytes.NewReader(record))
	if err != nil || config.USAC != nil || config.NrChannels() == 0 || !slices.Contains(mpegts.AACSampleRates, config.SamplingFrequency) {
		return audioHeader{}
	}
	format := Format{Codec: mpegts.AAC, SampleRate: config.SamplingFrequency, ChannelCount: config.NrChannels(), Record: string(record)}
	format.AAC = mpeg4audio.AudioSpecificConfig{ChannelConfig: config.ChannelConfiguration}
	return audioHeader{frameBytes: frameBytes, sampleCount: int(config.CoreSamplesPerFrame()), format: format, unit: block}
}

// parseAC3Header gives the format the content of a dac3 box (ETSI TS 102 366, F.4).
func parseAC3Header(data []byte) audioHeader {
	const syncBytes = 5
	var sync ac3.SyncInfo
	var info ac3.BSI
	isValid := len(data) >= dolbyHeaderBytes && sync.Unmarshal(data) == nil && info.Unmarshal(data[syncBytes:]) == nil
	if !isValid {
		return audioHeader{}
	}
	var record bitstream.Writer
	record.WriteBits(int(sync.Fscod)<<5|int(info.Bsid), 7)
	writeDolbyChannels(&record, info.Bsmod, info.Acmod, info.LfeOn)
	record.WriteBits(int(sync.Frmsizecod>>1)<<5, 10)
	format := Format{Codec: mpegts.AC3, SampleRate: sync.SampleRate(), ChannelCount: info.ChannelCount(), Record: string(record.Data)}
	return audioHeader{frameBytes: sync.FrameSize(), sampleCount: ac3BlockCount * dolbyBlockSamples, format: format}
}

// parseEAC3Header reads the first independent substream, and gives the format the content of a dec3 box (ETSI TS 102 366, F.6).
func parseEAC3Header(data []byte) audioHeader {
	const dependentType, bitrateStep, maxKilobits = 1, 8000, 1<<13 - 1
	var sync eac3.SyncInfo
	isValid := sync.Unmarshal(data) == nil && sync.Strmtyp&dependentType == 0 && sync.Substreamid == 0 && sync.FrameSize() >= dolbyHeaderBytes
	if !isValid {
		return audioHeader{}
	}
	sampleCount := sync.NumBlocks() * dolbyBlockSamples
	bitrate := (8*sync.FrameSize()*sync.SampleRate()/sampleCount + bitrateStep/2) / bitrateStep * bitrateStep // Padding varies the size.
	var record bitstream.Writer
	record.WriteBits(min(bitrate/1000, maxKilobits)<<3, 16)
	record.WriteBits((int(sync.Fscod)<<5|int(sync.Bsid))<<2, 9)
	writeDolbyChannels(&record, 0, sync.Acmod, sync.Lfeon)
	record.WriteBits(0, 8) // No dependent substream.
	format := Format{Codec: mpegts.EAC3, SampleRate: sync.SampleRate(), ChannelCount: sync.ChannelCount(), Record: string(record.Data)}
	return audioHeader{frameBytes: sync.FrameSize(), sampleCount: sampleCount, format: format}
}

func writeDolbyChannels(record *bitstream.Writer, serviceMode, channelMode uint8, hasLowFrequency bool) {
	fields := int(serviceMode)<<4 | int(channelMode)<<1
	if hasLowFrequency {
		fields |= 1
	}
	record.WriteBits(fields, 7)
}
