package mp4

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	writeBufferBytes = 64 << 10
	// fileType is a whole ftyp box.
	fileType = "\x00\x00\x00\x18ftypisom\x00\x00\x02\x00isommp41"
	// dataHeaderBytes is the header of an mdat box with a 64-bit size.
	dataHeaderBytes = 16
)

// MaxUsualHeldBytes is what a File holds with pictures and chunks of the largest sizes. It holds more only if
// many frames wait for an incomplete PES packet.
const MaxUsualHeldBytes = 16 << 20

var errChangedInput = errors.New("the second read of the range has other frames than the first")

// Chunks yields consecutive chunks of a stream. An error is the last value.
type Chunks = iter.Seq2[protocol.Chunk, error]

// ChargeFunc precedes each step of the work on a File, which then holds heldBytes of input and frames. Its error ends the work.
type ChargeFunc func(heldBytes int) error

// File is an MP4 file with its index first, which every editor opens and a browser plays while it loads. That
// takes two reads of the chunks. Between them the index is in a temporary file, so memory does not grow with the length.
type File struct {
	// [Start, End) are the chunks that the file is made of.
	Start, End protocol.Offset
	// IsProvisional means that the last picture is omitted because the chunk at End, which would show its end, is not committed.
	IsProvisional bool
	// NeedsEarlierSets means that the file depends on parameter sets before Start, which retention may remove.
	NeedsEarlierSets bool
	// Omitted is empty for a thumbnail.
	Omitted demux.OmittedTracks

	isThumbnail bool
	charge      ChargeFunc
	findSets    demux.FindSetsFunc
	// omitsLastPicture is set if the chunks end within that picture.
	omitsLastPicture bool
	index            *sampleIndex
	tracks           [len(Formats{})]track
	dataBytes        int64
	movie            box
}

// ChunkReader yields the chunk that starts at offset. At the end of a stream it yields nothing, or an
// error with protocol.CodeIncomplete if the stream may continue.
type ChunkReader func(offset protocol.Offset) Chunks

