package flv

import (
	"cmp"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// bitReader returns 0 past the end of data, and sets err.
type bitReader struct {
	data     []byte
	position int
	err      error
}

func (r *bitReader) readBits(bitCount int) int {
	value, err := bits.ReadBits(r.data, &r.position, bitCount)
	r.err = cmp.Or(r.err, err)
	return int(value)
}

func (r *bitReader) alignToByte() { r.position += -r.position & 7 }

// bitWriter grows data, whose last byte is padded with zeros.
type bitWriter struct {
	data     []byte
	position int
}

// writeBits requires that value fits in bitCount bits.
func (w *bitWriter) writeBits(value, bitCount int) {
	for len(w.data)*8 < w.position+bitCount {
		w.data = append(w.data, 0)
	}
	bits.WriteBitsUnsafe(w.data, &w.position, uint64(value), bitCount)
}

func (w *bitWriter) writeBytes(data []byte) {
	for _, value := range data {
		w.writeBits(int(value), 8)
	}
}

// copyBits returns the value that it has copied from source.
func (w *bitWriter) copyBits(source *bitReader, bitCount int) int {
	value := source.readBits(bitCount)
	w.writeBits(value, bitCount)
	return value
}

func (w *bitWriter) alignToByte() { w.position = len(w.data) * 8 }
