package mediatest

import (
	"bytes"
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// The PIDs that ffmpeg gives its first two tracks.
const videoPID, audioPID = 0x100, 0x101

// unit is a PES packet, or a section if it has no header.
type unit struct {
	pid            uint16
	isRandomAccess bool
	header         mpegts.PESHeader
	data           []byte
	// seconds is the decode time of the last PES packet up to this unit, from the first one.
	seconds float64
}

func parseUnits(data []byte) (units []unit) {
	lastIndexes, firstTicks, seconds := map[uint16]int64{}, int64(-1), 0.0
	for encoded := range slices.Chunk(data, mpegts.PacketBytes) {
		packet := mpegts.Packet(encoded)
		header, data := packet.SplitPES()
		if ticks, found := header.GetDecodeTicks(); found {
			if firstTicks < 0 {
				firstTicks = ticks
			}
			seconds = float64(ticks-firstTicks) / mpegts.ClockRate
		}
		if packet.IsUnitStart() {
			lastIndexes[packet.GetPID()] = int64(len(units))
			units = append(units, unit{packet.GetPID(), packet.IsRandomAccess(), slices.Clone(header), nil, seconds})
		}
		last := &units[lastIndexes[packet.GetPID()]]
		last.data = append(last.data, data...)
	}
	return units
}

// encodeUnits shares no code with package mpegts, whose output the tests check.
func encodeUnits(units []unit) (output []byte) {
	const maxPayloadBytes = mpegts.PacketBytes - 6
	counters := map[uint16]byte{}
	for _, current := range units {
		startFlag, accessFlag := byte(0x40), map[bool]byte{true: 0x40}[current.isRandomAccess]
		if current.header == nil {
			current.data = current.data[:maxPayloadBytes]
		}
		for payload := range slices.Chunk(slices.Concat([]byte(current.header), current.data), maxPayloadBytes) {
			stuffing := bytes.Repeat([]byte{0xff}, maxPayloadBytes-len(payload))
			output = append(output, mpegts.SyncByte, startFlag|byte(current.pid>>8), byte(current.pid), 0x30|counters[current.pid]%16, byte(1+len(stuffing)), accessFlag)
			output, startFlag, accessFlag = append(append(output, stuffing...), payload...), 0, 0
			counters[current.pid]++
		}
	}
	return output
}

// edit changes the units of a transport stream.
type edit func([]unit) []unit

// editVideo replaces each video unit. It gets the earlier replacements, which it may change.
func editVideo(replace func(index int, frame unit, previous *unit) []unit) edit {
	return func(units []unit) (edited []unit) {
		frameIndex, previousIndex := 0, 0
		for _, current := range units {
			if current.pid != videoPID {
				edited = append(edited, current)
				continue
			}
			if replacements := replace(frameIndex, current, &edited[previousIndex]); len(replacements) > 0 {
				edited = append(edited, replacements...)
				previousIndex = len(edited) - 1
			}
			frameIndex++
		}
		return edited
	}
}

func deleteUnits(isDeleted func(unit) bool) edit {
	return func(units []unit) []unit { return slices.DeleteFunc(units, isDeleted) }
}

func deleteInterval(pid uint16, startSeconds, endSeconds float64) edit {
	return deleteUnits(func(u unit) bool { return u.pid == pid && u.seconds >= startSeconds && u.seconds < endSeconds })
}

func shiftTimestamps(ticks int64, isShifted func(unit) bool) edit {
	return func(units []unit) []unit {
		for _, current := range units {
			if isShifted(current) {
				current.header.ShiftTimestamps(ticks)
			}
		}
		return units
	}
}

// deleteRepeatedParameterSets keeps each parameter set only where it differs from the last of its kind.
func deleteRepeatedParameterSets(codec mpegts.Codec) edit {
	return func(units []unit) []unit {
		last := map[mpegts.NALKind]string{}
		return editVideo(func(_ int, frame unit, _ *unit) []unit {
			parts := bytes.Split(frame.data, mpegts.StartCode)
			frame.data = bytes.Join(slices.DeleteFunc(parts, func(part []byte) bool {
				kind, text := mpegts.ClassifyNAL(codec, part[0]), string(bytes.TrimRight(part, "\x00"))
				isRepeated := kind <= mpegts.NALPictureParameters && last[kind] == text
				last[kind] = text
				return isRepeated
			}), mpegts.StartCode)
			return []unit{frame}
		})(units)
	}
}

// ShiftAudio moves the audio of data by ticks, from startSeconds on.
func ShiftAudio(data []byte, startSeconds float64, ticks int64) []byte {
	return encodeUnits(shiftTimestamps(ticks, func(u unit) bool { return u.pid == audioPID && u.seconds >= startSeconds })(parseUnits(data)))
}

// DeleteRepeatedSets returns data, which has H.264, with only the first copy of each parameter set.
func DeleteRepeatedSets(data []byte) []byte {
	return encodeUnits(deleteRepeatedParameterSets(mpegts.H264)(parseUnits(data)))
}
