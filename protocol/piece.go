package protocol

import "encoding/binary"

const (
	// JoinParameter is the query parameter of the upgrade request that may carry the JSON body of a Join.
	JoinParameter = "join"
	// MaxAttemptConnections limits the connections of one attempt.
	MaxAttemptConnections = 64

	// BlockBytes is the unit in which pieces divide a chunk. With all headers, a block fits three
	// TCP segments at an MTU of 1,420 or more.
	BlockBytes = 4000
	// MaxPieceBytes limits the data of one piece.
	MaxPieceBytes = 16 * BlockBytes
	// A chunk must start less than ReassemblyWindowBytes after Receipt.AssembledOffset, and be among
	// the first ReassemblyWindowChunks from there. The window carries 100 Mbit/s over 300 ms.
	ReassemblyWindowBytes  = 4 << 20
	ReassemblyWindowChunks = 1024

	receiptFlagThrottled = 1
)

const (
	typeJoin frameType = iota + 12
	typePiece
	typeReceipt
	typeEndAt
)

// Join adds a connection to the attempt that a Hello has started on the same node.
type Join struct {
	ResumeToken string `json:"resume_token"`
	Attempt     uint32 `json:"attempt"`
	// Connection is unique within the attempt. The connection of the Hello is number 0.
	Connection uint32 `json:"connection"`
	// Node is Resume.Node, or empty before Resume.
	Node string `json:"node,omitempty"`
}

// Piece is a run of blocks of one chunk. Its body is the chunk header, Start and the length of Data
// as big-endian uint32 values, and Data.
type Piece struct {
	ChunkHeader
	// Start is the index of the first byte of Data in the chunk's payload.
	Start uint32
	Data  []byte
}

// Receipt replaces Ack and Heartbeat on the connections of a version 2 attempt. Its body is the two
// offsets, a byte of flags, the number of Connections as a byte, and their fields, all big-endian.
type Receipt struct {
	// CommittedOffset is as in Ack, or 0 until the node owns the stream.
	CommittedOffset Offset
	// AssembledOffset is the start of the next chunk that the node will append. It promises nothing
	// beyond this attempt.
	AssembledOffset Offset
	// IsThrottled says that the node is holding input back, so the link is not the bottleneck.
	IsThrottled bool
	Connections []ConnectionProgress
}

// ConnectionProgress counts the Chunk and Piece frames that a node has read from one connection.
// FrameCount wraps around.
type ConnectionProgress struct{ Connection, FrameCount uint32 }

// EndAt is an End that may overtake the last chunks.
type EndAt struct {
	EndOffset Offset `json:"end_offset"`
}

func (*Join) getType() frameType    { return typeJoin }
func (*Piece) getType() frameType   { return typePiece }
func (*Receipt) getType() frameType { return typeReceipt }
func (*EndAt) getType() frameType   { return typeEndAt }

// CountBlocks returns the number of blocks in byteCount bytes. The last may be short.
func CountBlocks(byteCount int) int { return (byteCount + BlockBytes - 1) / BlockBytes }

func appendPiece(buffer []byte, piece *Piece) []byte {
	buffer = appendFrameHeader(buffer, piece.ChunkHeader)
	buffer = binary.BigEndian.AppendUint32(buffer, piece.Start)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(piece.Data)))
	return append(buffer, piece.Data...)
}

func (d *frameDecoder) readPiece() (Frame, error) {
	header, err := d.readChunkHeader()
	if err != nil {
		return nil, err
	}
	err = d.readField("piece range", d.scratch[:8])
	if err != nil {
		return nil, err
	}
	start, length := binary.BigEndian.Uint32(d.scratch[:]), binary.BigEndian.Uint32(d.scratch[4:])
	if length > MaxPieceBytes {
		return nil, Errorf(CodeFrameTooLarge, "piece of the chunk at offset %d has length %d, above the limit of %d", header.Offset, length, MaxPieceBytes)
	}
	if end := start + length; end <= start || end > header.Length || start%BlockBytes != 0 || (end%BlockBytes != 0 && end != header.Length) {
		return nil, Errorf(CodeMalformedFrame, "piece with start=%d and length=%d is not a run of %d-byte blocks of a chunk of length %d", start, length, BlockBytes, header.Length)
	}
	piece := &Piece{header, start, make([]byte, length)}
	return piece, d.readField("data", piece.Data)
}

func appendReceipt(buffer []byte, receipt *Receipt) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(receipt.CommittedOffset))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(receipt.AssembledOffset))
	var flags byte
	if receipt.IsThrottled {
		flags = receiptFlagThrottled
	}
	buffer = append(buffer, flags, byte(len(receipt.Connections)))
	for _, progress := range receipt.Connections {
		buffer = binary.BigEndian.AppendUint32(buffer, progress.Connection)
		buffer = binary.BigEndian.AppendUint32(buffer, progress.FrameCount)
	}
	return buffer
}

func (d *frameDecoder) readReceipt() (Frame, error) {
	fields := d.scratch[:18]
	err := d.readField("receipt header", fields)
	if err != nil {
		return nil, err
	}
	receipt := &Receipt{
		CommittedOffset: Offset(binary.BigEndian.Uint64(fields)),
		AssembledOffset: Offset(binary.BigEndian.Uint64(fields[8:])),
		IsThrottled:     fields[16]&receiptFlagThrottled != 0,
		Connections:     make([]ConnectionProgress, fields[17]),
	}
	for index := range receipt.Connections {
		err := d.readField("connection progress", fields[:8])
		if err != nil {
			return nil, err
		}
		receipt.Connections[index] = ConnectionProgress{binary.BigEndian.Uint32(fields), binary.BigEndian.Uint32(fields[4:])}
	}
	return receipt, nil
}
