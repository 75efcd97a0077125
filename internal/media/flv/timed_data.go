package flv

import (
	"bytes"
	"slices"

	"github.com/asticode/go-astits"
)

const (
	// dataPID follows those of all tracks.
	dataPID = 0x300
	// maxDataBytes keeps a message in one PES packet with a length. It also bounds those that precede the first frame.
	maxDataBytes = 60 << 10
	// id3Owner identifies the ID3 frames that hold an AMF0 message.
	id3Owner = "rtmp.amf0"
)

// timedDataNames are the data messages that hold content, and not a description of the tracks.
var timedDataNames = []string{"onTextData", "onCaption", "onCaptionInfo", "onCuePoint"}

// earlyData holds the messages that precede the first frame.
type earlyData struct {
	tags      []Tag
	byteCount int
}

// addDataMessage stores a caption or a cue point as timed ID3 metadata, and ignores any other message.
func (r *Remuxer) addDataMessage(tag Tag) error {
	const stringMarker = 2
	tag.Body = bytes.TrimPrefix(tag.Body, []byte("\x02\x00\x0d@setDataFrame"))
	fields := fieldReader{data: bytes.TrimPrefix(tag.Body, []byte{stringMarker})}
	switch name := string(fields.readBytes(fields.readInteger(2))); {
	case !slices.Contains(timedDataNames, name):
	case r.earlyData.byteCount+len(tag.Body) > maxDataBytes:
		r.reportWarning("dropped an %s message of %d bytes, above the limit of %d", name, len(tag.Body), maxDataBytes-r.earlyData.byteCount)
	case len(r.program.formats) == 0:
		tag.Body = bytes.Clone(tag.Body)
		r.earlyData = earlyData{append(r.earlyData.tags, tag), r.earlyData.byteCount + len(tag.Body)}
	case r.program.isFull():
		r.reportWarning("dropped an %s message, because the PMT is full with %d tracks", name, len(r.program.formats))
	default:
		clock := r.firstTrack.clock
		messageTime := clock.times.decodeTime
		if step := subtractTimestamps(tag.Milliseconds, clock.getMilliseconds()); step.Abs() <= maxTrackSkew { // Some encoders always send 0.
			messageTime += step
		}
		return r.program.writeData(encodeID3(tag.Body), frameTimes{messageTime, messageTime})
	}
	return nil
}

// flushEarlyData follows each frame.
func (r *Remuxer) flushEarlyData() error {
	tags := r.earlyData.tags
	r.earlyData = earlyData{}
	for _, tag := range tags {
		err := r.addDataMessage(tag)
		if err != nil {
			return err
		}
	}
	return nil
}

// encodeID3 returns an ID3v2.4 tag with one PRIV frame. Its sizes have 7 bits per byte.
func encodeID3(message []byte) []byte {
	encodeSize := func(size int) []byte {
		return []byte{byte(size >> 21 & 0x7f), byte(size >> 14 & 0x7f), byte(size >> 7 & 0x7f), byte(size & 0x7f)}
	}
	content := slices.Concat([]byte(id3Owner), []byte{0}, message)
	frame := slices.Concat([]byte("PRIV"), encodeSize(len(content)), []byte{0, 0}, content)
	return slices.Concat([]byte("ID3\x04\x00\x00"), encodeSize(len(frame)), frame)
}

// isFull reports that the PMT has no room for dataPID.
func (w *programWriter) isFull() bool { return len(w.formats) == 2*maxTracksPerKind }

// writeData writes one PES packet of dataPID, which the PMT lists from then on.
func (w *programWriter) writeData(payload []byte, times frameTimes) error {
	if !w.hasData {
		w.hasData = true
		descriptors := streamFormat{registration: "ID3 "}.listDescriptors()
		err := w.muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: dataPID, StreamType: astits.StreamTypeMetadata, ElementaryStreamDescriptors: descriptors})
		if err == nil {
			_, err = w.muxer.WriteTables()
		}
		if err != nil {
			return err
		}
	}
	header := w.newPESHeader(trackKey{}, times)
	header.StreamID, header.OptionalHeader.DataAlignmentIndicator = privateStreamID, true
	return w.writePES(&astits.MuxerData{PID: dataPID, PES: &astits.PESData{Header: header, Data: payload}})
}
