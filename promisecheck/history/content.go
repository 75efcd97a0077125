package history

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// GenerateContent returns length bytes of a session, from position bytes after its start.
func GenerateContent(contentSeed uint64, position, length int64) []byte {
	content := make([]byte, 0, length+16)
	var generator rand.PCG
	for wordIndex := position / 8; wordIndex*8 < position+length; wordIndex++ {
		generator.Seed(contentSeed, uint64(wordIndex))
		content = binary.LittleEndian.AppendUint64(content, generator.Uint64())
	}
	return content[position%8:][:length]
}
