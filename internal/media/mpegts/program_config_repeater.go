package mpegts

import (
	"encoding/binary"
	"math"
	"slices"
)

// maxRepeatedTracks bounds the state of a ProgramConfigRepeater. Outputs have 8 audio tracks.
const maxRepeatedTracks = 32

// ProgramConfigRepeater adds the ProgramConfig of an AAC track to the first frame of each PES packet, so that a
// decoder can start there. ffmpeg sends it only once. The zero value is ready for use.
type ProgramConfigRepeater struct{ tracks []repeatedTrack }

type repeatedTrack struct {
	pid    uint16
	format AudioFormat
	config ProgramConfig
	// addedCount, the number of added packets, shifts the continuity counters.
	addedCount byte
}

// EditPacket returns the packets that replace packet, or nil if it stays. tracks are those of the program.
func (r *ProgramConfigRepeater) EditPacket(packet Packet, tracks []Track) []byte {
	pid := packet.GetPID()
	index := slices.IndexFunc(r.tracks, func(track repeatedTrack) bool { return track.pid == pid })
	var header PESHeader
	var frame ADTSFrame
	if packet.IsUnitStart() && slices.Contains(tracks, Track{pid, AAC}) {
		header, frame = packet.SplitPES()
	}
	format := ParseAudioFormat(frame)
	needsConfig := header != nil && len(frame) > ADTSHeaderBytes && format != AudioFormat{} && frame.GetChannelConfiguration() == 0
	if index < 0 && needsConfig && len(r.tracks) < maxRepeatedTracks {
		index, r.tracks = len(r.tracks), append(r.tracks, repeatedTrack{pid: pid})
	}
	if index < 0 {
		return nil
	}
	track := &r.tracks[index]
	counter := packet.getCounter() + track.addedCount
	if needsConfig && StartsWithProgramConfig(frame.GetBlocks()) {
		track.format, track.config = format, ParseProgramConfig(frame.GetBlocks())
	} else if needsConfig && format == track.format {
		edited := frame.InsertProgramConfig(track.config)
		if grown := header.growLength(len(edited) - len(frame)); grown != nil {
			run := packetRun{pid, counter, true, packet.getTimingField(), append(grown, edited...)}
			track.addedCount += byte(run.countPackets() - 1)
			return run.encodePackets(run.countPackets())
		}
	}
	if counter%counterModulus == packet.getCounter() {
		return nil
	}
	shifted := slices.Clone(packet)
	shifted[3] = shifted[3]&0xf0 | counter%counterModulus
	return shifted
}

// growLength returns a copy for byteCount more bytes of data, or nil if they exceed the length field.
func (h PESHeader) growLength(byteCount int) PESHeader {
	grown, length := slices.Clone(h), int(binary.BigEndian.Uint16(h[pesLengthIndex:]))
	if length+byteCount > math.MaxUint16 {
		return nil
	}
	if length > 0 {
		binary.BigEndian.PutUint16(grown[pesLengthIndex:], uint16(length+byteCount))
	}
	return grown
}
