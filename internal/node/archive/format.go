package archive

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

// An object holds one sealed segment. Integers are big-endian.
//
//	preamble   "BATONSEG", version u32, start u64, end u64, chunk count u64, CRC
//	directory  the offset of each page's first chunk as u64, CRC
//	pages      each up to headersPerPage chunk headers, CRC
//	payload    the stream's bytes [start, end)
//
// A header occupies 40 bytes in version 1, whose chunks have no time. In version 2 it is padded with zeros to 48.
// Each CRC is the CRC-32C of its own block, and each chunk header has that of its payload.
// The store writes an object atomically, so any mismatch is corruption.
const (
	magic         = "BATONSEG"
	checksumBytes = 4
	offsetBytes   = 8
	preambleBytes = 40
	// headersPerPage makes a page 48 KB, which indexes 34 s of a stream with 30 chunks per second.
	headersPerPage = 1024

	untimedVersion, timedVersion = 1, 2
)

// byteRange is a part of an object.
type byteRange struct{ position, length int64 }

// layout is the content of a preamble, which determines the position of every block.
type layout struct {
	start, end protocol.Offset
	chunkCount int64
	version    uint32
}

func (l layout) countSlotBytes() int64 {
	if l.version == untimedVersion {
		return protocol.ChunkHeaderBytes
	}
	return protocol.MaxChunkHeaderBytes
}

func (l layout) countPages() int64 { return (l.chunkCount + headersPerPage - 1) / headersPerPage }

func (l layout) locateDirectory() byteRange {
	return byteRange{preambleBytes, l.countPages()*offsetBytes + checksumBytes}
}

func (l layout) locatePage(pageIndex int64) byteRange {
	headerCount := min(l.chunkCount-pageIndex*headersPerPage, headersPerPage)
	fullPageBytes := headersPerPage*l.countSlotBytes() + checksumBytes
	return byteRange{preambleBytes + l.locateDirectory().length + pageIndex*fullPageBytes, headerCount*l.countSlotBytes() + checksumBytes}
}

func (l layout) locatePayload(from, end protocol.Offset) byteRange {
	lastPage := l.locatePage(l.countPages() - 1)
	return byteRange{lastPage.position + lastPage.length + int64(from-l.start), int64(end - from)}
}

func (l layout) countObjectBytes() int64 { return l.locatePayload(l.end, l.end).position }

// addPage counts the next page of chunks. The version starts as untimedVersion.
func (l *layout) addPage(headers []protocol.ChunkHeader) {
	l.chunkCount += int64(len(headers))
	if slices.ContainsFunc(headers, func(header protocol.ChunkHeader) bool { return header.Time != 0 }) {
		l.version = timedVersion
	}
}

// encodeDirectory returns the preamble and the directory.
func (l layout) encodeDirectory(pageOffsets []protocol.Offset) []byte {
	preamble := binary.BigEndian.AppendUint32([]byte(magic), l.version)
	preamble = binary.BigEndian.AppendUint64(preamble, uint64(l.start))
	preamble = binary.BigEndian.AppendUint64(preamble, uint64(l.end))
	preamble = binary.BigEndian.AppendUint64(preamble, uint64(l.chunkCount))
	var directory []byte
	for _, offset := range pageOffsets {
		directory = binary.BigEndian.AppendUint64(directory, uint64(offset))
	}
	return slices.Concat(appendChecksum(preamble), appendChecksum(directory))
}

func (l layout) encodePage(headers []protocol.ChunkHeader) []byte {
	page := make([]byte, 0, int64(len(headers))*l.countSlotBytes()+checksumBytes)
	for _, header := range headers {
		paddingBytes := int(l.countSlotBytes()) - header.CountEncodedBytes()
		page = append(protocol.AppendChunkHeader(page, header), make([]byte, paddingBytes)...)
	}
	return appendChecksum(page)
}

func appendChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, protocol.ComputeCRC(content))
}

// verifyBlock returns a block without its checksum.
func verifyBlock(block []byte) ([]byte, error) {
	length := len(block) - checksumBytes
	if length < 0 || protocol.ComputeCRC(block[:length]) != binary.BigEndian.Uint32(block[length:]) {
		return nil, fmt.Errorf("index block of %d bytes: %w", len(block), env.ErrCorrupt)
	}
	return block[:length], nil
}

func decodePreamble(content []byte) (layout, error) {
	version := binary.BigEndian.Uint32(content[8:])
	if string(content[:8]) != magic || version != untimedVersion && version != timedVersion {
		return layout{}, fmt.Errorf("object has magic=%q and version=%d, expected %q and %d or %d", content[:8], version, magic, untimedVersion, timedVersion)
	}
	return layout{
		start:      protocol.Offset(binary.BigEndian.Uint64(content[12:])),
		end:        protocol.Offset(binary.BigEndian.Uint64(content[20:])),
		chunkCount: int64(binary.BigEndian.Uint64(content[28:])),
		version:    version,
	}, nil
}

// lookUpHeaders returns the headers of one page that overlap [from, end), in the object of the
// segment [expected.start, expected.end). readBlock returns the verified content of a block.
func lookUpHeaders(readBlock func(byteRange) ([]byte, error), expected layout, from, end protocol.Offset) (layout, []protocol.ChunkHeader, error) {
	preamble, err := readBlock(byteRange{0, preambleBytes})
	if err != nil {
		return layout{}, nil, err
	}
	stored, err := decodePreamble(preamble)
	if err != nil {
		return layout{}, nil, err
	}
	expected.chunkCount, expected.version = stored.chunkCount, stored.version
	if stored != expected || stored.chunkCount <= 0 || stored.chunkCount > int64(stored.end-stored.start) {
		return layout{}, nil, fmt.Errorf("object has %d chunks in [%d, %d), expected the range [%d, %d)", stored.chunkCount, stored.start, stored.end, expected.start, expected.end)
	}
	directory, err := readBlock(stored.locateDirectory())
	if err != nil {
		return layout{}, nil, err
	}
	pageIndex := stored.countPages() - 1
	for pageIndex > 0 && protocol.Offset(binary.BigEndian.Uint64(directory[pageIndex*offsetBytes:])) > from {
		pageIndex--
	}
	page, err := readBlock(stored.locatePage(pageIndex))
	if err != nil {
		return layout{}, nil, err
	}
	headers, err := stored.decodePage(page, from, end)
	return stored, headers, err
}

func (l layout) decodePage(page []byte, from, end protocol.Offset) (headers []protocol.ChunkHeader, err error) {
	for encoded := range slices.Chunk(page, int(l.countSlotBytes())) {
		header, err := protocol.DecodeChunkHeader(encoded)
		if err != nil || len(headers) > 0 && header.Offset != headers[len(headers)-1].End() {
			return nil, fmt.Errorf("chunk header after offset %d: %w", from, env.ErrCorrupt)
		}
		if header.Offset >= end {
			break
		}
		if header.End() > from {
			headers = append(headers, header)
		}
	}
	if len(headers) == 0 || headers[0].Offset > from {
		return nil, fmt.Errorf("offset %d: %w", from, env.ErrNotStored)
	}
	return headers, nil
}
