package flv

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/asticode/go-astits"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	firstVideoPID, firstAudioPID                  = 0x100, 0x101
	videoStreamID, audioStreamID, privateStreamID = 0xe0, 0xc0, 0xbd
	// decodeDelay is the lead of decode times over the program clock. It covers the skew between tracks.
	decodeDelay = 700 * time.Millisecond
	// maxRetainedBytes bounds the buffer that a connection keeps between frames.
	maxRetainedBytes = 256 << 10
)

// streamFormat is the entry of a track in the PMT.
type streamFormat struct {
	streamType astits.StreamType
	// registration identifies a codec that MPEG has not specified.
	registration     string
	opusChannelCount byte
}

func (f streamFormat) listDescriptors() (descriptors []*astits.Descriptor) {
	const opusExtensionTag = 0x80
	if f.registration != "" {
		descriptors = append(descriptors, &astits.Descriptor{Tag: astits.DescriptorTagRegistration, Length: 4,
			Registration: &astits.DescriptorRegistration{FormatIdentifier: binary.BigEndian.Uint32([]byte(f.registration))}})
	}
	if f.opusChannelCount > 0 {
		descriptors = append(descriptors, &astits.Descriptor{Tag: astits.DescriptorTagExtension, Length: 2,
			Extension: &astits.DescriptorExtension{Tag: opusExtensionTag, Unknown: &[]byte{f.opusChannelCount}}})
	}
	return descriptors
}

// getPID is equal for a track in every connection.
func (k trackKey) getPID() uint16 {
	if k.isVideo {
		return firstVideoPID + 2*uint16(k.id)
	}
	return firstAudioPID + 2*uint16(k.id)
}

// programWriter writes the tables and PES packets of one program.
type programWriter struct {
	output  io.Writer
	muxer   *astits.Muxer
	packets bytes.Buffer
	formats map[trackKey]streamFormat
	joins   mpegts.JoinMarker
	// clockTrack, the first video track or else the first audio track, carries the PCR.
	clockTrack        trackKey
	haveTablesChanged bool
	// hasData is set while the PMT lists dataPID.
	hasData bool
	// audioMarkTime is the time of the last random access point of a program without video.
	audioMarkTime time.Duration
}

func newProgramWriter(output io.Writer) *programWriter {
	w := &programWriter{output: output, formats: map[trackKey]streamFormat{}, audioMarkTime: -media.MinMarkInterval}
	w.muxer = astits.NewMuxer(context.Background(), &w.packets)
	return w
}

// updateTables lists the tracks that have a frame, since players wait for every listed track.
// tracks is sorted, with video first.
func (w *programWriter) updateTables(tracks []*track) error {
	for _, listed := range tracks {
		if !listed.hasFrame() {
			continue
		}
		format := listed.listedConverter.getFormat()
		if w.formats[listed.trackKey] == format {
			continue
		}
		if _, isListed := w.formats[listed.trackKey]; isListed {
			_ = w.muxer.RemoveElementaryStream(listed.getPID()) // It fails only for a new track.
			w.joins.JoinPID(listed.getPID())                    // The muxer restarts the continuity counter.
		}
		entry := astits.PMTElementaryStream{ElementaryPID: listed.getPID(), StreamType: format.streamType, ElementaryStreamDescriptors: format.listDescriptors()}
		err := w.muxer.AddElementaryStream(entry)
		if err != nil {
			return err
		}
		w.formats[listed.trackKey], w.haveTablesChanged = format, true
		if w.hasData && w.isFull() {
			_, w.hasData = w.muxer.RemoveElementaryStream(dataPID), false // It fails only for an unlisted PID.
		}
		w.clockTrack = tracks[slices.IndexFunc(tracks, (*track).hasFrame)].trackKey
		w.muxer.SetPCRPID(w.clockTrack.getPID())
	}
	return nil
}

// writeFrame writes one PES packet. The tables precede a random access point of clockTrack.
func (w *programWriter) writeFrame(key trackKey, frame accessUnit, times frameTimes) error {
	data := &astits.MuxerData{PID: key.getPID(), PES: &astits.PESData{Header: w.newPESHeader(key, times), Data: frame.data}}
	if key == w.clockTrack && !key.isVideo && (times.decodeTime-w.audioMarkTime).Abs() >= media.MinMarkInterval {
		frame.isRandomAccess, w.audioMarkTime = true, times.decodeTime
	}
	if key == w.clockTrack || frame.isRandomAccess {
		data.AdaptationField = &astits.PacketAdaptationField{RandomAccessIndicator: frame.isRandomAccess, HasPCR: key == w.clockTrack, PCR: newClockReference(times.decodeTime)}
	}
	if w.haveTablesChanged && (key != w.clockTrack || !frame.isRandomAccess) {
		_, err := w.muxer.WriteTables()
		if err != nil {
			return err
		}
	}
	w.haveTablesChanged = false
	// An empty extension has one byte. The stuffing of the last packet then shows that the picture is whole.
	data.PES.Header.OptionalHeader.HasExtension = key.isVideo && fillsLastPacket(data)
	return w.writePES(data)
}

// fillsLastPacket reports whether the PES packet of data would end without stuffing.
func fillsLastPacket(data *astits.MuxerData) bool {
	const payloadBytes, headerBytes, timestampBytes, fieldBytes, clockBytes = mpegts.PacketBytes - 4, 14, 5, 2, 6
	byteCount := headerBytes + len(data.PES.Data)
	if data.PES.Header.OptionalHeader.DTS != nil {
		byteCount += timestampBytes
	}
	if data.AdaptationField != nil {
		byteCount += fieldBytes
	}
	if data.AdaptationField != nil && data.AdaptationField.HasPCR {
		byteCount += clockBytes
	}
	return byteCount%payloadBytes == 0
}

func (w *programWriter) writePES(data *astits.MuxerData) error {
	_, err := w.muxer.WriteData(data)
	if err != nil {
		return err
	}
	_, err = w.output.Write(w.joins.MarkPackets(w.packets.Bytes()))
	w.packets.Reset()
	if w.packets.Cap() > maxRetainedBytes {
		w.packets = bytes.Buffer{}
	}
	return err
}

func (w *programWriter) newPESHeader(key trackKey, times frameTimes) *astits.PESHeader {
	optional := &astits.PESOptionalHeader{MarkerBits: 2, PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS, PTS: newClockReference(times.presentationTime + decodeDelay)}
	if times.decodeTime != times.presentationTime {
		optional.PTSDTSIndicator, optional.DTS = astits.PTSDTSIndicatorBothPresent, newClockReference(times.decodeTime+decodeDelay)
	}
	header := &astits.PESHeader{StreamID: audioStreamID, OptionalHeader: optional}
	if key.isVideo {
		header.StreamID = videoStreamID
	} else if w.formats[key].registration != "" {
		header.StreamID = privateStreamID
	}
	return header
}

// newClockReference is continuous where RTMP's timestamps wrap: 2^32 ms is a multiple of 2^33 ticks.
func newClockReference(mediaTime time.Duration) *astits.ClockReference {
	return &astits.ClockReference{Base: (mediaTime.Milliseconds() * (mpegts.ClockRate / 1000)) & (1<<mpegts.TimestampBits - 1)}
}
