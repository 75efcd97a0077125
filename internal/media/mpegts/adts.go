package mpegts

import "slices"

const (
	// ADTSHeaderBytes excludes the CRC.
	ADTSHeaderBytes = 7
	// MaxADTSFrameBytes is the limit of the length field.
	MaxADTSFrameBytes = 1<<13 - 1
	adtsCRCBytes      = 2
	adtsNoCRCFlag     = 1
)

// AACSampleRates has the sample rate of each sampling_frequency_index.
var AACSampleRates = []int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// ADTSFrame is at least the first ADTSHeaderBytes of a frame of AAC.
type ADTSFrame []byte

// EncodeADTS returns a frame with one raw_data_block, which consists of parts. It is invalid if it exceeds MaxADTSFrameBytes.
func EncodeADTS(objectType, rateIndex, channelConfiguration int, parts ...[]byte) ADTSFrame {
	// The buffer fullness is that of a variable bitrate.
	header := []byte{0xff, 0xf1, byte((objectType-1)<<6 | rateIndex<<2 | channelConfiguration>>2), byte(channelConfiguration << 6), 0, 0x1f, 0xfc}
	frame := ADTSFrame(slices.Concat(append([][]byte{header}, parts...)...))
	frame.setLength(min(len(frame), MaxADTSFrameBytes))
	return frame
}

// GetChannelConfiguration returns 0 if a ProgramConfig gives the channels.
func (f ADTSFrame) GetChannelConfiguration() uint8 { return f[2]&1<<2 | f[3]>>6 }

// GetLength includes the header.
func (f ADTSFrame) GetLength() int { return int(f[3]&3)<<11 | int(f[4])<<3 | int(f[5]>>5) }

func (f ADTSFrame) setLength(byteCount int) {
	f[3], f[4], f[5] = f[3]&^3|byte(byteCount>>11), byte(byteCount>>3), f[5]&0x1f|byte(byteCount<<5)
}

// CountBlocks returns the number of raw_data_blocks, each of which has 1024 samples.
func (f ADTSFrame) CountBlocks() int { return int(f[6]&3) + 1 }

// CountHeaderBytes returns the index of the first raw_data_block.
func (f ADTSFrame) CountHeaderBytes() int {
	if f[1]&adtsNoCRCFlag != 0 {
		return ADTSHeaderBytes
	}
	return ADTSHeaderBytes + adtsCRCBytes*f.CountBlocks() // The position of each further block precedes the CRC.
}

// GetBlocks returns what f has after its header.
func (f ADTSFrame) GetBlocks() []byte { return skipBytes(f, f.CountHeaderBytes()) }

// InsertProgramConfig returns a copy whose first block starts with config, without the CRC that this would invalidate. It returns f
// if that has an element, would be too long, or has a CRC for each of several blocks.
func (f ADTSFrame) InsertProgramConfig(config ProgramConfig) ADTSFrame {
	blocks, crcBytes := f.GetBlocks(), f.CountHeaderBytes()-ADTSHeaderBytes
	byteCount := f.GetLength() - crcBytes + len(config)
	if config == "" || len(blocks) == 0 || StartsWithProgramConfig(blocks) || byteCount > MaxADTSFrameBytes || crcBytes > adtsCRCBytes {
		return f
	}
	edited := slices.Concat(f[:ADTSHeaderBytes], ADTSFrame(config), blocks)
	edited[1] |= adtsNoCRCFlag
	edited.setLength(byteCount)
	return edited
}
