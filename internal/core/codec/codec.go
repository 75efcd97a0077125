// Package codec encodes and decodes the frequent CBOR types faster than package cbor, which looks up the layout of
// every struct on every call. See journal/cheap-starts.md.
//
// Invariant: each result equals that of cbor.Marshal or cbor.Unmarshal. Only booleans, integers, strings, slices,
// arrays, pointers and structs with integer keys are handled here. A value with any other part, and data with an
// unknown key or an error, go to package cbor.
package codec

import (
	"reflect"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
)

// The major types and simple values of RFC 8949.
const (
	majorUnsigned = 0 << 5
	majorNegative = 1 << 5
	majorBytes    = 2 << 5
	majorText     = 3 << 5
	majorArray    = 4 << 5
	majorMap      = 5 << 5
	simpleFalse   = 0xf4
	simpleTrue    = 0xf5

	// maxInlineArgument is the largest argument in the first byte of an item. The next four values announce 1, 2, 4 and 8 bytes.
	maxInlineArgument = 23
)

// Codec is immutable, and safe for concurrent use.
type Codec[T any] struct{ root *layout }

// New returns the codec of T, which must not contain itself.
func New[T any]() Codec[T] { return Codec[T]{compileLayout(reflect.TypeFor[T]())} }

// Append appends the encoding of value. It panics if T cannot be encoded.
func (c Codec[T]) Append(buffer []byte, value *T) []byte {
	e := encoder{buffer}
	if e.encodeValue(c.root, unsafe.Pointer(value)) {
		return e.buffer
	}
	encoded, err := cbor.Marshal(value)
	if err != nil {
		panic(err)
	}
	return append(buffer, encoded...)
}

// Decode requires that value is zero. It does not retain data.
func (c Codec[T]) Decode(data []byte, value *T) error {
	d := decoder{data}
	if d.decodeValue(c.root, unsafe.Pointer(value)) && len(d.data) == 0 {
		return nil
	}
	*value = *new(T)
	return cbor.Unmarshal(data, value)
}
