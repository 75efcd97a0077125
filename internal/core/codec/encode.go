package codec

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"
)

// The methods of encoder report false for a value that package cbor must encode.
type encoder struct{ buffer []byte }

func appendHead(buffer []byte, major byte, argument uint64) []byte {
	switch {
	case argument <= maxInlineArgument:
		return append(buffer, major|byte(argument))
	case argument <= math.MaxUint8:
		return append(buffer, major|(maxInlineArgument+1), byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(buffer, major|(maxInlineArgument+2)), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(buffer, major|(maxInlineArgument+3)), uint32(argument))
	default:
		return binary.BigEndian.AppendUint64(append(buffer, major|(maxInlineArgument+4)), argument)
	}
}

func (e *encoder) encodeValue(l *layout, pointer unsafe.Pointer) bool {
	switch l.kind {
	case kindBool:
		e.buffer = append(e.buffer, simpleFalse+*(*byte)(pointer))
	case kindUnsigned:
		e.buffer = appendHead(e.buffer, majorUnsigned, l.loadInteger(pointer))
	case kindSigned:
		if number := l.loadSigned(pointer); number < 0 {
			e.buffer = appendHead(e.buffer, majorNegative, uint64(^number))
		} else {
			e.buffer = appendHead(e.buffer, majorUnsigned, uint64(number))
		}
	case kindString:
		text := *(*string)(pointer)
		e.buffer = append(appendHead(e.buffer, majorText, uint64(len(text))), text...)
	case kindBytes:
		content := *(*[]byte)(pointer)
		e.buffer = append(appendHead(e.buffer, majorBytes, uint64(len(content))), content...)
		return content != nil
	case kindSlice, kindArray:
		return e.encodeElements(l, pointer)
	case kindPointer:
		target := *(*unsafe.Pointer)(pointer)
		return target != nil && e.encodeValue(l.element, target)
	case kindStruct:
		return e.encodeFields(l.fields, pointer)
	default:
		return false
	}
	return true
}

func (e *encoder) encodeElements(l *layout, pointer unsafe.Pointer) bool {
	first, count := l.getElements(pointer)
	e.buffer = appendHead(e.buffer, majorArray, uint64(count))
	for index := range uintptr(count) {
		if !e.encodeValue(l.element, unsafe.Add(first, index*l.element.size)) {
			return false
		}
	}
	return first != nil
}

func (e *encoder) encodeFields(fields []field, pointer unsafe.Pointer) bool {
	headIndex, count := len(e.buffer), uint64(0)
	e.buffer = append(e.buffer, 0)
	for index := range fields {
		f := &fields[index]
		value := unsafe.Add(pointer, f.offset)
		if f.omitsEmpty && f.isEmpty(value) || f.omitsZero && f.isZero(value) {
			continue
		}
		count++
		e.buffer = appendHead(e.buffer, majorUnsigned, f.key)
		if !e.encodeValue(&f.layout, value) {
			return false
		}
	}
	if count <= maxInlineArgument {
		e.buffer[headIndex] = majorMap | byte(count)
	} else {
		e.buffer = slices.Replace(e.buffer, headIndex, headIndex+1, appendHead(nil, majorMap, count)...)
	}
	return true
}

// isEmpty follows cbor.OmitEmptyCBORValue. It is false for an unsupported type, whose encoding then fails.
func (l *layout) isEmpty(pointer unsafe.Pointer) bool {
	switch l.kind {
	case kindBytes, kindSlice, kindArray:
		_, count := l.getElements(pointer)
		return count == 0
	case kindMap:
		return l.getValue(pointer).Len() == 0
	case kindStruct:
		for index := range l.fields {
			if f := &l.fields[index]; !f.omitsEmpty || !f.isEmpty(unsafe.Add(pointer, f.offset)) {
				return false
			}
		}
		return true
	default:
		return l.isZero(pointer)
	}
}

// isZero is false for an unsupported type too.
func (l *layout) isZero(pointer unsafe.Pointer) bool {
	switch l.kind {
	case kindBool, kindUnsigned, kindSigned:
		return l.loadInteger(pointer) == 0
	case kindString:
		return *(*string)(pointer) == ""
	case kindPointer:
		return *(*unsafe.Pointer)(pointer) == nil
	case kindStruct:
		for index := range l.fields {
			if f := &l.fields[index]; !f.isZero(unsafe.Add(pointer, f.offset)) {
				return false
			}
		}
		return true
	default:
		return l.kind != kindUnsupported && l.getValue(pointer).IsZero()
	}
}
