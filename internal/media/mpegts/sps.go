package mpegts

import (
	"errors"
	"math"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
)

// SPS holds the fields of a sequence parameter set that a container repeats. The parsers of the libraries read all
// fields, and fail on syntax that they lack and on defects that decoders tolerate.
type SPS struct {
	ID int
	// IsEnhancement is set for a further layer of H.265, of which only ID is read.
	IsEnhancement bool
	// Profile has the profile, its flags and the level: 3 bytes of H.264, or 12 of H.265.
	Profile []byte
	// SubLayerCount and IsTemporalIDNested are set for H.265.
	SubLayerCount                              int
	IsTemporalIDNested                         bool
	ChromaFormat, LumaBitDepth, ChromaBitDepth int
	// Width and Height are those after cropping.
	Width, Height int
	// AspectWidth and AspectHeight are the sample aspect ratio, or 0 if the set gives none that is readable.
	AspectWidth, AspectHeight int
}

const minBitDepth, maxBitDepth, maxChromaFormat = 8, 16, 3

var errValueOutOfRange = errors.New("a field of the SPS is out of range")

// h264ChromaProfiles are the profiles whose SPS has the chroma format (H.264, 7.3.2.1.1). 144 is withdrawn.
var h264ChromaProfiles = []byte{44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 144, 244}

// ParseSPS sets isValid unless unit ends, or has a value out of range, before its picture size. No decoder accepts such a set.
func ParseSPS(codec Codec, unit []byte) (sps SPS, isValid bool) {
	r := spsReader{EBSPReader: bits.NewEBSPReaderFromSlice(unit)}
	if codec == H264 {
		r.readH264Start()
	} else {
		r.readH265Start()
	}
	if r.AccError() != nil || r.IsEnhancement {
		return r.SPS, r.AccError() == nil
	}
	if codec == H264 {
		r.readH264Cropping()
	} else {
		r.skipH265CodingTools()
	}
	r.readAspectRatio()
	return r.SPS, true
}

// spsReader returns 0 after its first error.
type spsReader struct {
	*bits.EBSPReader
	SPS
	// fieldCount is 2 if H.264 may code fields.
	fieldCount int
}

// readValue reads an unsigned Exp-Golomb code.
func (r *spsReader) readValue(maxValue uint) int {
	value := r.ReadExpGolomb()
	if value > maxValue {
		r.SetError(errValueOutOfRange)
		return 0
	}
	return int(value)
}

// skipValues skips Exp-Golomb codes, signed or not.
func (r *spsReader) skipValues(count int) {
	for range count {
		r.ReadExpGolomb()
	}
}

func (r *spsReader) readChromaFormat() {
	r.ChromaFormat = r.readValue(maxChromaFormat)
	if r.ChromaFormat == maxChromaFormat {
		r.Read(1) // separate_colour_plane_flag does not change the cropping units.
	}
}

func (r *spsReader) readBitDepths() {
	r.LumaBitDepth, r.ChromaBitDepth = minBitDepth+r.readValue(maxBitDepth-minBitDepth), minBitDepth+r.readValue(maxBitDepth-minBitDepth)
}

func (r *spsReader) setSize(width, height int) {
	r.Width, r.Height = width, height
	if min(width, height) == 0 || max(width, height) > math.MaxUint16 {
		r.SetError(errValueOutOfRange)
	}
}

// readCropping ignores offsets that leave no picture, as ffmpeg does for H.265.
func (r *spsReader) readCropping(rowCount int) {
	if !r.ReadFlag() {
		return
	}
	readPair := func() int {
		return int(min(r.ReadExpGolomb(), math.MaxUint16) + min(r.ReadExpGolomb(), math.MaxUint16))
	}
	width := r.Width - readPair()*[...]int{1, 2, 2, 1}[r.ChromaFormat]
	height := r.Height - readPair()*[...]int{1, 2, 1, 1}[r.ChromaFormat]*rowCount
	if r.AccError() == nil && width > 0 && height > 0 {
		r.Width, r.Height = width, height
	}
}

// readAspectRatio reads the start of the VUI, which is the same in both codecs.
func (r *spsReader) readAspectRatio() {
	hasVUI := r.ReadFlag()
	if !hasVUI || !r.ReadFlag() {
		return
	}
	var width, height uint
	if index := r.Read(8); index == avc.ExtendedSAR {
		width, height = r.Read(16), r.Read(16)
	} else if index > 0 {
		width, height, _ = avc.GetSARfromIDC(index) // A reserved index gives no ratio.
	}
	if width > 0 && height > 0 {
		r.AspectWidth, r.AspectHeight = int(width), int(height)
	}
}

func (r *spsReader) readH264Start() {
	const maxID, maxExponent, maxOrderType, maxCycleLength, macroblockSize = 31, 12, 2, 255, 16
	r.Read(8)
	r.Profile = r.ReadBytes(3)
	r.ID = r.readValue(maxID)
	r.ChromaFormat, r.LumaBitDepth, r.ChromaBitDepth = 1, minBitDepth, minBitDepth
	if r.AccError() == nil && slices.Contains(h264ChromaProfiles, r.Profile[0]) {
		r.readChromaFormat()
		r.readBitDepths()
		r.Read(1) // qpprime_y_zero_transform_bypass_flag
		if hasScalingLists := r.ReadFlag(); hasScalingLists {
			r.skipH264ScalingLists()
		}
	}
	r.readValue(maxExponent) // log2_max_frame_num_minus4
	switch r.readValue(maxOrderType) {
	case 0:
		r.readValue(maxExponent)
	case 1:
		r.Read(1)
		r.skipValues(2)
		r.skipValues(r.readValue(maxCycleLength))
	}
	r.skipValues(1) // max_num_ref_frames
	r.Read(1)       // gaps_in_frame_num_value_allowed_flag
	columnCount, rowCount := r.readValue(math.MaxUint16)+1, r.readValue(math.MaxUint16)+1
	r.fieldCount = 2 - int(r.Read(1))
	r.setSize(macroblockSize*columnCount, macroblockSize*rowCount*r.fieldCount)
}

