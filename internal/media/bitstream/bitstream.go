// Package bitstream reads and writes the fields of codec headers, most significant bit first.
package bitstream

import (
	"cmp"
	"io"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// Reader returns 0 past the end of Data, and sets Err.
type Reader struct {
	Data []byte
	// Position counts bits.
	Position int
	Err      error
}

// ReadBits returns the next bitCount bits.
func (r *Reader) ReadBits(bitCount int) int {
	value, err := bits.ReadBits(r.Data, &r.Position, bitCount)
	r.Err = cmp.Or(r.Err, err)
	return int(value)
}

// ReadBytes needs no alignment. It returns a copy.
func (r *Reader) ReadBytes(count int) []byte {
	if 8*count > 8*len(r.Data)-r.Position {
		r.Err = cmp.Or(r.Err, io.ErrUnexpectedEOF)
		return nil
	}
	data := make([]byte, count)
	for index := range data {
		data[index] = byte(bits.ReadBitsUnsafe(r.Data, &r.Position, 8))
	}
	return data
}

// AlignToByte skips the rest of the current byte.
func (r *Reader) AlignToByte() { r.Position += -r.Position & 7 }

// Writer grows Data, whose last byte is padded with zeros.
type Writer struct {
	Data     []byte
	position int
}

// WriteBits requires that value fits in bitCount bits.
func (w *Writer) WriteBits(value, bitCount int) {
	for len(w.Data)*8 < w.position+bitCount {
		w.Data = append(w.Data, 0)
	}
	bits.WriteBitsUnsafe(w.Data, &w.position, uint64(value), bitCount)
}

// WriteBytes needs no alignment.
func (w *Writer) WriteBytes(data []byte) {
	for _, value := range data {
		w.WriteBits(int(value), 8)
	}
}

// CopyBits returns the value that it has copied from source.
func (w *Writer) CopyBits(source *Reader, bitCount int) int {
	value := source.ReadBits(bitCount)
	w.WriteBits(value, bitCount)
	return value
}

// AlignToByte pads the current byte.
func (w *Writer) AlignToByte() { w.position = len(w.Data) * 8 }
