package mediatest

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// Sample is a kind of MPEG-TS that encoders send. Unless its options differ, it has 8 s of H.264
// with B-frames and a keyframe every 2 s, at 25 frames per second, and AAC.
type Sample struct {
	// Warnings holds a part of each warning that the publisher gets.
	Warnings []string
	// SegmentCount and Seconds are those of its HLS playlist.
	SegmentCount int
	Seconds      float64
	// SplitIndex, if not 0, is the index of a segment that starts without a keyframe.
	SplitIndex int
	// HasProgramConfig is set if only the first AAC frame has the channel layout, which HLS does not repeat.
	HasProgramConfig bool
	// FilledTrack is "video" or "audio" if HLS adds frames to that track.
	FilledTrack string
	// FillerFrameCount is the number of those frames, if it is not 0.
	FillerFrameCount int
	// PlaysInBrowser is false for what Chromium cannot decode.
	PlaysInBrowser bool
	// HasRecoveryPoints is set if only the first segment starts at an IDR frame, which Chromium needs to join.
	HasRecoveryPoints bool

	// options are those of ffmpeg. Each "|" starts another clip, whose bytes are appended.
	options   string
	editUnits edit
	editBytes func([]byte) []byte
}

const (
	h264Options = "-map 0 -c:v libx264 -preset veryfast -g 50 -sc_threshold 0 "
	h265Options = "-map 0 -c:v libx265 -preset ultrafast -x265-params keyint=50:min-keyint=50:pools=none:log-level=error "
	aacOptions  = "-map 1 -c:a aac -aac_coder fast "
	bothOptions = h264Options + aacOptions
	// firstHalf and secondHalf join two clips with continuous timestamps.
	firstHalf, secondHalf = " -t 4 -output_ts_offset 1|", " -t 4 -output_ts_offset 5"
)

func newSample(options string, editUnits edit) Sample {
	return Sample{SegmentCount: 4, Seconds: 8, PlaysInBrowser: true, options: options, editUnits: editUnits}
}

func (s Sample) withSegments(count int, seconds float64) Sample {
	s.SegmentCount, s.Seconds = count, seconds
	return s
}

func (s Sample) withWarning(text string) Sample { s.Warnings = append(s.Warnings, text); return s }

func (s Sample) withFiller(track string) Sample { s.FilledTrack = track; return s }

// withRepeatedGroups expects the 50 pictures before a pause to be repeated count times.
func (s Sample) withRepeatedGroups(count int) Sample {
	s.FillerFrameCount = 50 * count
	return s.withFiller("video")
}

func (s Sample) withRecoveryPoints() Sample {
	s.HasRecoveryPoints = true
	return s.withWarning("only at IDR frames")
}

func (s Sample) withSplit(index int) Sample {
	s.SegmentCount, s.SplitIndex = s.SegmentCount+1, index
	return s.withWarning("cannot join until the next keyframe")
}

func (s Sample) withLateTrack(track string) Sample {
	return s.withFiller(track).withWarning("starts after the first HLS segment")
}

func (s Sample) withProgramConfig() Sample {
	s.HasProgramConfig = true
	return s.withWarning("such as 2.1")
}

func (s Sample) withoutBrowser() Sample { s.PlaysInBrowser = false; return s }

func (s Sample) withBytes(editBytes func([]byte) []byte) Sample { s.editBytes = editBytes; return s }

