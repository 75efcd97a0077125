package hls

import (
	"iter"
	"slices"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// byteRange is the payload bytes [start, end) of a stream, which begin with a chunk.
type byteRange struct {
	stream     string
	start, end protocol.Offset
}

// chunkSource yields the same chunks each time that it runs. An error is the last value.
type chunkSource = iter.Seq2[protocol.Chunk, error]

func newChunkSource(chunks ...protocol.Chunk) chunkSource {
	return func(yield func(protocol.Chunk, error) bool) {
		for _, chunk := range chunks {
			if !yield(chunk, nil) {
				return
			}
		}
	}
}

// scanPackets calls visit with each packet and its number, from 1. It skips all other bytes.
func scanPackets(source chunkSource, visit func(number int, packet mpegts.Packet)) error {
	var framer mpegts.Framer
	number := 0
	visitSpan := func(span []byte, kind mpegts.SpanKind) {
		if kind == mpegts.SpanPacket {
			number++
			visit(number, span)
		}
	}
	for chunk, err := range source {
		if err != nil {
			return err
		}
		framer.Scan(chunk.Payload, visitSpan)
	}
	framer.Flush(visitSpan)
	return nil
}

// tableSummary describes the tables of a media segment.
type tableSummary struct {
	packetCount int
	// program is the first one, or the last that only adds tracks to it. It may be nil.
	program *mpegts.Program
	// supersededCount is the number of packets up to program, if that is not the first one.
	supersededCount int
	// isLate reports that a PES packet starts before program.
	isLate bool
}

func summarizeTables(source chunkSource) (result tableSummary, err error) {
	var scanner mpegts.ProgramScanner
	hasFrame := false
	err = scanPackets(source, func(number int, packet mpegts.Packet) {
		result.packetCount = number
		switch program := scanner.ScanPacket(packet); {
		case program == nil:
			hasFrame = hasFrame || (packet.IsUnitStart() && !scanner.IsTable(packet.GetPID()))
		case result.program == nil:
			result.program, result.isLate = program, hasFrame
		case addsTracks(result.program.Tracks, program.Tracks):
			result.program, result.isLate, result.supersededCount = program, true, number
		}
	})
	return result, err
}

func addsTracks(before, after []mpegts.Track) bool {
	return len(after) > len(before) && !slices.ContainsFunc(before, func(track mpegts.Track) bool { return !slices.Contains(after, track) })
}

// frameSummary describes the frames of a media segment. It is immutable.
type frameSummary struct {
	program      *mpegts.Program
	video, audio trackSummary
	// resumedAudio is the part of audio after a pause that begins within MinAudioGapTicks of its start.
	resumedAudio    trackSummary
	audioFormat     mpegts.AudioFormat
	startsWithAudio bool
	// programConfig is that of the frame with audioFormat.
	programConfig mpegts.ProgramConfig
	// These are of the video. firstCompleteKeyframe has all its parameter sets.
	firstFrame, firstKeyframe, firstCompleteKeyframe locatedFrame
	// finalSets merges the parameter sets of all frames.
	finalSets mpegts.ParameterSets
}

// locatedFrame is a frame whose header is within the packets firstNumber to lastNumber, which are 0 for no frame.
type locatedFrame struct {
	mpegts.Frame
	firstNumber, lastNumber int
}

type trackSummary struct {
	mpegts.Track
	// pesCount PES packets have timestamps. The last is duration after startTicks.
	pesCount             int
	startTicks, duration int64
	// resumeDelay is the time from startTicks to the end of an audio pause that begins within MinAudioGapTicks of it, or 0.
	resumeDelay int64
	// These are the stored decode times of the first two and the last two PES packets.
	initialTicks, finalTicks [2]int64
}

// isEarlyResume reports whether a next PES packet at ticks would set resumeDelay.
func (t trackSummary) isEarlyResume(ticks int64) bool {
	return t.duration < MinAudioGapTicks && mpegts.WrapTicks(ticks-t.startTicks)-t.duration >= MinAudioGapTicks
}

// getEndTicks assumes that the last PES packet has the mean duration of the others.
func (t trackSummary) getEndTicks() int64 {
	return t.startTicks + t.duration + (t.duration-t.resumeDelay)/int64(max(t.pesCount-1, 1))
}

func summarizeFrames(source chunkSource, program *mpegts.Program) (*frameSummary, error) {
	result := &frameSummary{program: program}
	if program == nil {
		return result, nil
	}
	result.video.Track, result.audio.Track = mpegts.FindTrack(program.Tracks, true), mpegts.FindTrack(program.Tracks, false)
	var videoClock, audioClock, resumedClock mpegts.Clock
	var scanner mpegts.FrameScanner
	headerNumber := 0
	return result, scanPackets(source, func(number int, packet mpegts.Packet) {
		switch packet.GetPID() {
		case mpegts.PATPID:
		case result.audio.PID:
			result.startsWithAudio = result.startsWithAudio || result.video.pesCount == 0
			result.addResumedAudio(&resumedClock, packet)
			data := result.audio.addPacket(&audioClock, packet)
			if result.audioFormat == (mpegts.AudioFormat{}) {
				result.audioFormat = mpegts.ParseAudioFormat(data)
				if result.audioFormat != (mpegts.AudioFormat{}) && len(data) > mpegts.ADTSHeaderBytes {
					result.programConfig = mpegts.ParseProgramConfig(mpegts.ADTSFrame(data).GetBlocks())
				}
			}
		case result.video.PID:
			result.video.addPacket(&videoClock, packet)
			startsHeader, completesHeader := scanner.AddPacket(result.video.Codec, packet)
			if startsHeader {
				headerNumber = number
			}
			if completesHeader {
				result.addFrame(locatedFrame{scanner.GetFrame(), headerNumber, number})
			}
		}
	})
}

// addResumedAudio compares stored times, since a clock takes a pause above mpegts.MaxPauseTicks for a jump.
func (s *frameSummary) addResumedAudio(clock *mpegts.Clock, packet mpegts.Packet) {
	header, _ := packet.SplitPES()
	ticks, found := header.GetDecodeTicks()
	if found && s.audio.pesCount > 0 && (s.resumedAudio.pesCount > 0 || s.audio.isEarlyResume(ticks)) {
		s.resumedAudio.Track = s.audio.Track
		s.resumedAudio.addPacket(clock, packet)
	}
}

// addPacket returns the data of packet if it starts a PES packet with a timestamp.
func (t *trackSummary) addPacket(clock *mpegts.Clock, packet mpegts.Packet) []byte {
	header, data := packet.SplitPES()
	ticks, found := header.GetDecodeTicks()
	if !found {
		return nil
	}
	if t.pesCount < len(t.initialTicks) {
		t.initialTicks[t.pesCount] = ticks
	}
	t.finalTicks = [2]int64{t.finalTicks[1], ticks}
	ticks, _ = clock.Advance(t.PID, ticks)
	if t.pesCount == 0 {
		t.startTicks = ticks
	} else if !t.Codec.IsVideo && t.isEarlyResume(ticks) {
		t.resumeDelay = ticks - t.startTicks
	}
	t.pesCount, t.duration = t.pesCount+1, max(t.duration, ticks-t.startTicks)
	return data
}

func (s *frameSummary) addFrame(frame locatedFrame) {
	s.finalSets = s.finalSets.Merge(frame.ParameterSets)
	keepFirst := func(first *locatedFrame, isCandidate bool) {
		if isCandidate && first.lastNumber == 0 {
			*first = frame
			first.Frame = frame.Clone()
		}
	}
	keepFirst(&s.firstFrame, true)
	keepFirst(&s.firstKeyframe, frame.IsKeyframe)
	keepFirst(&s.firstCompleteKeyframe, frame.IsKeyframe && frame.ParameterSets.IsComplete(s.video.Codec))
}

// extractKeyframe returns the elementary stream bytes of the first complete keyframe, or nil if
// there are more than maxBytes.
func (s *frameSummary) extractKeyframe(source chunkSource, maxBytes int) ([]byte, error) {
	frame, isComplete := s.firstCompleteKeyframe, false
	picture := frame.GetHeaderData(nil)
	err := scanPackets(source, func(number int, packet mpegts.Packet) {
		if number > frame.lastNumber && packet.GetPID() == s.video.PID && len(picture) <= maxBytes {
			header, data := packet.SplitPES()
			ticks, found := header.GetDecodeTicks()
			isComplete = isComplete || (found && ticks != frame.DecodeTicks)
			if !isComplete {
				picture = append(picture, data...)
			}
		}
	})
	if len(picture) > maxBytes {
		return nil, err
	}
	return picture, err
}
