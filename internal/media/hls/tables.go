package hls

import (
	"bytes"
	"context"
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// maxTableDistance is 0.5 s, the longest usual interval between tables, at 64 Mbps.
const maxTableDistance = 4 << 20

// FindMissingTables returns the packets that must precede the segment [start, end) for a player to
// start there: none if the segment has a PAT and a PMT before its first frame, and otherwise copies
// of the first ones in it, or else of the last ones before it.
func (s *Service) FindMissingTables(ctx context.Context, stream string, start, end protocol.Offset) ([]byte, error) {
	var inside, before tableScanner
	for chunk, err := range s.log.ReadRange(ctx, stream, start, min(end, start+maxTableDistance)) {
		if err != nil {
			return nil, err
		}
		if chunk.Offset == start && (chunk.Payload[0] != mpegts.SyncByte || chunk.Length < mpegts.PacketBytes) {
			return nil, protocol.Errorf(protocol.CodeBadRequest, "stream %q is not MPEG-TS at offset %d", stream, start)
		}
		for packet := range slices.Chunk(chunk.Payload, mpegts.PacketBytes) {
			switch inside.scanPacket(packet); {
			case inside.tables == nil:
			case inside.hasFrame:
				return inside.tables, nil
			default:
				return nil, nil
			}
		}
	}
	for chunk, err := range s.log.ReadRange(ctx, stream, start-min(start, maxTableDistance), start) {
		if err != nil && protocol.GetCode(err) != protocol.CodeOffsetTrimmed {
			return nil, err
		}
		for packet := range slices.Chunk(chunk.Payload, mpegts.PacketBytes) {
			before.scanPacket(packet)
		}
	}
	return before.tables, nil
}

// tableScanner finds the packets of a PAT and of the PMT of its first program.
type tableScanner struct {
	programs mpegts.ProgramScanner
	// tables holds the latest complete pair.
	tables []byte
	// hasFrame reports that a PES packet has started.
	hasFrame bool
}

func (s *tableScanner) scanPacket(packet mpegts.Packet) {
	if len(packet) != mpegts.PacketBytes || packet[0] != mpegts.SyncByte {
		return
	}
	if program := s.programs.ScanPacket(packet); program != nil {
		s.tables = program.Packets
	}
	s.hasFrame = s.hasFrame || (packet.IsUnitStart() && bytes.HasPrefix(packet.GetPayload(), mpegts.StartCode))
}
