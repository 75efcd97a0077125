package codec

import (
	"math"
	"reflect"
	"slices"
	"unicode/utf8"
	"unsafe"
)

// maxElementCount bounds what a short input can allocate. Package cbor checks a longer array before it allocates.
const maxElementCount = 1024

// The methods of decoder report false for data that package cbor must decode or reject.
type decoder struct{ data []byte }

func (d *decoder) readHead(expectedMajor byte) (argument uint64, isValid bool) {
	const argumentMask = 0x1f
	if len(d.data) == 0 || d.data[0]&^argumentMask != expectedMajor {
		return 0, false
	}
	inline, rest := d.data[0]&argumentMask, d.data[1:]
	if inline <= maxInlineArgument {
		d.data = rest
		return uint64(inline), true
	}
	byteCount := 1 << (inline - maxInlineArgument - 1)
	if byteCount > min(8, len(rest)) {
		return 0, false
	}
	for _, next := range rest[:byteCount] {
		argument = argument<<8 | uint64(next)
	}
	d.data = rest[byteCount:]
	return argument, true
}

func (d *decoder) readString(expectedMajor byte) (content []byte, isValid bool) {
	length, isValid := d.readHead(expectedMajor)
	if !isValid || length > uint64(len(d.data)) {
		return nil, false
	}
	content, d.data = d.data[:length], d.data[length:]
	return content, true
}

func (d *decoder) decodeValue(l *layout, pointer unsafe.Pointer) bool {
	switch l.kind {
	case kindBool:
		if len(d.data) == 0 || d.data[0] != simpleFalse && d.data[0] != simpleTrue {
			return false
		}
		*(*bool)(pointer) = d.data[0] == simpleTrue
		d.data = d.data[1:]
		return true
	case kindUnsigned:
		number, isValid := d.readHead(majorUnsigned)
		l.storeInteger(pointer, number)
		return isValid && l.loadInteger(pointer) == number
	case kindSigned:
		return d.decodeSigned(l, pointer)
	case kindString:
		content, isValid := d.readString(majorText)
		*(*string)(pointer) = string(content)
		return isValid && utf8.Valid(content)
	case kindBytes:
		content, isValid := d.readString(majorBytes)
		*(*[]byte)(pointer) = slices.Clip(slices.Clone(content))
		return isValid
	case kindSlice, kindArray:
		return d.decodeElements(l, pointer)
	case kindPointer:
		target := reflect.New(l.element.goType).UnsafePointer()
		*(*unsafe.Pointer)(pointer) = target
		return d.decodeValue(l.element, target)
	case kindStruct:
		return d.decodeFields(l.fields, pointer)
	default:
		return false
	}
}

func (d *decoder) decodeSigned(l *layout, pointer unsafe.Pointer) bool {
	argument, isValid := d.readHead(majorUnsigned)
	number := int64(argument)
	if !isValid {
		argument, isValid = d.readHead(majorNegative)
		number = ^int64(argument)
	}
	l.storeInteger(pointer, uint64(number))
	return isValid && argument <= math.MaxInt64 && l.loadSigned(pointer) == number
}

func (d *decoder) decodeElements(l *layout, pointer unsafe.Pointer) bool {
	count, isValid := d.readHead(majorArray)
	if !isValid || count == 0 || count > uint64(min(maxElementCount, len(d.data))) {
		return false
	}
	if l.kind == kindSlice {
		value := l.getValue(pointer)
		value.Grow(int(count))
		value.SetLen(int(count))
		value.SetCap(int(count)) // Callers share decoded values, so an append must copy.
	}
	first, length := l.getElements(pointer)
	for index := range uintptr(length) {
		if !d.decodeValue(l.element, unsafe.Add(first, index*l.element.size)) {
			return false
		}
	}
	return length == int(count)
}

// decodeFields requires the keys in the order of the fields, as the encoder writes them.
func (d *decoder) decodeFields(fields []field, pointer unsafe.Pointer) bool {
	count, isValid := d.readHead(majorMap)
	for ; isValid && count > 0; count-- {
		key, hasKey := d.readHead(majorUnsigned)
		for len(fields) > 0 && fields[0].key != key {
			fields = fields[1:]
		}
		if !hasKey || len(fields) == 0 {
			return false
		}
		isValid, fields = d.decodeValue(&fields[0].layout, unsafe.Add(pointer, fields[0].offset)), fields[1:]
	}
	return isValid
}