// ScanFile is the first read. It calls readChunk only if chunks may end within a picture. findSets may be nil.
// A thumbnail has only the first keyframe. The caller must close the result.
func ScanFile(chunks Chunks, readChunk ChunkReader, findSets demux.FindSetsFunc, isThumbnail bool, charge ChargeFunc) (*File, error) {
	index, err := createSampleIndex(charge)
	if err != nil {
		return nil, err
	}
	f := &File{isThumbnail: isThumbnail, charge: charge, index: index}
	if findSets != nil {
		f.findSets = f.memoizeSets(findSets)
	}
	err = f.visitFrames(f.recordBounds(chunks), readChunk, f.addSample)
	if err == nil && f.dataBytes == 0 {
		err = protocol.Errorf(protocol.CodeBadRequest, "the range has no whole keyframe or audio for an MP4 file, which needs MPEG-TS; a thumbnail needs video")
		if f.End == 0 {
			err = protocol.Errorf(protocol.CodeBadRequest, "the range has no bytes: the stream has no media between its start and its end")
		}
		if f.IsProvisional {
			err = protocol.Errorf(protocol.CodeUnavailable, "the range has no whole keyframe yet: the stream ends within a picture, at offset %d", f.End)
		}
	}
	if err == nil {
		err = f.buildMovie()
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// memoizeSets makes only the first search for each track, whose result both reads get.
func (f *File) memoizeSets(findSets demux.FindSetsFunc) demux.FindSetsFunc {
	type search struct {
		offset protocol.Offset
		sets   mpegts.ParameterSets
	}
	searchesByIsVideo := map[bool]search{}
	return func(codec mpegts.Codec, offset protocol.Offset) (_ mpegts.ParameterSets, err error) {
		if f.isThumbnail && !codec.IsVideo {
			return nil, nil
		}
		first, found := searchesByIsVideo[codec.IsVideo]
		if !found {
			first.offset = offset
			first.sets, err = findSets(codec, offset)
			f.NeedsEarlierSets, searchesByIsVideo[codec.IsVideo] = true, first
		}
		if offset != first.offset {
			return nil, nil
		}
		return first.sets, err
	}
}

func (f *File) recordBounds(chunks Chunks) Chunks {
	return func(yield func(protocol.Chunk, error) bool) {
		for chunk, err := range chunks {
			if f.End == 0 {
				f.Start = chunk.Offset
			}
			f.End = max(f.End, chunk.End())
			if !yield(chunk, err) {
				return
			}
		}
	}
}

// CountBytes returns the size of the file.
func (f *File) CountBytes() int64 { return f.getDataOffset() + f.dataBytes }

func (f *File) getDataOffset() int64 { return int64(len(fileType)) + f.movie.size + dataHeaderBytes }

// Write is the second read, in which chunks must be those from Start to End.
func (f *File) Write(output io.Writer, chunks Chunks) error {
	// buffer keeps its first error, which a later Write or Flush returns.
	buffer := bufio.NewWriterSize(output, writeBufferBytes)
	_, _ = buffer.WriteString(fileType)
	f.movie.write(buffer)
	_, _ = buffer.Write(binary.BigEndian.AppendUint64([]byte("\x00\x00\x00\x01mdat"), uint64(dataHeaderBytes+f.dataBytes)))
	err := f.index.err
	if err == nil {
		err = buffer.Flush()
	}
	if err != nil {
		return err
	}
	remainingBytes := f.dataBytes
	err = f.visitFrames(chunks, nil, func(frame *demux.Frame) error {
		remainingBytes -= int64(frame.CountSampleBytes())
		return frame.WriteSample(buffer)
	})
	switch {
	case err != nil:
		return err
	case remainingBytes != 0:
		return errChangedInput
	default:
		return buffer.Flush()
	}
}

// Close removes the temporary file.
func (f *File) Close() { f.index.close() }

// visitFrames passes the frames of the file to visit, with continuous times. readChunk is nil in the second read.
func (f *File) visitFrames(chunks Chunks, readChunk ChunkReader, visit func(*demux.Frame) error) error {
	demuxer, timeline := demux.Demuxer{WaitsForNextPicture: true, FindSets: f.findSets}, demux.Timeline{FillsLongGaps: !f.isThumbnail}
	selector := frameSelector{isThumbnail: f.isThumbnail, visit: visit}
	addShiftedFrame := func(frame demux.Frame) error {
		err := f.charge(demuxer.CountHeldBytes() + frame.CountHeldBytes())
		if err != nil {
			return err
		}
		return selector.addFrame(frame)
	}
	addFrame := func(frame demux.Frame) error {
		if isCarried, _ := CheckFileFrame(&frame); !isCarried && !f.isThumbnail { // selector reports the error.
			f.Omitted.AddFrame(&frame)
		}
		return timeline.AddFrame(frame, addShiftedFrame)
	}
	for chunk, err := range chunks {
		if err == nil {
			err = f.charge(demuxer.CountHeldBytes() + len(chunk.Payload))
		}
		if err == nil {
			err = demuxer.AddChunk(chunk, addFrame)
		}
		if err != nil || selector.isComplete() {
			return err
		}
	}
	if readChunk != nil && demuxer.MayLackPictureEnd() {
		err := f.inspectNextChunk(&demuxer, readChunk(f.End))
		if err != nil {
			return err
		}
	}
	if f.omitsLastPicture {
		demuxer.DiscardOpenPicture()
	}
	return demuxer.Flush(addFrame)
}

// inspectNextChunk sets omitsLastPicture and IsProvisional.
func (f *File) inspectNextChunk(demuxer *demux.Demuxer, next Chunks) error {
	f.omitsLastPicture = !demuxer.HasPictureEnd()
	for chunk, err := range next {
		f.IsProvisional = protocol.GetCode(err) == protocol.CodeIncomplete
		if err != nil && !f.IsProvisional {
			return err
		}
		f.omitsLastPicture = f.IsProvisional || !demuxer.IsPictureEndedBy(chunk)
		break
	}
	return nil
}

// frameSelector omits the tracks that MP4 cannot carry, and the pictures that refer to some before the range.
type frameSelector struct {
	isThumbnail bool
	visit       func(*demux.Frame) error
	// keyframeTicks is the presentation time of the first picture, or 0.
	keyframeTicks int64
	// frame is the argument of visit, which thus needs no allocation.
	frame demux.Frame
}

func (s *frameSelector) isComplete() bool { return s.isThumbnail && s.keyframeTicks != 0 }

func (s *frameSelector) addFrame(frame demux.Frame) error {
	s.frame = frame
	defer func() { s.frame = demux.Frame{} }()
	isCarried, err := CheckFileFrame(&s.frame)
	isVideo := s.frame.TrackIndex == demux.VideoTrack
	if err != nil || !isCarried || s.isComplete() || (!isVideo && s.isThumbnail) || (isVideo && s.frame.PresentationTicks < s.keyframeTicks) {
		return err
	}
	if isVideo && s.keyframeTicks == 0 {
		s.keyframeTicks = s.frame.PresentationTicks
	}
	return s.visit(&s.frame)
}

func (f *File) addSample(frame *demux.Frame) error {
	t := &f.tracks[frame.TrackIndex]
	if t.format != nil && t.format.Codec != frame.Format.Codec {
		return protocol.Errorf(protocol.CodeBadRequest, "the codec changes from %s to %s just before offset %d, which one MP4 file cannot hold; read each part by itself", t.format.Codec.Name, frame.Format.Codec.Name, f.End)
	}
	added, err := t.addFrame(frame)
	if err != nil {
		return err
	}
	added.DataOffset, f.dataBytes = f.dataBytes, f.dataBytes+int64(added.ByteCount)
	err = f.index.addSample(added)
	if err != nil {
		return fmt.Errorf("write the index of the MP4 file: %w", err)
	}
	return nil
}
