package mpegts

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// lastPictureDelayTicks, 2 ms, keeps a renderer from dropping the last picture of a burst as a duplicate.
const lastPictureDelayTicks = ClockRate / 500

// A group of pictures is repeated during a pause if it has at most 5 s at 6 Mbps, and 10 s at 60 Hz.
const MaxRepeatedBytes, MaxRepeatedPictures = 4 << 20, 600

// Picture is the data of one video PES packet with a timestamp, and of those that continue it.
type Picture struct {
	presentationTicks int64
	Data              []byte
}

// AppendPicture adds packet, of a video track, to pictures. It ignores a packet before the first timestamp.
func AppendPicture(pictures []Picture, packet Packet) []Picture {
	header, data := packet.SplitPES()
	if fields := header.getTimestampFields(); fields != nil {
		if ticks := decodeTimestamp(fields); len(pictures) == 0 || pictures[len(pictures)-1].presentationTicks != ticks {
			pictures = append(pictures, Picture{presentationTicks: ticks})
		}
	}
	if last := len(pictures) - 1; last >= 0 {
		pictures[last].Data = append(pictures[last].Data, data...)
	}
	return pictures
}

// MakeRepeatable changes p, whose header is keyframe, so that a decoder can start or restart at it. It adds
// sets, and turns a CRA picture of H.265, which would continue the picture order count, into a BLA picture.
func (p *Picture) MakeRepeatable(codec Codec, keyframe Frame, sets ParameterSets) {
	if rest, found := bytes.CutPrefix(p.Data, keyframe.header.payload); found {
		p.Data = append(keyframe.GetHeaderData(sets), rest...)
	}
	for unit := range bytes.SplitSeq(p.Data, StartCode) {
		if codec == H265 && len(unit) > 0 {
			ConvertCRAToBLA(unit)
		}
	}
}

// ConvertCRAToBLA modifies unit, a NAL unit of H.265, if it is a slice of a CRA picture.
func ConvertCRAToBLA(unit []byte) {
	const typeMask = 0x3f << 1
	if h265.NALUType(unit[0]&typeMask>>1) == h265.NALUType_CRA_NUT {
		unit[0] = unit[0]&^typeMask | byte(h265.NALUType_BLA_W_LP)<<1
	}
}

// CountBurstTicks returns the duration of EncodeBurst.
func CountBurstTicks[P any](pictures []P) int64 {
	return 2*int64(len(pictures)) + lastPictureDelayTicks
}

// ComputeBurstDelays returns the presentation time of each picture of a burst, relative to its start, from its stored one.
func ComputeBurstDelays(presentationTicks []int64) []int64 {
	order := make([]int, len(presentationTicks))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Compare(WrapTicks(presentationTicks[a]-presentationTicks[b]), 0)
	})
	delays := make([]int64, len(order))
	for rank, index := range order {
		delays[index] = int64(len(order) + rank)
		if rank == len(order)-1 {
			delays[index] += lastPictureDelayTicks
		}
	}
	return delays
}

// EncodeBurst returns packets that decode pictures, the first of which is a keyframe, one tick apart
// from startTicks. They keep their order of presentation.
func EncodeBurst(pid uint16, startTicks int64, pictures []Picture) (packets []byte) {
	var presentationTicks []int64
	for _, picture := range pictures {
		presentationTicks = append(presentationTicks, picture.presentationTicks)
	}
	delays := ComputeBurstDelays(presentationTicks)
	for index, picture := range pictures {
		header := PESHeader{0, 0, 1, videoStreamID, 0, 0, 0x84, 0xc0, 2 * timestampBytes, 0x30, 0, 0, 0, 0, 0x10, 0, 0, 0, 0}
		fields := header.getTimestampFields()
		putTimestamp(fields, startTicks+delays[index])
		putTimestamp(fields[timestampBytes:], startTicks+int64(index))
		leadingZeros := make([]byte, max(0, counterModulus-len(picture.Data)))
		run := packetRun{pid: pid, isUnitStart: true, payload: slices.Concat([]byte(header), leadingZeros, picture.Data)}
		if index == 0 {
			run.timingField = []byte{0x40} // random_access_indicator
		}
		packets = append(packets, run.encodeUntil(0)...)
	}
	return packets
}

// ListTimestamps returns the PTS and the DTS that h has.
func (h PESHeader) ListTimestamps() (timestamps []int64) {
	for field := range slices.Chunk(h.getTimestampFields(), timestampBytes) {
		timestamps = append(timestamps, decodeTimestamp(field))
	}
	return timestamps
}

// ApplyShifts adds to the PTS and the DTS the shift of their value, if there is one.
func (h PESHeader) ApplyShifts(shiftsByTicks map[int64]int64) {
	for field := range slices.Chunk(h.getTimestampFields(), timestampBytes) {
		if ticks := decodeTimestamp(field); shiftsByTicks[ticks] != 0 {
			putTimestamp(field, ticks+shiftsByTicks[ticks])
		}
	}
}
