package mp4

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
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

// sampleRecordBytes is the size of the fields of sample, which a record has in their order.
const sampleRecordBytes = 23

func (s sample) appendRecord(record []byte) []byte {
	record = appendWords(binary.BigEndian.AppendUint64(record, uint64(s.DataOffset)), s.ByteCount, s.PreviousDuration, s.PresentationDelay)
	if s.IsKeyframe {
		return append(record, s.DescriptionNumber, s.TrackIndex, 1)
	}
	return append(record, s.DescriptionNumber, s.TrackIndex, 0)
}

func decodeSample(record []byte) sample {
	order := binary.BigEndian
	return sample{int64(order.Uint64(record)), order.Uint32(record[8:]), order.Uint32(record[12:]), order.Uint32(record[16:]), record[20], record[21], record[22] == 1}
}

// sampleIndex is a temporary file with the samples of all tracks, about 6 MB per hour.
type sampleIndex struct {
	file   *os.File
	writer *bufio.Writer
	charge ChargeFunc
	// err is the first failure of listSamples.
	err error
}

func createSampleIndex(charge ChargeFunc) (*sampleIndex, error) {
	file, err := os.CreateTemp("", "baton-mp4-index-")
	if err != nil {
		return nil, fmt.Errorf("create the index of the MP4 file: %w", err)
	}
	_ = os.Remove(file.Name()) // A crash then leaves nothing. On Windows it fails, and close removes the file.
	return &sampleIndex{file: file, writer: bufio.NewWriterSize(file, writeBufferBytes), charge: charge}, nil
}

func (x *sampleIndex) close() {
	x.file.Close()
	_ = os.Remove(x.file.Name())
}

func (x *sampleIndex) addSample(added sample) error {
	_, err := x.writer.Write(added.appendRecord(x.writer.AvailableBuffer()))
	return err
}

// listSamples yields the samples of one track. A failure ends it and every later one, and sets err.
func (x *sampleIndex) listSamples(trackIndex int) iter.Seq[sample] {
	const blockBytes = 2048 * sampleRecordBytes
	return func(yield func(sample) bool) {
		block := make([]byte, blockBytes)
		for offset, byteCount := int64(0), blockBytes; byteCount == blockBytes && x.err == nil; offset += blockBytes {
			byteCount, x.err = x.readBlock(block, offset)
			for record := range slices.Chunk(block[:byteCount], sampleRecordBytes) {
				if next := decodeSample(record); int(next.TrackIndex) == trackIndex && !yield(next) {
					return
				}
			}
		}
	}
}

func (x *sampleIndex) readBlock(block []byte, offset int64) (byteCount int, err error) {
	err = x.charge(len(block))
	if err != nil {
		return 0, err
	}
	err = x.writer.Flush()
	if err == nil {
		byteCount, err = x.file.ReadAt(block, offset)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, fmt.Errorf("read the index of the MP4 file: %w", err)
	}
	return byteCount - byteCount%sampleRecordBytes, nil
}
