package mp4

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
)

// sample is one record of a sampleIndex. Its times have the time scale of its track.
type sample struct {
	// DataOffset counts from the first sample of the file.
	DataOffset int64
	ByteCount  uint32
	// PreviousDuration is that of the track's previous sample, which this one determines.
	PreviousDuration  uint32
	PresentationDelay uint32
	DescriptionNumber uint8
	TrackIndex        uint8
	IsKeyframe        bool
}

// sampleIndex is a temporary file with the samples of all tracks, about 6 MB per hour.
type sampleIndex struct {
	file   *os.File
	writer *bufio.Writer
	record []byte
	// err is the first failure of listSamples.
	err error
}

func createSampleIndex() (*sampleIndex, error) {
	file, err := os.CreateTemp("", "baton-mp4-index-")
	if err != nil {
		return nil, fmt.Errorf("create the index of the MP4 file: %w", err)
	}
	_ = os.Remove(file.Name()) // A crash then leaves nothing. On Windows it fails, and close removes the file.
	return &sampleIndex{file: file, writer: bufio.NewWriterSize(file, writeBufferBytes)}, nil
}

func (x *sampleIndex) close() {
	x.file.Close()
	_ = os.Remove(x.file.Name())
}

func (x *sampleIndex) addSample(added sample) (err error) {
	x.record, err = binary.Append(x.record[:0], binary.BigEndian, &added)
	if err == nil {
		_, err = x.writer.Write(x.record)
	}
	return err
}

// listSamples yields the samples of one track. A failure ends it, and sets err.
func (x *sampleIndex) listSamples(trackIndex int) iter.Seq[sample] {
	return func(yield func(sample) bool) {
		reader, err := bufio.NewReaderSize(io.NewSectionReader(x.file, 0, math.MaxInt64), writeBufferBytes), x.writer.Flush()
		for next := new(sample); err == nil; {
			err = binary.Read(reader, binary.BigEndian, next)
			if err == nil && int(next.TrackIndex) == trackIndex && !yield(*next) {
				return
			}
		}
		if !errors.Is(err, io.EOF) {
			x.err = cmp.Or(x.err, fmt.Errorf("read the index of the MP4 file: %w", err))
		}
	}
}
