package hls

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func newPacket(prefix ...byte) []byte {
	return append(prefix, bytes.Repeat([]byte{0xff}, packetBytes-len(prefix))...)
}

var (
	// patPacket lists a network table, then program 1 with its PMT on PID 0x1000.
	patPacket = newPacket(0x47, 0x40, 0, 0x10, 0, 0, 0xb0, 17, 0, 1, 0xc1, 0, 0, 0, 0, 0xe0, 0x10, 0, 1, 0xf0, 0)
	// The PMT has 200 bytes, and so spans two packets. The first has an adaptation field.
	pmtStartPacket = newPacket(0x47, 0x50, 0, 0x30, 1, 0, 0, 2, 0xb0, 200, 0, 1)
	pmtEndPacket   = newPacket(0x47, 0x10, 0, 0x11)
	framePacket    = newPacket(0x47, 0x41, 0, 0x10, 0, 0, 1, 0xe0)
)

func TestFindMissingTables(t *testing.T) {
	tables := slices.Concat(patPacket, pmtStartPacket, pmtEndPacket)
	for name, test := range map[string]struct {
		before, segment, expected []byte
		expectedCode              protocol.Code
	}{
		"at the start":       {segment: slices.Concat(tables, framePacket)},
		"after a frame":      {segment: slices.Concat(framePacket, tables), expected: tables},
		"around a frame":     {segment: slices.Concat(patPacket, pmtStartPacket, framePacket, pmtEndPacket), expected: tables},
		"before the segment": {before: slices.Concat(tables, patPacket, pmtStartPacket), segment: framePacket, expected: tables},
		"nowhere":            {before: framePacket, segment: framePacket},
		"not MPEG-TS":        {segment: newPacket(0), expectedCode: protocol.CodeBadRequest},
	} {
		t.Run(name, func(t *testing.T) {
			var log memoryLog
			for packet := range slices.Chunk(slices.Concat(test.before, test.segment), packetBytes) {
				log.appendChunk(0, packet)
			}
			actual, err := NewService(&log).FindMissingTables(t.Context(), "news", protocol.Offset(len(test.before)), log.getEnd())
			require.Equal(t, test.expectedCode, protocol.GetCode(err))
			require.Equal(t, test.expected, actual)
		})
	}
}

func FuzzTableScanner(f *testing.F) {
	f.Add(slices.Concat(framePacket, patPacket, pmtStartPacket, pmtEndPacket))
	scanTables := func(data []byte) []byte {
		var scanner tableScanner
		for packet := range slices.Chunk(data, packetBytes) {
			scanner.scanPacket(packet)
		}
		return scanner.tables
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		tables := scanTables(data)
		require.Equal(t, tables, scanTables(tables))
	})
}
