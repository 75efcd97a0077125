package mp4

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"

	mp4ff "github.com/Eyevinn/mp4ff/mp4"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const boxHeaderBytes = 8

// box is bytes whose size is known before they are generated. The libraries hold a whole table in memory.
type box struct {
	size  int64
	write func(*bufio.Writer)
}

func newEncodedBox(data []byte) box {
	return box{int64(len(data)), func(output *bufio.Writer) { _, _ = output.Write(data) }} // output keeps its error.
}

func newContainer(name string, children ...box) box {
	size := int64(boxHeaderBytes)
	for _, child := range children {
		size += child.size
	}
	return box{size, func(output *bufio.Writer) {
		newEncodedBox(append(appendWords(nil, uint32(size)), name...)).write(output)
		for _, child := range children {
			child.write(output)
		}
	}}
}

// newTable returns a box with prefix, the number of rows, and rowWords fields of each. It iterates over rows twice.
func newTable(name string, prefix []uint32, rowWords int, rows iter.Seq[[3]uint32]) box {
	var rowCount int64
	for range rows {
		rowCount++
	}
	return newContainer(name, newEncodedBox(appendWords(nil, append(prefix, uint32(rowCount))...)), box{4 * int64(rowWords) * rowCount, func(output *bufio.Writer) {
		for row := range rows {
			_, err := output.Write(appendWords(output.AvailableBuffer(), row[:rowWords]...))
			if err != nil { // output keeps it.
				return
			}
		}
	}})
}

func appendWords(output []byte, words ...uint32) []byte {
	for _, word := range words {
		output = binary.BigEndian.AppendUint32(output, word)
	}
	return output
}

// encodeRuns yields the length and the value of each run of equal values.
func encodeRuns(values iter.Seq[uint32]) iter.Seq[[3]uint32] {
	return func(yield func([3]uint32) bool) {
		var count, previous uint32
		for value := range values {
			if count > 0 && value != previous {
				if !yield([3]uint32{count, previous}) {
					return
				}
				count = 0
			}
			count, previous = count+1, value
		}
		yield([3]uint32{count, previous})
	}
}

// buildMovie sets the moov box. Its time scale is that of MPEG-TS.
func (f *File) buildMovie() error {
	header, startTicks := mp4ff.CreateMvhd(), int64(math.MaxInt64)
	header.Version, header.Timescale, header.NextTrackID = 1, mpegts.ClockRate, uint32(len(f.tracks)+1)
	for _, t := range f.tracks {
		if t.sampleCount > 0 {
			startTicks = min(startTicks, t.startTicks)
		}
	}
	var tracks []box
	for index, t := range f.tracks {
		if t.sampleCount > 0 {
			encoded, err := f.buildTrack(index, t.startTicks-startTicks)
			if err != nil {
				return err
			}
			tracks, header.Duration = append(tracks, encoded), max(header.Duration, t.header.Tkhd.Duration)
		}
	}
	data, err := encodeBoxes(header)
	f.movie = newContainer("moov", slices.Insert(tracks, 0, newEncodedBox(data))...)
	if f.movie.size > math.MaxUint32 {
		return protocol.Errorf(protocol.CodeBadRequest, "the index of the MP4 file has %d bytes, above the format's limit of 4 GiB; read a shorter range", f.movie.size)
	}
	return cmp.Or(err, f.index.err)
}

// buildTrack returns the trak box of a track whose presentation starts delayTicks after that of the file.
func (f *File) buildTrack(index int, delayTicks int64) (box, error) {
	t := &f.tracks[index]
	media, durationTicks := t.header.Mdia, (t.endPosition-t.firstPosition-t.startDelay)*mpegts.ClockRate/getTimeScale(t.format)
	t.header.Tkhd.Version, t.header.Tkhd.Duration = 1, uint64(delayTicks+durationTicks)
	media.Mdhd.Version, media.Mdhd.Duration = 1, uint64(t.position+t.lastDuration-t.firstPosition)
	edits := &mp4ff.ElstBox{Version: 1, Entries: []mp4ff.ElstEntry{{SegmentDuration: uint64(durationTicks), MediaTime: t.startDelay, MediaRateInteger: 1}}}
	if delayTicks > 0 {
		edits.Entries = slices.Insert(edits.Entries, 0, mp4ff.ElstEntry{SegmentDuration: uint64(delayTicks), MediaTime: -1, MediaRateInteger: 1})
	}
	var errs []error
	encode := func(boxes ...mp4ff.Box) box {
		data, err := encodeBoxes(boxes...)
		errs = append(errs, err)
		return newEncodedBox(data)
	}
	information := slices.DeleteFunc(slices.Clone(media.Minf.Children), func(child mp4ff.Box) bool { return child.Type() == "stbl" })
	encoded := newContainer("trak", encode(t.header.Tkhd), newContainer("edts", encode(edits)),
		newContainer("mdia", encode(media.Mdhd, media.Hdlr), newContainer("minf", encode(information...), f.buildSampleTables(index))))
	return encoded, errors.Join(errs...)
}

// buildSampleTables returns the stbl box. Each sample is a chunk of MP4, so the tracks keep the order of the stream.
func (f *File) buildSampleTables(index int) box {
	t, samples, version := &f.tracks[index], f.index.listSamples(index), []uint32{0}
	durations := func(yield func(uint32) bool) {
		for duration := range selectValues(samples, func(number uint32, next sample) (uint32, bool) { return next.PreviousDuration, number > 1 }) {
			if !yield(duration) {
				return
			}
		}
		yield(uint32(t.lastDuration))
	}
	var descriptionNumber uint8
	tables := []box{
		newContainer("stsd", newEncodedBox(append(appendWords(nil, 0, uint32(len(t.descriptions))), slices.Concat(t.descriptions...)...))),
		newTable("stts", version, 2, encodeRuns(durations)),
		newTable("stsc", version, 3, selectValues(samples, func(number uint32, next sample) ([3]uint32, bool) {
			isChanged := number == 1 || next.DescriptionNumber != descriptionNumber
			descriptionNumber = next.DescriptionNumber
			return [3]uint32{number, 1, uint32(descriptionNumber)}, isChanged
		})),
		newTable("stsz", []uint32{0, 0}, 1, selectValues(samples, func(_ uint32, next sample) ([3]uint32, bool) { return [3]uint32{next.ByteCount}, true })),
		newTable("co64", version, 2, selectValues(samples, func(_ uint32, next sample) ([3]uint32, bool) {
			offset := f.getDataOffset() + next.DataOffset // The first iteration only counts.
			return [3]uint32{uint32(offset >> 32), uint32(offset)}, true
		})),
	}
	if t.format.Codec.IsVideo {
		tables = append(tables,
			newTable("ctts", []uint32{t.delayVersion << 24}, 2, encodeRuns(selectValues(samples, func(_ uint32, next sample) (uint32, bool) { return next.PresentationDelay, true }))),
			newTable("stss", version, 1, selectValues(samples, func(number uint32, next sample) ([3]uint32, bool) { return [3]uint32{number}, next.IsKeyframe })))
	}
	return newContainer("stbl", tables...)
}

// selectValues yields the values that convert selects. Samples have numbers from 1.
func selectValues[V any](samples iter.Seq[sample], convert func(number uint32, next sample) (value V, isSelected bool)) iter.Seq[V] {
	return func(yield func(V) bool) {
		var number uint32
		for next := range samples {
			number++
			if value, isSelected := convert(number, next); isSelected && !yield(value) {
				return
			}
		}
	}
}
