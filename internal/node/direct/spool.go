package direct

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const spoolVersion = 1

var errDiskUnusable = errors.New("the disk of data_directory is full or has failed")

// spoolHeader has what a later boot needs to continue a detached session.
type spoolHeader struct {
	Version int
	// These fields are those of the session's latest ingest.Hello.
	Stream, Protocol string
	Address          []byte
	State            ingest.ResumeState
	Attempt          uint32
	Attributes       record.SessionAttributes
	// Epoch, KeyframeOffset and StartedAt are those of the session. IsFenced is set if its input must not enter the stream.
	Epoch                protocol.Epoch
	KeyframeOffset       *protocol.Offset
	IsFenced             bool
	StartedAt, CreatedAt time.Time
}

// spool is the file with the input of a detached session: a spoolHeader as one line of JSON, and then contiguous
// chunks as protocol.AppendChunk encodes them. The first chunk that is incomplete or fails its CRC ends the input.
type spool struct {
	file      *os.File
	byteCount int64
	// positions has the position in the file of each chunk, by its offset.
	positions map[protocol.Offset]int64
	// isDiskUsable keeps the file out of the space that the node reserves for its registers.
	isDiskUsable func() bool
	// err is the first failure of a write. No chunk is appended after it.
	err error
}

// createSpool reports a failure through appendChunk.
func createSpool(directory string, header spoolHeader, isDiskUsable func() bool) *spool {
	s := &spool{positions: map[protocol.Offset]int64{}, isDiskUsable: isDiskUsable}
	header.Version, header.CreatedAt = spoolVersion, time.Now()
	line, err := json.Marshal(header)
	s.err = errors.Join(err, os.MkdirAll(directory, 0o700))
	if s.err == nil {
		s.file, s.err = os.OpenFile(filepath.Join(directory, fmt.Sprintf("%016x", header.State.Session)), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	}
	s.appendBytes(append(line, '\n'))
	return s
}

// openSpool returns the chunks of a file without their payloads. It has none if a crash has torn the header.
func openSpool(path string) (s *spool, header spoolHeader, chunks []protocol.Chunk, err error) {
	s = &spool{positions: map[protocol.Offset]int64{}}
	s.file, err = os.Open(path)
	if err != nil {
		return nil, header, nil, err
	}
	line, err := bufio.NewReader(s.file).ReadBytes('\n')
	if err == nil {
		err = json.Unmarshal(line, &header)
	}
	if err == nil && header.Version != spoolVersion {
		err = fmt.Errorf("the file has version=%d, expected %d", header.Version, spoolVersion)
	}
	for position := int64(len(line)); err == nil; {
		var chunk protocol.Chunk
		chunk, err = s.readChunkAt(position)
		if err == nil {
			s.positions[chunk.Offset], chunks = position, append(chunks, protocol.Chunk{ChunkHeader: chunk.ChunkHeader})
			position += protocol.ChunkHeaderBytes + int64(chunk.Length)
		}
	}
	if _, isInvalidChunk := errors.AsType[*protocol.Error](err); isInvalidChunk || errors.Is(err, io.EOF) {
		return s, header, chunks, nil
	}
	return nil, header, nil, errors.Join(err, s.file.Close())
}

func (s *spool) appendBytes(data []byte) {
	if s.err == nil && !s.isDiskUsable() {
		s.err = errDiskUnusable
	}
	if s.err == nil {
		_, s.err = s.file.Write(data)
		s.byteCount += int64(len(data))
	}
}

func (s *spool) appendChunk(chunk protocol.Chunk) error {
	s.positions[chunk.Offset] = s.byteCount
	s.appendBytes(protocol.AppendChunk(nil, chunk))
	return s.err
}

// readChunk requires an offset whose appendChunk has succeeded.
func (s *spool) readChunk(offset protocol.Offset) (protocol.Chunk, error) {
	return s.readChunkAt(s.positions[offset])
}

func (s *spool) readChunkAt(position int64) (chunk protocol.Chunk, err error) {
	var header [protocol.ChunkHeaderBytes]byte
	_, err = s.file.ReadAt(header[:], position)
	if err == nil {
		chunk.ChunkHeader, err = protocol.DecodeChunkHeader(header[:])
	}
	if err != nil {
		return chunk, err
	}
	chunk.Payload = make([]byte, chunk.Length)
	_, err = s.file.ReadAt(chunk.Payload, position+protocol.ChunkHeaderBytes)
	if err != nil {
		return chunk, err
	}
	return chunk, chunk.Verify()
}

// syncFile returns nil if every appended chunk is durable.
func (s *spool) syncFile() error {
	if s.file == nil {
		return s.err
	}
	directory := filepath.Dir(s.file.Name())
	return errors.Join(s.err, s.file.Sync(), syncDirectory(directory), syncDirectory(filepath.Dir(directory)))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// closeFile ignores failures: the next boot finds that the cluster has the input of a file that remains.
func (s *spool) closeFile(shouldRemove bool) {
	if s.file == nil {
		return
	}
	_ = s.file.Close()
	if shouldRemove {
		_ = os.Remove(s.file.Name())
	}
}
