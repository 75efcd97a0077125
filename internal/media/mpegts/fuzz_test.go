package mpegts

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var testTrack = Track{0x100, H264}

func FuzzFramer(f *testing.F) {
	f.Add(EncodePES(testTrack, 0, make([]byte, 16))[100:5*PacketBytes], uint8(200))
	f.Fuzz(func(t *testing.T, input []byte, writeBytes uint8) {
		var framer Framer
		var output []byte
		visit := func(span []byte, kind SpanKind) {
			require.True(t, kind != SpanPacket || (len(span) == PacketBytes && span[0] == SyncByte))
			output = append(output, span...)
		}
		for part := range slices.Chunk(input, 1+4*int(writeBytes)) {
			framer.Scan(part, visit)
			if part[0]%2 == 0 {
				framer.Flush(visit)
			}
			require.Less(t, len(framer.GetPending()), (syncPacketCount+1)*PacketBytes)
		}
		require.True(t, bytes.Equal(input, append(output, framer.GetPending()...)))
	})
}

func scanProgram(data []byte) (program *Program) {
	var scanner ProgramScanner
	for packet := range slices.Chunk(Packet(data[:len(data)/PacketBytes*PacketBytes]), PacketBytes) {
		_, _ = GuessCodec(packet)
		if latest := scanner.ScanPacket(packet); latest != nil {
			program = latest
		}
	}
	return program
}

func FuzzProgramScanner(f *testing.F) {
	seed := &Program{PMTPID: 0x1000, pat: section{data: []byte{0, 0, 0, 0, 1, 0xc1, 0, 0, 0, 1, 0xf0, 0}}, pmt: section{data: []byte{2, 0, 0, 0, 1, 0xc1, 0, 0, 0xe1, 0, 0xf0, 0}}}
	require.Equal(f, []Track{testTrack}, scanProgram(seed.AddTrack(testTrack).EncodeTables()).Tracks)
	f.Add(seed.AddTrack(testTrack).EncodeTables())
	f.Fuzz(func(t *testing.T, data []byte) {
		if program := scanProgram(data); program != nil {
			require.Equal(t, program.Tracks, scanProgram(program.EncodeTables()).Tracks)
		}
	})
}

// FuzzFrameScanner checks that a rewritten header keeps the elementary stream and the continuity counters.
func FuzzFrameScanner(f *testing.F) {
	f.Add([]byte("end of a frame\x00\x00\x01\x09\xf0\x00\x00\x01\x67abc\x80\x00\x00\x01\x68\x80\x00\x00\x01\x06\x06\x01a\x80\x00\x00\x01\x41\x88"), false, uint8(0))
	f.Add([]byte("\x00\x00\x01\x40\x01a\x00\x00\x01\x42\x01abcdefghijklmnopq\x00\x00\x01\x44\x01\x80\x00\x00\x01\x26\x01\x80"), true, uint8(20))
	f.Fuzz(func(t *testing.T, data []byte, isH265 bool, extraCount uint8) {
		codec := map[bool]Codec{false: H264, true: H265}[isH265]
		header, _ := Packet(EncodePES(testTrack, 0, make([]byte, 16))[:PacketBytes]).SplitPES()
		run := packetRun{pid: testTrack.PID, isUnitStart: true, payload: slices.Concat([]byte(header), data)}
		packets := run.encodePackets(max(run.countPackets(), min(len(data), int(extraCount))))
		var scanner FrameScanner
		for end := PacketBytes; end <= len(packets); end += PacketBytes {
			_, isComplete := scanner.AddPacket(codec, packets[end-PacketBytes:end])
			if isComplete {
				packets = slices.Concat(scanner.GetFrame().EncodePreviousEnd(), scanner.GetFrame().EncodeHeader(nil), packets[end:])
				break
			}
		}
		var output []byte
		for index, packet := range slices.Collect(slices.Chunk(Packet(packets), PacketBytes)) {
			require.EqualValues(t, index%counterModulus, packet.getCounter())
			_, part := packet.SplitPES()
			output = append(output, part...)
		}
		// Zeros may be added before the frame's first start code.
		start := scanner.GetFrame().startIndex
		require.True(t, bytes.Equal(slices.Concat(data[:start], make([]byte, len(output)-len(data)), data[start:]), output))
	})
}

func FuzzEncodeSilence(f *testing.F) {
	f.Add([]byte{0xff, 0xf1, 0x4d, 0xc0}, uint32(0), uint16(1))
	f.Fuzz(func(t *testing.T, header []byte, startTicks uint32, milliseconds uint16) {
		packets := ParseAudioFormat(header).EncodeSilence(0x101, int64(startTicks), int64(startTicks)+90*int64(milliseconds))
		require.Zero(t, len(packets)%(counterModulus*PacketBytes))
	})
}
