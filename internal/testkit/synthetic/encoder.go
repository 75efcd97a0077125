package synthetic

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/covey-live/baton/protocol"
)

// HeaderBytes is the size of the smallest payload. The layout is big-endian:
//
//	 0  CRC-32C of the rest of the payload
//	 4  stream ID
//	 8  sequence number, modulo 2^32
//	12  AES-CTR keystream whose initial counter starts with the stream ID and the sequence number
const HeaderBytes = 12

// fillerCipher generates incompressible bytes at several GB/s. Its key is not a secret, and
// NewCipher fails only on an invalid key size.
var fillerCipher, _ = aes.NewCipher(make([]byte, 16))

// zeros is the cipher's input. Reading a new payload before writing it would fault each page twice.
var zeros [protocol.MaxPayloadBytes]byte

// Encoder generates the chunks of one stream. It has no mutable state.
type Encoder struct {
	Profile
	// StreamID makes the payloads of different streams differ.
	StreamID uint32
}

// WriteFunc receives one chunk and keeps its payload.
type WriteFunc func(ctx context.Context, payload []byte, timestamp time.Duration, flags protocol.ChunkFlags) error

// Run passes each of chunkCount chunks to write at start plus its timestamp, or as soon as
// possible afterwards. It returns the first error of write or ctx.
func (e Encoder) Run(ctx context.Context, start time.Time, chunkCount int, write WriteFunc) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for sequence := range chunkCount {
		timestamp := e.GetTimestamp(sequence)
		timer.Reset(time.Until(start.Add(timestamp)))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
		}
		err := write(ctx, e.GeneratePayload(sequence), timestamp, e.GetFlags(sequence))
		if err != nil {
			return err
		}
	}
	return nil
}

// GeneratePayload returns the payload of a chunk.
func (e Encoder) GeneratePayload(sequence int) []byte {
	payload := make([]byte, e.GetLength(sequence))
	binary.BigEndian.PutUint32(payload[4:], e.StreamID)
	binary.BigEndian.PutUint32(payload[8:], uint32(sequence))
	var counter [aes.BlockSize]byte
	copy(counter[:], payload[4:HeaderBytes])
	cipher.NewCTR(fillerCipher, counter[:]).XORKeyStream(payload[HeaderBytes:], zeros[HeaderBytes:len(payload)])
	binary.BigEndian.PutUint32(payload, protocol.ComputeCRC(payload[4:]))
	return payload
}

// VerifyPayload checks the checksum, stream ID and size of payload, and returns its sequence number.
func (e Encoder) VerifyPayload(payload []byte) (sequence int, err error) {
	if len(payload) < HeaderBytes {
		return 0, fmt.Errorf("synthetic payload has %d bytes, expected at least %d", len(payload), HeaderBytes)
	}
	if stored, computed := binary.BigEndian.Uint32(payload), protocol.ComputeCRC(payload[4:]); stored != computed {
		return 0, fmt.Errorf("synthetic payload has checksum=%08x, but its bytes have checksum=%08x", stored, computed)
	}
	if streamID := binary.BigEndian.Uint32(payload[4:]); streamID != e.StreamID {
		return 0, fmt.Errorf("synthetic payload has stream_id=%d, expected %d", streamID, e.StreamID)
	}
	sequence = int(binary.BigEndian.Uint32(payload[8:]))
	if expected := e.GetLength(sequence); len(payload) != expected {
		return 0, fmt.Errorf("synthetic payload with sequence=%d has %d bytes, expected %d", sequence, len(payload), expected)
	}
	return sequence, nil
}
