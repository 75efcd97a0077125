package mpegts_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
)

func newUnitStart(pid uint16) []byte {
	packet := make([]byte, mpegts.PacketBytes)
	copy(packet, []byte{mpegts.SyncByte, 0x40 | byte(pid>>8), byte(pid), 0x10, 0, 0, 1, 0xc0})
	return packet
}

func TestJoinIsMarkedOnEveryPID(t *testing.T) {
	input := slices.Concat(mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 3, 25)), newUnitStart(0x200))
	original := bytes.Clone(input)
	require.Len(t, mediatest.ListCounterJumps(slices.Concat(input, input), true), 4)
	var marker mpegts.JoinMarker
	require.Equal(t, input, marker.MarkPackets(input))
	marker.JoinAll()
	marked := marker.MarkPackets(input)
	require.Equal(t, original, input)
	require.Empty(t, mediatest.ListCounterJumps(slices.Concat(input, marked), true))
	require.Len(t, marked, len(input)+mpegts.PacketBytes, "only the full packet needs another")
	require.Equal(t, input, marker.MarkPackets(input), "a PID is marked once")

	var scanner mpegts.ProgramScanner
	scanner.ScanPacket(marked[:mpegts.PacketBytes])
	require.NotNil(t, scanner.ScanPacket(marked[mpegts.PacketBytes:2*mpegts.PacketBytes]), "the tables stay the first two packets")
	marker.JoinAll()
	require.Equal(t, marked, marker.MarkPackets(marked), "a second marking changes nothing")
}

func TestJoinInsideAFrameIsNotMarked(t *testing.T) {
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 3, 25))[3*mpegts.PacketBytes:]
	var marker mpegts.JoinMarker
	marker.JoinAll()
	require.Equal(t, input, marker.MarkPackets(input))
}

func TestMarksOfManyPIDsAreBounded(t *testing.T) {
	var input []byte
	for pid := range uint16(mpegts.NullPID) {
		input = append(input, newUnitStart(pid)...)
	}
	var marker mpegts.JoinMarker
	marker.JoinAll()
	require.Less(t, len(marker.MarkPackets(input)), len(input)+64<<10)
}
