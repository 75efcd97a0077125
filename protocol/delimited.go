package protocol

import (
	"encoding/binary"
	"fmt"
	"io"
)

// ChunksContentType names version 1 of the body of GET /v1/streams/NAME/data?format=chunks.
//
// The body is a sequence of delimited frames: a big-endian uint32 size, then a Frame of that size.
// Chunks are whole and contiguous, and the first one contains the requested offset. A Heartbeat
// fills every NodeHeartbeatInterval without a chunk. The last frame is Ended or Refuse.
const ChunksContentType = "application/vnd.baton.chunks.v1"

// StartOffsetHeader is the header of a read's reply that gives the offset of its first byte.
const StartOffsetHeader = "Baton-Start-Offset"

// BroadcastOffsetHeader gives an offset in the broadcast that a read follows. A client copies it from the
// reply to each later request, so that the read ends with that broadcast even if the next one has begun.
const BroadcastOffsetHeader = "Baton-Broadcast-Offset"

// IncompleteHeader is "true" in a reply that ends before the requested range does, if more may arrive.
const IncompleteHeader = "Baton-Incomplete"

// OmittedTracksHeader names the tracks of the stream that an MP4 file lacks, such as "audio 2 (AAC)".
const OmittedTracksHeader = "Baton-Omitted-Tracks"

const delimiterBytes = 4

var errTruncatedBody = fmt.Errorf("body ends before its last frame: %w", io.ErrUnexpectedEOF)

// AppendDelimitedFrame appends the size and the encoding of frame.
func AppendDelimitedFrame(buffer []byte, frame Frame) []byte {
	start := len(buffer)
	buffer = AppendFrame(binary.BigEndian.AppendUint32(buffer, 0), frame)
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-delimiterBytes))
	return buffer
}

// AppendDelimitedChunkPrefix appends the part of a delimited chunk frame that precedes the payload.
func AppendDelimitedChunkPrefix(buffer []byte, header ChunkHeader) []byte {
	return AppendChunkPrefix(binary.BigEndian.AppendUint32(buffer, 1+ChunkHeaderBytes+header.Length), header)
}

// ReadDelimitedFrame decodes the next frame of body as ReadFrame does. The caller stops at Ended
// or Refuse, so the end of body is always an error, which wraps io.ErrUnexpectedEOF.
func ReadDelimitedFrame(body io.Reader) (Frame, error) { return ReadAdmittedDelimitedFrame(body, nil) }

// ReadAdmittedDelimitedFrame is ReadDelimitedFrame with the admitChunk of ReadAdmittedFrame.
func ReadAdmittedDelimitedFrame(body io.Reader, admitChunk func(ChunkHeader) error) (Frame, error) {
	var delimiter [delimiterBytes]byte
	_, err := io.ReadFull(&exactReader{body, delimiterBytes}, delimiter[:])
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(delimiter[:])
	if size > MaxFrameBytes {
		return nil, Errorf(CodeFrameTooLarge, "frame has %d bytes, above the limit of %d", size, MaxFrameBytes)
	}
	return ReadAdmittedFrame(&exactReader{body, int(size)}, admitChunk)
}

// exactReader is an io.LimitedReader for which an early end of source is errTruncatedBody.
type exactReader struct {
	source         io.Reader
	remainingBytes int
}

func (r *exactReader) Read(buffer []byte) (int, error) {
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	count, err := r.source.Read(buffer[:min(len(buffer), r.remainingBytes)])
	r.remainingBytes -= count
	if r.remainingBytes == 0 {
		return count, nil
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF { //nolint:errorlint // Readers return both unwrapped.
		err = errTruncatedBody
	}
	return count, err
}
