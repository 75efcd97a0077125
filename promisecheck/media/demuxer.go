package media

import (
	"bytes"
	"fmt"

	"github.com/covey-live/baton/promisecheck/history"
)

const (
	packetBytes     = 188
	adtsHeaderBytes = 7
	// videoPID is followed by that of the audio, in a Muxer's output and in SRT.
	videoPID = 256
)

// Demuxer finds frames in MPEG-TS. It never repairs or omits a damaged one, except in Flush.
type Demuxer struct {
	// OnFrame gets each frame, without At.
	OnFrame func(history.Frame)

	// offset is that of pending, which is less than a packet.
	offset  int64
	pending []byte
	// packets holds the open PES packet of the video and of the audio.
	packets [2]pesPacket
}

type pesPacket struct {
	data              []byte
	offset, endOffset int64
	fillsLastPacket   bool
}

// AddBytes passes the frames that data completes to OnFrame.
func (d *Demuxer) AddBytes(data []byte) error {
	for d.pending = append(d.pending, data...); len(d.pending) >= packetBytes; d.pending, d.offset = d.pending[packetBytes:], d.offset+packetBytes {
		packet, payloadStart := d.pending[:packetBytes], 4
		if packet[3]&0x20 != 0 {
			payloadStart += 1 + int(packet[4])
		}
		if packet[0] != 0x47 || payloadStart > packetBytes {
			return fmt.Errorf("invalid MPEG-TS packet at offset %d: header=%x", d.offset, packet[:5])
		}
		trackIndex := (int(packet[1]&0x1f)<<8 | int(packet[2])) - videoPID
		if trackIndex < 0 || trackIndex >= len(d.packets) || packet[3]&0x10 == 0 {
			continue
		}
		open := &d.packets[trackIndex]
		if packet[1]&0x40 != 0 {
			d.closePacket(trackIndex, d.OnFrame)
			open.offset = d.offset
		}
		open.data, open.endOffset = append(open.data, packet[payloadStart:]...), d.offset+packetBytes
		open.fillsLastPacket = payloadStart == 4
	}
	return nil
}

// Flush ends a sequence of bytes, which may stop within a frame. Such a frame is omitted unless keepsTruncated.
func (d *Demuxer) Flush(keepsTruncated bool) {
	for trackIndex := range d.packets {
		d.closePacket(trackIndex, func(frame history.Frame) {
			if frame.ContentSeed != 0 && (keepsTruncated || frame.Length >= frame.GetLength()) {
				d.OnFrame(frame)
			}
		})
	}
	d.offset, d.pending = d.offset+int64(len(d.pending)), nil
}

func (d *Demuxer) closePacket(trackIndex int, onFrame func(history.Frame)) {
	closed := d.packets[trackIndex]
	d.packets[trackIndex] = pesPacket{}
	data, isAudio := closed.data, trackIndex == 1
	if len(data) == 0 {
		return
	}
	if len(data) < 19 || !bytes.HasPrefix(data, []byte{0, 0, 1}) || len(data) < 9+int(data[8]) {
		onFrame(history.DescribeFrame(data, isAudio))
		return
	}
	presentationTicks := decodeTimestamp(data[9:])
	decodeTicks := presentationTicks
	if data[7]&0x40 != 0 {
		decodeTicks = decodeTimestamp(data[14:])
	}
	for index, payload := range splitPayload(data[9+int(data[8]):], isAudio) {
		frame, delayTicks := history.DescribeFrame(payload, isAudio), int64(index)*history.AudioFrameTicks
		frame.DecodeTicks, frame.PresentationTicks = decodeTicks+delayTicks, presentationTicks+delayTicks
		frame.Offset, frame.EndOffset, frame.FillsLastPacket = closed.offset, closed.endOffset, closed.fillsLastPacket
		onFrame(frame)
	}
}

func decodeTimestamp(field []byte) int64 {
	return int64(field[0]&0x0e)<<29 | int64(field[1])<<22 | int64(field[2]&0xfe)<<14 | int64(field[3])<<7 | int64(field[4])>>1
}

// splitPayload returns the access units of ADTS, or the slices of H.264.
func splitPayload(data []byte, isAudio bool) (frames [][]byte) {
	if !isAudio {
		for unit := range bytes.SplitSeq(data, []byte{0, 0, 1}) {
			frames = appendSlice(frames, bytes.TrimRight(unit, "\x00"))
		}
		return frames
	}
	for len(data) > adtsHeaderBytes {
		length := int(data[3]&3)<<11 | int(data[4])<<3 | int(data[5])>>5
		length = min(max(length, adtsHeaderBytes), len(data))
		frames, data = append(frames, data[adtsHeaderBytes:length]), data[length:]
	}
	return frames
}

// appendSlice omits unit if it is a parameter set or an access unit delimiter.
func appendSlice(slices [][]byte, unit []byte) [][]byte {
	if len(unit) == 0 || unit[0]&0x1f >= 7 && unit[0]&0x1f <= 9 {
		return slices
	}
	return append(slices, unit)
}
