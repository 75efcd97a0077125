package mpegts

import (
	"bytes"
	"encoding/binary"
)

const (
	videoStreamID, audioStreamID = 0xe0, 0xc0

	pesLengthIndex       = 4
	pesFlagsIndex        = 7
	pesHeaderLengthIndex = 8
	timestampBytes       = 5
)

// PESHeader is the header of a PES packet, with all its optional fields.
type PESHeader []byte

// SplitPES returns the header of the PES packet that starts in p, and the payload after it. If p
// holds no whole header, it returns nil and the whole payload.
func (p Packet) SplitPES() (header PESHeader, data []byte) {
	data = p.GetPayload()
	if !p.IsUnitStart() || len(data) <= pesHeaderLengthIndex || !bytes.HasPrefix(data, StartCode) {
		return nil, data
	}
	if end := pesHeaderLengthIndex + 1 + int(data[pesHeaderLengthIndex]); end <= len(data) {
		return data[:end], data[end:]
	}
	return nil, data
}

func (h PESHeader) isVideo() bool { return h[len(StartCode)]&0xf0 == videoStreamID }

// getTimestampFields returns the PTS and the DTS, if there is one. h may be nil.
func (h PESHeader) getTimestampFields() []byte {
	if h == nil || h[pesFlagsIndex]&0x80 == 0 {
		return nil
	}
	fields, size := h[pesHeaderLengthIndex+1:], timestampBytes*int(h[pesFlagsIndex]>>6-1)
	if len(fields) < size {
		return nil
	}
	return fields[:size]
}

// HasDecodeTime reports whether h has a DTS.
func (h PESHeader) HasDecodeTime() bool { return len(h.getTimestampFields()) > timestampBytes }

// GetDecodeTicks returns the DTS, or else the PTS. h may be nil.
func (h PESHeader) GetDecodeTicks() (ticks int64, found bool) {
	fields := h.getTimestampFields()
	if fields == nil {
		return 0, false
	}
	return decodeTimestamp(fields[len(fields)-timestampBytes:]), true
}

// GetPresentationDelay returns the PTS minus the DTS. h must have a timestamp.
func (h PESHeader) GetPresentationDelay() int64 {
	decodeTicks, _ := h.GetDecodeTicks()
	return WrapTicks(decodeTimestamp(h.getTimestampFields()) - decodeTicks)
}

// GetDataLength returns the number of bytes after the header, unless the packet lasts until the next one.
func (h PESHeader) GetDataLength() (byteCount int, found bool) {
	length := int(binary.BigEndian.Uint16(h[pesLengthIndex:]))
	return length - (len(h) - pesLengthIndex - 2), length != 0
}

// ShiftTimestamps adds ticks to the PTS and the DTS.
func (h PESHeader) ShiftTimestamps(ticks int64) {
	for fields := h.getTimestampFields(); len(fields) > 0; fields = fields[timestampBytes:] {
		putTimestamp(fields, decodeTimestamp(fields)+ticks)
	}
}

// ClearLength makes a video PES packet last until the next one starts.
func (h PESHeader) ClearLength() { binary.BigEndian.PutUint16(h[pesLengthIndex:], 0) }

func decodeTimestamp(field []byte) int64 {
	return int64(field[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
}

func putTimestamp(field []byte, ticks int64) {
	field[0] = field[0]&0xf0 | byte(ticks>>30&7)<<1 | 1
	binary.BigEndian.PutUint16(field[1:], uint16(ticks>>15)<<1|1)
	binary.BigEndian.PutUint16(field[3:], uint16(ticks)<<1|1)
}

// EncodePES returns the packets of one PES packet, whose continuity counters run whole periods from
// 0. data must have at least 16 bytes, and less than 65,000 if it is audio.
func EncodePES(track Track, ticks int64, data []byte) []byte {
	return newPESRun(track, ticks, data).encodeUntil(0)
}

func newPESRun(track Track, ticks int64, data []byte) packetRun {
	header := PESHeader{0, 0, 1, videoStreamID, 0, 0, 0x84, 0x80, timestampBytes, 0x20, 0, 0, 0, 0}
	header.ShiftTimestamps(ticks)
	if !track.Codec.IsVideo {
		header[len(StartCode)] = audioStreamID
		binary.BigEndian.PutUint16(header[pesLengthIndex:], uint16(len(header)-pesLengthIndex-2+len(data)))
	}
	return packetRun{pid: track.PID, isUnitStart: true, timingField: []byte{0x40}, payload: append(header, data...)}
}