func (r *spsReader) skipH264ScalingLists() {
	sizes := []int{16, 16, 16, 16, 16, 16, 64, 64, 64, 64, 64, 64}
	if r.ChromaFormat != maxChromaFormat {
		sizes = sizes[:8]
	}
	for _, size := range sizes {
		isPresent := r.ReadFlag()
		for scale := byte(8); isPresent && size > 0 && scale != 0; size-- {
			scale += byte(r.ReadSignedGolomb())
		}
	}
}

func (r *spsReader) readH264Cropping() {
	r.Read(r.fieldCount) // mb_adaptive_frame_field_flag, with fields, and direct_8x8_inference_flag.
	r.readCropping(r.fieldCount)
}

func (r *spsReader) readH265Start() {
	const maxID, layerMask, inheritedSubLayerCount = 15, 0x1f8, 8
	r.IsEnhancement = r.Read(16)&layerMask != 0
	r.Read(4) // sps_video_parameter_set_id
	r.SubLayerCount = int(r.Read(3)) + 1
	if !r.IsEnhancement || r.SubLayerCount != inheritedSubLayerCount {
		r.IsTemporalIDNested = r.ReadFlag()
		r.readH265Profile()
	}
	r.ID = r.readValue(maxID)
	if r.IsEnhancement {
		return
	}
	r.readChromaFormat()
	r.setSize(r.readValue(math.MaxUint16), r.readValue(math.MaxUint16))
	r.readCropping(1)
	r.readBitDepths()
}

// readH265Profile reads profile_tier_level (H.265, 7.3.3).
func (r *spsReader) readH265Profile() {
	const profileBytes, maxSubLayerCount = 11, 8
	r.Profile = r.ReadBytes(profileBytes + 1)
	if r.SubLayerCount == 1 {
		return
	}
	skippedBytes := 0
	for index := range maxSubLayerCount {
		if hasProfile, hasLevel := r.Read(1), r.Read(1); index < r.SubLayerCount-1 {
			skippedBytes += int(hasProfile*profileBytes + hasLevel)
		}
	}
	r.ReadBytes(skippedBytes)
}

// skipH265CodingTools skips the fields between the bit depths and the VUI (H.265, 7.3.2.2.1).
func (r *spsReader) skipH265CodingTools() {
	const maxExponent, maxLongTermCount = 12, 32
	orderBits := 4 + r.readValue(maxExponent)
	if hasEachSubLayer := r.ReadFlag(); hasEachSubLayer {
		r.skipValues(3 * (r.SubLayerCount - 1))
	}
	r.skipValues(3 + 6) // The buffer of the last sub-layer, and the sizes of coding and transform blocks.
	if usesScalingLists := r.ReadFlag(); usesScalingLists && r.ReadFlag() {
		r.skipH265ScalingLists()
	}
	r.Read(2) // amp_enabled_flag and sample_adaptive_offset_enabled_flag
	if hasPCM := r.ReadFlag(); hasPCM {
		r.Read(8)
		r.skipValues(2)
		r.Read(1)
	}
	r.skipShortTermSets()
	if hasLongTermPictures := r.ReadFlag(); hasLongTermPictures {
		for range r.readValue(maxLongTermCount) {
			r.Read(orderBits + 1)
		}
	}
	r.Read(2) // sps_temporal_mvp_enabled_flag and strong_intra_smoothing_enabled_flag
}

func (r *spsReader) skipH265ScalingLists() {
	// The two larger sizes have a DC coefficient.
	for _, size := range []struct{ listCount, valueCount int }{{6, 16}, {6, 64}, {6, 65}, {2, 65}} {
		for range size.listCount {
			if isExplicit := r.ReadFlag(); isExplicit {
				r.skipValues(size.valueCount)
			} else {
				r.skipValues(1)
			}
		}
	}
}

// skipShortTermSets skips each st_ref_pic_set (H.265, 7.3.7), whose size may depend on that of the previous one.
func (r *spsReader) skipShortTermSets() {
	const maxSetCount, maxPictureCount = 64, 16
	pictureCount := 0
	for index := range r.readValue(maxSetCount) {
		if isPredicted := index > 0 && r.ReadFlag(); !isPredicted {
			pictureCount = r.readValue(maxPictureCount) + r.readValue(maxPictureCount)
			for range pictureCount {
				r.skipValues(1)
				r.Read(1)
			}
			continue
		}
		r.Read(1)
		r.skipValues(1)
		candidateCount := pictureCount + 1
		pictureCount = 0
		for range candidateCount {
			if isUsed := r.ReadFlag(); isUsed || r.ReadFlag() {
				pictureCount++
			}
		}
	}
}
