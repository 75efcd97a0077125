package spool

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
	// overflowFileBytes is the size at which the next file starts. client.DefaultMaxSpoolBytes takes 128 descriptors.
	overflowFileBytes = 32 << 20
)

// Overflow is the diskQueue that ends with its process: its files of chunkRecords are deleted when
// they are closed, and are never synced. Its memory is 16 bytes per chunk.
type Overflow struct {
	files     FileSystem
	directory string

	mutex sync.Mutex
	// parts is ascending. Only AppendChunk closes the last one.
	parts []*overflowFile
	acked Position
}

// NewOverflow does not touch directory before the first call of a method.
func NewOverflow(files FileSystem, directory string) *Overflow {
	return &Overflow{files: files, directory: directory}
}

// CountFiles returns the number of open files.
func (o *Overflow) CountFiles() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.parts)
}

type overflowFile struct {
	*os.File
	records   []overflowRecord
	byteCount int64
}

type overflowRecord struct {
	end       Position
	byteIndex int64
}

func (f *overflowFile) endsBy(limit Position) bool {
	return len(f.records) == 0 || f.records[len(f.records)-1].end <= limit
}

// CheckDirectory finds a directory that cannot be used before an outage needs it.
func (o *Overflow) CheckDirectory() error {
	file, err := o.createFile()
	if err == nil {
		err = errors.Join(o.files.Write(file, []byte{0}, 0), file.Close())
	}
	return o.describeError(err)
}

func (o *Overflow) describeError(err error) error {
	if err != nil {
		return fmt.Errorf("write to overflow directory %q: %w", o.directory, err)
	}
	return nil
}

func (o *Overflow) createFile() (*os.File, error) {
	err := os.MkdirAll(o.directory, 0o700)
	if err != nil {
		return nil, err
	}
	return createUnnamedFile(filepath.Join(o.directory, "overflow-"+rand.Text()))
}

// AppendChunk may be repeated after an error.
func (o *Overflow) AppendChunk(chunk protocol.Chunk) error {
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
	encoded := encodeRecord(chunkRecord{Chunk: chunk})
	err := o.files.Write(last.File, encoded, last.byteCount)
	if err != nil {
		return o.describeError(err)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	last.records = append(last.records, overflowRecord{chunk.End(), last.byteCount})
	last.byteCount += int64(len(encoded))
	return nil
}

// findWriteFile returns the last file if it has room. It first frees the space of all acked files.
func (o *Overflow) findWriteFile() *overflowFile {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.closeAckedFiles(0)
	if len(o.parts) == 0 || o.parts[len(o.parts)-1].byteCount >= overflowFileBytes {
		return nil
	}
	return o.parts[len(o.parts)-1]
}

func (o *Overflow) ReadChunk(start Position) (protocol.Chunk, error) {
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

func (o *Overflow) ReleaseChunks(session Session) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.acked = session.AckedPosition
	o.closeAckedFiles(1)
}

// closeAckedFiles keeps at least the last minCount files. It requires the mutex.
func (o *Overflow) closeAckedFiles(minCount int) {
	for len(o.parts) > minCount && o.parts[0].endsBy(o.acked) {
		_ = o.parts[0].Close() // Its content is acked.
		o.parts = o.parts[1:]
	}
}

func (o *Overflow) CloseFiles() {
	for _, part := range o.parts {
		_ = part.Close() // Its content is discarded.
	}
}
