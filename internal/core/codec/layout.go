package codec

import (
	"encoding"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
)

type kind uint8

const (
	kindUnsupported kind = iota
	kindBool
	kindUnsigned
	kindSigned
	kindString
	kindBytes
	kindSlice
	kindArray
	kindPointer
	kindStruct
	// kindMap is supported only where it is omitted.
	kindMap
)

// layout describes a type. element is that of a slice, an array or a pointer.
// Values are addressed by unsafe pointers, because reflect.Value takes most of the time of package cbor.
type layout struct {
	kind    kind
	size    uintptr
	goType  reflect.Type
	element *layout
	fields  []field
}

type field struct {
	layout
	key                   uint64
	offset                uintptr
	omitsEmpty, omitsZero bool
}

// hasCustomEncoding looks for the methods that package cbor calls.
func hasCustomEncoding(t reflect.Type) bool {
	switch reflect.Zero(reflect.PointerTo(t)).Interface().(type) {
	case cbor.Marshaler, cbor.Unmarshaler, encoding.BinaryMarshaler, encoding.BinaryUnmarshaler, interface{ IsZero() bool }:
		return true
	}
	return false
}

func compileLayout(t reflect.Type) *layout {
	l := &layout{size: t.Size(), goType: t}
	switch k := t.Kind(); {
	case hasCustomEncoding(t):
	case k == reflect.Bool:
		l.kind = kindBool
	case k >= reflect.Int && k <= reflect.Int64:
		l.kind = kindSigned
	case k >= reflect.Uint && k <= reflect.Uint64:
		l.kind = kindUnsigned
	case k == reflect.String:
		l.kind = kindString
	case k == reflect.Map:
		l.kind = kindMap
	case k == reflect.Pointer:
		l.kind, l.element = kindPointer, compileLayout(t.Elem())
	case t == reflect.TypeFor[[]byte]():
		l.kind = kindBytes
	case k == reflect.Slice && t.Elem().Kind() != reflect.Uint8:
		l.kind, l.element = kindSlice, compileLayout(t.Elem())
	case k == reflect.Array && t.Elem().Kind() != reflect.Uint8:
		l.kind, l.element = kindArray, compileLayout(t.Elem())
	case k == reflect.Struct:
		l.compileFields(t)
	}
	return l
}

func (l *layout) compileFields(t reflect.Type) {
	hasIntegerKeys := l.appendFields(t, 0)
	if hasIntegerKeys {
		l.kind = kindStruct
	}
}

// getValue is for what only package reflect can do: to allocate, and to look into a map.
func (l *layout) getValue(pointer unsafe.Pointer) reflect.Value {
	return reflect.NewAt(l.goType, pointer).Elem()
}

// getElements returns the first element of a slice or an array, and their number. It is nil for a nil slice.
func (l *layout) getElements(pointer unsafe.Pointer) (first unsafe.Pointer, count int) {
	if l.kind == kindArray {
		return pointer, l.goType.Len()
	}
	header := *(*[]byte)(pointer) // All slices have the same header.
	return unsafe.Pointer(unsafe.SliceData(header)), len(header)
}

// loadInteger returns the bits of a boolean or an integer, without sign extension.
func (l *layout) loadInteger(pointer unsafe.Pointer) uint64 {
	switch l.size {
	case 1:
		return uint64(*(*uint8)(pointer))
	case 2:
		return uint64(*(*uint16)(pointer))
	case 4:
		return uint64(*(*uint32)(pointer))
	default:
		return *(*uint64)(pointer)
	}
}

func (l *layout) loadSigned(pointer unsafe.Pointer) int64 {
	unusedBits := 64 - 8*l.size
	return int64(l.loadInteger(pointer)<<unusedBits) >> unusedBits
}

// storeInteger truncates bits.
func (l *layout) storeInteger(pointer unsafe.Pointer, bits uint64) {
	switch l.size {
	case 1:
		*(*uint8)(pointer) = uint8(bits)
	case 2:
		*(*uint16)(pointer) = uint16(bits)
	case 4:
		*(*uint32)(pointer) = uint32(bits)
	default:
		*(*uint64)(pointer) = bits
	}
}

// appendFields adds those of the struct t, which is embedded at parentOffset. It reports false unless each
// has an integer key of its own.
func (l *layout) appendFields(t reflect.Type, parentOffset uintptr) bool {
	for declared := range t.Fields() {
		tag, offset := declared.Tag.Get("cbor"), parentOffset+declared.Offset
		if declared.Anonymous && tag == "" && declared.Type.Kind() == reflect.Struct {
			if !l.appendFields(declared.Type, offset) {
				return false
			}
			continue
		}
		name, options, _ := strings.Cut(tag, ",")
		key, err := strconv.ParseUint(name, 10, 31)
		if err != nil || !strings.HasPrefix(options, "keyasint") || !declared.IsExported() || slices.ContainsFunc(l.fields, func(f field) bool { return f.key == key }) {
			return false
		}
		l.fields = append(l.fields, field{*compileLayout(declared.Type), key, offset, strings.Contains(options, "omitempty"), strings.Contains(options, "omitzero")})
	}
	return true
}
