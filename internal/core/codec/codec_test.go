package codec

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
)

type header struct {
	ID    uint64 `cbor:"1,keyasint"`
	Small int8   `cbor:"300,keyasint,omitempty"`
}

type optionalFields struct {
	Count uint16 `cbor:"1,keyasint,omitempty"`
	Flag  bool   `cbor:"2,keyasint,omitempty"`
}

// sample has the types and options that record.Record lacks.
type sample struct {
	header
	// ID shadows that of header.
	ID       string            `cbor:"2,keyasint"`
	Vector   [3]int64          `cbor:"3,keyasint"`
	Required []byte            `cbor:"4,keyasint"`
	Empty    *optionalFields   `cbor:"5,keyasint,omitempty"`
	Zero     optionalFields    `cbor:"6,keyasint,omitzero"`
	Listed   map[uint8]bool    `cbor:"7,keyasint,omitempty"`
	Pointers []*optionalFields `cbor:"8,keyasint,omitzero"`
}

// fillValue leaves each part zero with the probability zeroShare.
func fillValue(random *rand.Rand, value reflect.Value, zeroShare float64) {
	if value.Kind() != reflect.Struct && (!value.CanSet() || random.Float64() < zeroShare) {
		return
	}
	switch number := random.Uint64() >> random.IntN(64); {
	case value.CanUint():
		value.SetUint(number)
	case value.CanInt():
		value.SetInt(int64(number) * int64(1-2*random.IntN(2)))
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.Kind() == reflect.String:
		value.SetString(strings.Repeat("é", random.IntN(20)))
	case value.Kind() == reflect.Map:
		value.Set(reflect.ValueOf(map[uint8]bool{uint8(number): true}))
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(random, value.Elem(), zeroShare)
	case value.Kind() == reflect.Struct:
		for _, fieldValue := range value.Fields() {
			fillValue(random, fieldValue, zeroShare)
		}
	default:
		if count := random.IntN(3); value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), count, count))
		}
		for index := range value.Len() {
			fillValue(random, value.Index(index), zeroShare)
		}
	}
}

func requireSameDecoding[T any](t *testing.T, c Codec[T], data []byte) {
	var expected, actual T
	expectedError := cbor.Unmarshal(data, &expected)
	require.Equal(t, expectedError, c.Decode(data, &actual), "data=%x", data)
	require.Equal(t, expected, actual, "data=%x", data)
}

func compareWithLibrary[T any](t *testing.T) {
	c, random := New[T](), rand.New(rand.NewPCG(1, 1))
	const valueCount = 1000
	handledCount := 0
	for range valueCount {
		var value T
		fillValue(random, reflect.ValueOf(&value).Elem(), random.Float64())
		expected, err := cbor.Marshal(value)
		require.NoError(t, err)
		require.Equal(t, append([]byte("prefix"), expected...), c.Append([]byte("prefix"), &value), "value=%+v", value)
		requireSameDecoding(t, c, expected)
		if (&decoder{expected}).decodeValue(c.root, unsafe.Pointer(new(T))) {
			handledCount++
		}
		requireSameDecoding(t, c, expected[:random.IntN(len(expected))])
		requireSameDecoding(t, c, append(expected, 0))
		for range 4 {
			expected[random.IntN(len(expected))] ^= 1 << random.IntN(8)
			requireSameDecoding(t, c, expected)
		}
	}
	require.Greater(t, handledCount, valueCount/20, "too few values avoid package cbor")
}

func TestResultsEqualThoseOfTheLibrary(t *testing.T) {
	t.Run("record", compareWithLibrary[record.Record])
	t.Run("sample", compareWithLibrary[sample])
}

func newTypicalRecord() *record.Record {
	now := time.UnixMilli(1_800_000_000_000)
	typical := &record.Record{Revision: record.Revision{Epoch: 3, Version: 1}, Owner: "paris/1", Session: 1 << 60, Attempt: 2, ProposedAt: now.UnixMilli()}
	replicas := []record.Replica{{Node: "paris/1", Boot: 1 << 61}, {Node: "milan/7", Boot: 1 << 62}, {Node: "oslo/12", Boot: 1 << 63}}
	typical.OpenSegment(replicas)
	typical.SealOpenSegment(1<<27, record.FlagCounts{Keyframes: 90}, now)
	typical.OpenSegment(replicas)
	typical.UpdateHistory(1<<27, 0, now.UnixMilli(), true)
	typical.Connections = []record.Connection{{Epoch: 3, Node: "paris/1", Protocol: "baton", Address: []byte{10, 0, 0, 1}, StartedAt: now.UnixMilli()}}
	return typical
}

func TestTypicalRecordNeedsNoLibrary(t *testing.T) {
	root, typical, e := New[record.Record]().root, newTypicalRecord(), &encoder{}
	require.True(t, e.encodeValue(root, unsafe.Pointer(typical)))
	var decoded record.Record
	require.True(t, (&decoder{e.buffer}).decodeValue(root, unsafe.Pointer(&decoded)))
	require.Equal(t, *typical, decoded)
	require.Equal(t, len(decoded.Open.Replicas), cap(decoded.Open.Replicas))
}

func FuzzDecodeLikeTheLibrary(f *testing.F) {
	records, samples := New[record.Record](), New[sample]()
	f.Add(records.Append(nil, newTypicalRecord()))
	f.Add(samples.Append(nil, &sample{header: header{Small: -1}, Required: []byte{1}, Empty: &optionalFields{Flag: true}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireSameDecoding(t, records, data)
		requireSameDecoding(t, samples, data)
	})
}

func BenchmarkRecord(b *testing.B) {
	c, typical := New[record.Record](), newTypicalRecord()
	encoded := c.Append(nil, typical)
	for _, operation := range []struct {
		name string
		run  func()
	}{
		{"encode/codec", func() { c.Append(encoded[:0], typical) }},
		{"encode/library", func() { _, _ = cbor.Marshal(typical) }},
		{"decode/codec", func() { _ = c.Decode(encoded, new(record.Record)) }},
		{"decode/library", func() { _ = cbor.Unmarshal(encoded, new(record.Record)) }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for b.Loop() {
				operation.run()
			}
		})
	}
}
