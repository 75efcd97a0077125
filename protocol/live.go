package protocol

import (
	"encoding/binary"
	"strconv"
	"strings"
)

const (
	typeLiveStatus frameType = 24

	// LiveEpochHeader makes a following read use the live log of a live-first publisher. Its value is the
	// epoch of the last chunk that the reader has, or 0.
	LiveEpochHeader = "Baton-Live-Epoch"
	// MaxLiveRanges limits the ranges of a live log that its stream has not committed.
	MaxLiveRanges = 64
	// MaxPendingCopies limits the chunks that LiveCopy has named and that the node has not yet copied.
	MaxPendingCopies = 4096

	// liveLogSeparator is in no stream name.
	liveLogSeparator = "~"
)

// In an attempt with Resume.IsLiveFirst, these flags say what a chunk is for. From the first chunk that has
// one, every chunk has exactly one, and the offsets of chunks, receipts and EndAt count the bytes of the attempt.
const (
	// FlagLiveCommand marks a chunk whose payload is a LiveCommand.
	FlagLiveCommand ChunkFlags = 1 << (29 + iota)
	// FlagBacklog marks the next chunk of the stream's own log.
	FlagBacklog
	// FlagLive marks the next chunk of the live log.
	FlagLive

	// LiveFirstFlags are never stored.
	LiveFirstFlags = FlagLiveCommand | FlagBacklog | FlagLive
)

// SetStreamOffset marks a chunk with FlagBacklog or FlagLive. It replaces Attempt by the low bits of the
// chunk's offset in the stream, so that the node can detect a gap.
func (h *ChunkHeader) SetStreamOffset(flag ChunkFlags, offset Offset) {
	h.Flags, h.Attempt = h.Flags|flag, uint32(offset)
}

// HasStreamOffset reports whether offset matches the argument of SetStreamOffset.
func (h ChunkHeader) HasStreamOffset(offset Offset) bool { return h.Attempt == uint32(offset) }

// LiveCommandKind is the first byte of an encoded LiveCommand.
type LiveCommandKind byte

const (
	// LiveStart makes the next chunk with FlagLive the one at LiveCommand.Offset.
	LiveStart LiveCommandKind = iota + 1
	// LiveStop says that no chunk with FlagLive precedes the next LiveStart.
	LiveStop
	// LiveCopy appends the chunks with LiveCommand.Headers from the live log to the stream.
	LiveCopy
	// LiveList asks for the ranges of the live log.
	LiveList
)

// LiveCommand is encoded as Kind, followed by Offset for LiveStart and by Headers for LiveCopy.
type LiveCommand struct {
	Kind    LiveCommandKind
	Offset  Offset
	Headers []ChunkHeader
}

// EncodeChunk returns the chunk that carries c at offset.
func (c LiveCommand) EncodeChunk(offset Offset) Chunk {
	payload := []byte{byte(c.Kind)}
	if c.Kind == LiveStart {
		payload = binary.BigEndian.AppendUint64(payload, uint64(c.Offset))
	}
	for _, header := range c.Headers {
		payload = appendFrameHeader(payload, header)
	}
	chunk := NewChunk(offset, payload)
	chunk.Flags = FlagLiveCommand
	return chunk
}

// DecodeLiveCommand decodes the payload of a chunk with FlagLiveCommand, which is not empty.
func DecodeLiveCommand(payload []byte) (LiveCommand, error) {
	command, body := LiveCommand{Kind: LiveCommandKind(payload[0])}, payload[1:]
	switch {
	case command.Kind == LiveStart && len(body) == 8:
		command.Offset = Offset(binary.BigEndian.Uint64(body))
	case (command.Kind == LiveStop || command.Kind == LiveList) && len(body) == 0:
	case command.Kind == LiveCopy && len(body)%ChunkHeaderBytes == 0 && len(body) <= MaxPendingCopies*ChunkHeaderBytes:
		for ; len(body) > 0; body = body[ChunkHeaderBytes:] {
			header, err := DecodeChunkHeader(body[:ChunkHeaderBytes])
			if err != nil {
				return LiveCommand{}, err
			}
			command.Headers = append(command.Headers, header)
		}
	default:
		return LiveCommand{}, Errorf(CodeMalformedFrame, "live command has kind=%d and a body of %d bytes, which is not a valid combination", command.Kind, len(body))
	}
	return command, nil
}

// OffsetRange is the bytes of a stream from Start to End, exclusive.
type OffsetRange struct {
	Start Offset `json:"start_offset"`
	End   Offset `json:"end_offset"`
}

// LiveStatus has the offsets in the stream, once an attempt has sent a chunk with LiveFirstFlags. Each field
// only grows, so statuses may arrive in any order.
type LiveStatus struct {
	// CommittedOffset is as in Ack.
	CommittedOffset Offset `json:"committed_offset"`
	// LiveOffset is the end of what the live log has committed. That is no Ack.
	LiveOffset Offset `json:"live_offset,omitempty"`
	// Ranges are committed in the live log, ascending. A frame omits those that its connection has carried.
	Ranges []OffsetRange `json:"ranges,omitempty"`
	// FailedStart is the number, from 1, of the attempt's last LiveStart after which the live log failed.
	FailedStart uint32 `json:"failed_start,omitempty"`
}

func (*LiveStatus) getType() frameType { return typeLiveStatus }

// FormatLiveLogName returns the name under which nodes store the live log that stream opened at epoch.
func FormatLiveLogName(stream string, epoch Epoch) string {
	return stream + liveLogSeparator + strconv.FormatUint(uint64(epoch), 10)
}

// ParseLogName reverses FormatLiveLogName. For any other name it returns that name and the epoch 0.
func ParseLogName(name string) (stream string, liveEpoch Epoch) {
	stream, suffix, found := strings.Cut(name, liveLogSeparator)
	if !found {
		return name, 0
	}
	epoch, err := strconv.ParseUint(suffix, 10, 64)
	if err != nil || epoch == 0 {
		return name, 0
	}
	return stream, Epoch(epoch)
}

// IsLiveLogName reports whether name is a result of FormatLiveLogName.
func IsLiveLogName(name string) bool {
	_, epoch := ParseLogName(name)
	return epoch != 0
}

// LiveLogStatus describes the live log of one session.
type LiveLogStatus struct {
	// Epoch is the value of the parameter live_log that reads it.
	Epoch Epoch `json:"epoch"`
	// IsOpen is set while the session can resume. Any other listed log had bytes that never entered the stream.
	IsOpen bool `json:"open,omitempty"`
}