// Samples holds every kind by name.
var Samples = map[string]Sample{
	"regular":             newSample(bothOptions, nil),
	"video-only":          newSample(h264Options, nil),
	"audio-only":          newSample(aacOptions+"-pes_payload_size 0", nil).withSegments(11, 8),
	"open-gop":            newSample(bothOptions+"-x264-params open-gop=1:b-adapt=0", nil).withRecoveryPoints(),
	"intra-refresh":       newSample(bothOptions+"-bf 0 -intra-refresh 1", setRandomAccess(false)).withRecoveryPoints(),
	"interlaced":          newSample(bothOptions+"-flags +ildct+ilme", nil),
	"slices":              newSample(bothOptions+"-slices 4", splitFrames),
	"long-gop":            newSample(bothOptions+"-g 500 -t 24", nil).withSegments(2, 24).withWarning("no keyframe or recovery point for"),
	"constant-mux-rate":   newSample(bothOptions+"-muxrate 1M", nil),
	"h265-open-gop":       newSample(h265Options+aacOptions, nil).withWarning("H.265").withoutBrowser(),
	"mpeg2-video":         newSample("-map 0 -c:v mpeg2video -g 50 "+aacOptions, setRandomAccess(false)).withWarning("MPEG-2 video").withoutBrowser(),
	"mp2-audio":           newSample(h264Options+"-map 1 -c:a mp2", nil).withWarning("MP2").withoutBrowser(),
	"aac-main":            newSample(bothOptions+"-profile:a aac_main", nil).withWarning("profile other than LC").withoutBrowser(),
	"aac-program-config":  newSample(bothOptions+"-ch_layout 2.1", nil).withProgramConfig().withoutBrowser(),
	"two-audio-tracks":    newSample(bothOptions+"-map 1", nil),
	"two-programs":        newSample(bothOptions+"-map 0 -map 1 -program st=0:st=1 -program st=2:st=3", nil).withWarning("2 programs"),
	"network-table":       newSample(bothOptions+"-mpegts_flags nit", nil),
	"every-frame-flagged": newSample(bothOptions, setRandomAccess(true)),
	"new-resolution":      newSample(bothOptions+firstHalf+bothOptions+"-s 128x72"+secondHalf, nil),
	"new-pids":            newSample(bothOptions+firstHalf+bothOptions+"-mpegts_start_pid 512 -mpegts_pmt_start_pid 100 -tables_version 1"+secondHalf, nil),
	"new-channel-count":   newSample(bothOptions+"-ac 2"+firstHalf+bothOptions+secondHalf, nil),
	"new-sample-rate":     newSample(bothOptions+firstHalf+bothOptions+"-ar 32000"+secondHalf, nil).withSplit(3),

	"m2ts":             newSample(bothOptions, nil).withBytes(func(data []byte) []byte { return PadPackets(data, 4, 0) }),
	"204-byte-packets": newSample(bothOptions, nil).withBytes(func(data []byte) []byte { return PadPackets(data, 0, 16) }),
	"start-in-packet":  newSample(bothOptions, nil).withBytes(func(data []byte) []byte { return data[100:] }),
	"inserted-bytes": newSample(bothOptions, nil).withWarning("damaged").withBytes(func(data []byte) []byte {
		return slices.Insert(data, 200*mpegts.PacketBytes, make([]byte, 50)...)
	}),

	"start-in-gop":        newSample(bothOptions, deleteUnits(func(u unit) bool { return u.seconds < 1 })).withSegments(3, 7),
	"tables-after-frames": newSample(bothOptions, deleteUnits(func(u unit) bool { return u.header == nil && u.seconds < 3 })).withSegments(3, 8),
	"tables-once":         newSample(bothOptions, deleteUnits(func(u unit) bool { return u.header == nil && u.seconds > 0 })),
	"h264-sets-once":      newSample(bothOptions, deleteRepeatedParameterSets(mpegts.H264)).withWarning("do not repeat"),
	"h265-sets-once":      newSample(h265Options+aacOptions, deleteRepeatedParameterSets(mpegts.H265)).withWarning("H.265").withWarning("do not repeat").withoutBrowser(),
	"new-pps-once":        newSample(h264Options+firstHalf+h264Options+"-crf 35"+secondHalf, deleteRepeatedParameterSets(mpegts.H264)).withWarning("do not repeat"),
	"sets-in-own-pes":     newSample(bothOptions, separateParameterSets),
	"two-frames-per-pes":  newSample(bothOptions+"-bf 0", joinFramePairs),
	"frame-in-three-pes":  newSample(bothOptions, splitFrames),
	"unaligned-pes":       newSample(bothOptions+"-bf 0", moveFrameEnds),

	"timestamp-wrap":    newSample(bothOptions+"-output_ts_offset 95439", nil),
	"early-frames":      newSample(bothOptions+"-bf 0", shiftTimestamps(-3690, func(u unit) bool { return u.pid == videoPID && int(u.seconds*25+0.5)%50 == 10 })),
	"jump-ahead-in-gop": newSample(bothOptions, shiftTimestamps(3600*mpegts.ClockRate, func(u unit) bool { return u.seconds >= 3 })),
	"step-back-in-gop":  newSample(bothOptions+"-bf 0", shiftTimestamps(-mpegts.ClockRate*8/10, func(u unit) bool { return u.seconds >= 3 })),
	"one-frame-ahead":   newSample(bothOptions+"-bf 0", shiftTimestamps(5*mpegts.ClockRate, func(u unit) bool { return u.pid == videoPID && int(u.seconds*25+0.5) == 70 })),
	"jump-back-in-gop":  newSample(bothOptions, shiftTimestamps(-3*mpegts.ClockRate, func(u unit) bool { return u.seconds >= 3 })),

	"video-pauses":             newSample(bothOptions+"-t 18", deleteInterval(videoPID, 4, 16)).withSegments(6, 18).withRepeatedGroups(7),
	"video-pauses-in-gop":      newSample(bothOptions+"-t 22 -bf 0 -vf select=not(between(t\\,3\\,15)) -fps_mode passthrough", nil).withSegments(8, 22).withFiller("video"),
	"video-pauses-in-b-frames": newSample(bothOptions+"-t 22 -vf select=not(between(t\\,3\\,15)) -fps_mode passthrough", nil).withSegments(8, 22).withFiller("video"),
	"h265-pauses-after-idr":    newSample(h265Options+aacOptions+"-t 22 -vf select=not(between(t\\,1\\,15)) -fps_mode passthrough", nil).withSegments(7, 22).withFiller("video").withWarning("H.265").withoutBrowser(),
	"h265-pauses-in-open-gop":  newSample(h265Options+aacOptions+"-t 22 -vf select=not(between(t\\,3\\,15)) -fps_mode passthrough", nil).withSegments(8, 22).withFiller("video").withWarning("H.265").withoutBrowser(),
	"sets-once-and-pause":      newSample(bothOptions+"-t 22 -bf 0 -vf select=not(between(t\\,3\\,15)) -fps_mode passthrough", deleteRepeatedParameterSets(mpegts.H264)).withSegments(8, 22).withFiller("video").withWarning("do not repeat"),
	"video-only-pauses":        newSample(h264Options+"-t 20 -vf select=not(between(t\\,5\\,17)) -fps_mode passthrough", nil).withSegments(4, 20).withWarning("no keyframe or recovery point for"),
	"video-ends-early":         newSample(bothOptions, deleteInterval(videoPID, 4, 9)).withSegments(3, 8).withRepeatedGroups(3),
	"audio-pauses":             newSample(bothOptions, deleteInterval(audioPID, 1, 7)).withFiller("audio"),
	"late-declared-audio":      newSample(bothOptions+"-ac 6", deleteInterval(audioPID, -1, 5)).withLateTrack("audio"),
	"late-declared-video":      newSample(bothOptions, deleteInterval(videoPID, -1, 4)).withSegments(2, 8),
	"late-undeclared-audio":    newSample(h264Options+firstHalf+bothOptions+"-ac 2 -tables_version 1"+secondHalf, nil).withLateTrack("audio"),
	"late-undeclared-video":    newSample(aacOptions+"-streamid 0:257 -pes_payload_size 0"+firstHalf+bothOptions+"-tables_version 1"+secondHalf, nil).withSegments(7, 8).withLateTrack("video"),
	"late-video-in-gop":        newSample(aacOptions+"-streamid 0:257 -pes_payload_size 0"+firstHalf+bothOptions+"-tables_version 1"+secondHalf+" -t 6", deleteInterval(videoPID, 0, 4.2)).withSegments(7, 10).withLateTrack("video"),
	"audio-25-ms-early":        newSample(aacOptions+"-streamid 0:257 -t 0.025 -output_ts_offset 0.95|"+bothOptions+"-tables_version 1 -output_ts_offset 1", nil),
}

