package client

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"
	"sync"

	"github.com/covey-live/baton/protocol"
)

const (
	// overflowThresholdBytes leaves half of the memory, 45 s of a 6 Mbps stream, for a slow or full disk.
	overflowThresholdBytes = DefaultMaxBufferBytes / 2
	// overflowFileBytes is the size at which the next file starts. DefaultMaxSpoolBytes takes 128 descriptors.
	overflowFileBytes = 32 << 20
)

// overflow is the diskQueue that ends with its process: its files of spoolRecords are deleted when
// they are closed, and are never synced. Its memory is 16 bytes per chunk.
type overflow struct {
	files     fileSystem
	directory string

	mutex sync.Mutex
	// parts is ascending. Only appendChunk closes the last one.
	parts []*overflowFile
	acked position
}

type overflowFile struct {
	*os.File
	records   []overflowRecord
	byteCount int64
}

type overflowRecord struct {
	end       position
	byteIndex int64
}

func (f *overflowFile) endsBy(limit position) bool {
	return len(f.records) == 0 || f.records[len(f.records)-1].end <= limit
}

// checkDirectory finds a directory that cannot be used before an outage needs it.
func (o *overflow) checkDirectory() error {
	file, err := o.createFile()
	if err == nil {
		err = errors.Join(o.files.write(file, []byte{0}, 0), file.Close())
	}
	return o.describeError(err)
}

func (o *overflow) describeError(err error) error {
	if err != nil {
		return fmt.Errorf("write to overflow directory %q: %w", o.directory, err)
	}
	return nil
}

func (o *overflow) createFile() (*os.File, error) {
	if err := os.MkdirAll(o.directory, 0o700); err != nil {
		return nil, err
	}
	return createUnnamedFile(filepath.Join(o.directory, "overflow-"+rand.Text()))
}

// appendChunk may be repeated after an error.
func (o *overflow) appendChunk(chunk protocol.Chunk) error {
	last := o.findWriteFile()
	if last == nil {
		file, err := o.createFile()
		if err != nil {
			return o.describeError(err)
		}
		last = &overflowFile{File: file}
		o.mutex.Lock()
		o.parts = append(o.parts, last)
		o.mutex.Unlock()
	}
	encoded := encodeRecord(spoolRecord{Chunk: chunk})
	if err := o.files.write(last.File, encoded, last.byteCount); err != nil {
		return o.describeError(err)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	last.records = append(last.records, overflowRecord{chunk.End(), last.byteCount})
	last.byteCount += int64(len(encoded))
	return nil
}

// findWriteFile returns the last file if it has room. It first frees the space of all acked files.
func (o *overflow) findWriteFile() *overflowFile {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.closeAckedFiles(0); len(o.parts) == 0 || o.parts[len(o.parts)-1].byteCount >= overflowFileBytes {
		return nil
	}
	return o.parts[len(o.parts)-1]
}

func (o *overflow) readChunk(start position) (protocol.Chunk, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, part := range o.parts {
		if part.endsBy(start) {
			continue
		}
		found := part.records[sort.Search(len(part.records), func(index int) bool { return part.records[index].end > start })]
		record, err := readRecord(io.NewSectionReader(part, found.byteIndex, part.byteCount-found.byteIndex), start)
		if err != nil {
			return protocol.Chunk{}, fmt.Errorf("read the chunk at position %d from overflow directory %q: %w", start, o.directory, err)
		}
		return record.Chunk, nil
	}
	return protocol.Chunk{}, fmt.Errorf("overflow directory %q has no chunk at position %d", o.directory, start)
}

func (o *overflow) releaseChunks(session sessionState) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.acked = session.AckedPosition
	o.closeAckedFiles(1)
}

// closeAckedFiles keeps at least the last minCount files. It requires the mutex.
func (o *overflow) closeAckedFiles(minCount int) {
	for len(o.parts) > minCount && o.parts[0].endsBy(o.acked) {
		_ = o.parts[0].Close() // Its content is acked.
		o.parts = o.parts[1:]
	}
}

func (o *overflow) closeFiles() {
	for _, part := range o.parts {
		_ = part.Close() // Its content is discarded.
	}
}
