package mpegts

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/covey-live/baton/internal/media/bitstream"
)

// The fields of an AudioMuxElement (ISO/IEC 14496-3, 1.7.3) around its AudioSpecificConfig, as EncodeLATM writes them.
const (
	// latmStart has audioMuxVersion 1, a variable bitrate, one subframe, program and layer, and a length of 2 bytes.
	latmStart, latmStartBits = 0b010_00_11111111_1_0000000000000_01, 29
	// latmEnd has frameLengthType 0, a variable bitrate, no other data and no CRC.
	latmEnd, latmEndBits = 0b000_11111111_0_0, 13
	lengthContinuation   = 0xff
)

// EncodeLATM returns a LOAS frame with the AudioSpecificConfig record and one raw_data_block. audioMuxVersion 1 gives the
// length of record, and so needs no parsing of it.
func EncodeLATM(record, block []byte) ([]byte, error) {
	var element bitstream.Writer
	element.WriteBits(latmStart, latmStartBits)
	element.WriteBits(len(record)*8, 16)
	element.WriteBytes(record)
	element.WriteBits(latmEnd, latmEndBits)
	for range len(block) / lengthContinuation {
		element.WriteBits(lengthContinuation, 8)
	}
	element.WriteBits(len(block)%lengthContinuation, 8)
	element.WriteBytes(block)
	return mpeg4audio.AudioSyncStream{AudioMuxElements: [][]byte{element.Data}}.Marshal()
}

// DecodeLATM is the inverse of EncodeLATM for the frame at the start of data. frameBytes is 0 if that has another form, or is not whole.
func DecodeLATM(data []byte) (record, block []byte, frameBytes int) {
	const syncWord = 0x2b7
	fields := bitstream.Reader{Data: data}
	hasSync, frameBytes := fields.ReadBits(11) == syncWord, 3+fields.ReadBits(13)
	if !hasSync || frameBytes > len(data) {
		return nil, nil, 0
	}
	fields.Data = data[:frameBytes]
	if fields.ReadBits(latmStartBits) != latmStart {
		return nil, nil, 0
	}
	record = fields.ReadBytes(fields.ReadBits(16) / 8)
	hasEnd, blockBytes := fields.ReadBits(latmEndBits) == latmEnd, 0
	for value := lengthContinuation; value == lengthContinuation; blockBytes += value {
		value = fields.ReadBits(8)
	}
	block = fields.ReadBytes(blockBytes)
	if !hasEnd || fields.Err != nil || blockBytes == 0 {
		return nil, nil, 0
	}
	return record, block, frameBytes
}