func setRandomAccess(isSet bool) edit {
	return editVideo(func(_ int, frame unit, _ *unit) []unit {
		frame.isRandomAccess = isSet
		return []unit{frame}
	})
}

var (
	// splitFrames continues each frame in a PES packet with its timestamps, and then in one without.
	splitFrames = editVideo(func(_ int, frame unit, _ *unit) []unit {
		third := len(frame.data) / 3
		return []unit{
			{videoPID, frame.isRandomAccess, frame.header, frame.data[:third], 0},
			{videoPID, false, frame.header, frame.data[third : 2*third], 0},
			{videoPID, false, []byte{0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0}, frame.data[2*third:], 0},
		}
	})
	separateParameterSets = editVideo(func(_ int, frame unit, _ *unit) []unit {
		index := bytes.Index(frame.data, []byte{0, 0, 1, 0x65})
		if index < 0 {
			return []unit{frame}
		}
		return []unit{{videoPID, false, frame.header, frame.data[:index], 0}, {videoPID, true, frame.header, frame.data[index:], 0}}
	})
	joinFramePairs = editVideo(func(index int, frame unit, previous *unit) []unit {
		if index%2 == 0 {
			return []unit{frame}
		}
		previous.data = append(previous.data, frame.data...)
		return nil
	})
	// moveFrameEnds starts each PES packet with the last third of the previous frame.
	moveFrameEnds = editVideo(func(index int, frame unit, previous *unit) []unit {
		if index > 0 {
			end := len(previous.data) * 2 / 3
			previous.data, frame.data = previous.data[:end], slices.Concat(previous.data[end:], frame.data)
		}
		return []unit{frame}
	})
)

// clips maps ffmpeg options to a function that encodes them once.
var clips sync.Map

func encodeClip(t testing.TB, options string) []byte {
	arguments := fmt.Sprintf("-v error -filter_threads 1 %s -f mpegts -", options)
	encode, _ := clips.LoadOrStore(options, sync.OnceValues(exec.Command(testenv.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...).Output))
	clip, err := encode.(func() ([]byte, error))()
	require.NoError(t, err, "ffmpeg %s", arguments)
	return clip
}

// Encode returns the bytes of the sample.
func (s Sample) Encode(t testing.TB) (data []byte) {
	for options := range strings.SplitSeq(s.options, "|") {
		data = append(data, encodeClip(t, "-f lavfi -i testsrc2=size=160x96:rate=25 -f lavfi -i sine=r=48000 -t 8 -threads 1 "+options)...)
	}
	if s.editUnits != nil {
		data = encodeUnits(s.editUnits(parseUnits(data)))
	}
	if s.editBytes != nil {
		data = s.editBytes(data)
	}
	return data
}
