package check

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/promisecheck/history"
)

const (
	pictureInterval = 40 * time.Millisecond
	// Each session of a videoFixture lasts 12 s, and each picture with its audio takes pictureBytes of the stream.
	sessionPictureCount, pictureBytes = 300, 1000
)

// videoFixture is a correct record of two sessions, from 1 s to 13 s and from 13.5 s to 25.5 s.
type videoFixture struct {
	*history.Video
	stream               *history.Stream
	srt, rtmp, hls, file *history.Output
}

// newVideoFixture cuts the uplink of a live-first stream from 4 s to 8.5 s. Its live readers skip from picture 70 to 200.
func newVideoFixture(isLiveFirst bool) *videoFixture {
	f := &videoFixture{Video: &history.Video{IsLiveFirst: isLiveFirst, Recording: &history.Output{IsComplete: true}}}
	f.stream = &history.Stream{Name: "video", Video: f.Video, Reads: []*history.Read{{}}}
	f.addSession(1, toTime(1))
	f.addSession(2, toTime(13.5))
	f.srt, f.rtmp, f.hls, f.file = f.addOutput(history.SRT), f.addOutput(history.RTMP), f.addOutput(history.HLS), f.addOutput(history.MP4)
	f.srt.Start = toTime(1.3)
	f.file.Offset, f.file.EndOffset, f.file.CommittedOffset = 30*pictureBytes, 120*pictureBytes, 110*pictureBytes
	removeFrames(f.file, 120, 2*sessionPictureCount)
	removeFrames(f.file, 0, 50)
	f.Files = []history.File{{Name: "part", Node: "ams/1", Checksum: 1}, {Name: "part", Node: "mil/1", Checksum: 1}}
	f.Outputs = append(f.Outputs, &history.Output{Kind: history.HLS, Interval: newInterval(0.5, 0.6), Failure: history.Failure{Code: "not_found"}})
	if isLiveFirst {
		f.UplinkOutages = []history.Interval{newInterval(4, 8.5)}
		skipFrames(f.srt, 70, 200)
		skipFrames(f.rtmp, 70, 200)
	}
	return f
}

// addSession records each frame 0.2 s after its write.
func (f *videoFixture) addSession(contentSeed uint32, start history.Time) {
	session := &history.VideoSession{ContentSeed: contentSeed, Interval: history.Interval{Start: start, End: start + sessionPictureCount*pictureInterval}}
	picture, audio := history.FrameID{ContentSeed: contentSeed}, history.FrameID{ContentSeed: contentSeed, IsAudio: true}
	startTicks := int64(len(f.Sessions)) * (sessionPictureCount + 1) * history.VideoFrameTicks
	for picture.Index < sessionPictureCount {
		at, offset := start+time.Duration(picture.Index)*pictureInterval, int64(len(f.Sessions)*sessionPictureCount+picture.Index)*pictureBytes
		session.WriteTimes = append(session.WriteTimes, at)
		f.stream.Reads[0].Ranges = append(f.stream.Reads[0].Ranges, history.Range{Offset: offset, Length: pictureBytes})
		ids := []history.FrameID{picture}
		for picture.Index++; audio.GetTicks() < picture.GetTicks(); audio.Index++ {
			ids = append(ids, audio)
		}
		for _, id := range ids {
			frame := history.DescribeFrame(id.GenerateFrame(), id.IsAudio)
			frame.At, frame.Offset, frame.EndOffset = at+toTime(0.2), offset, offset+pictureBytes
			frame.DecodeTicks, frame.PresentationTicks = startTicks+id.GetTicks(), startTicks+id.GetTicks()
			f.Recording.Frames = append(f.Recording.Frames, frame)
		}
	}
	f.Sessions = append(f.Sessions, session)
}

func (f *videoFixture) addOutput(kind history.OutputKind) *history.Output {
	added := &history.Output{Kind: kind, Nodes: []string{"ams/1"}, Interval: newInterval(0.9, 26), Frames: slices.Clone(f.Recording.Frames), IsComplete: true}
	f.Outputs = append(f.Outputs, added)
	return added
}

// removeFrames removes the pictures from startIndex to endIndex, counted across sessions, with their audio.
func removeFrames(o *history.Output, startIndex, endIndex int64) {
	o.Frames = slices.DeleteFunc(o.Frames, func(frame history.Frame) bool {
		return startIndex*pictureBytes <= frame.Offset && frame.Offset < endIndex*pictureBytes
	})
}

// skipFrames is removeFrames without a jump in the timestamps.
func skipFrames(o *history.Output, startIndex, endIndex int64) {
	removeFrames(o, startIndex, endIndex)
	changeFrames(o, endIndex, func(frame *history.Frame) { shiftFrame(frame, (startIndex-endIndex)*history.VideoFrameTicks) })
}

func changeFrames(o *history.Output, startIndex int64, change func(*history.Frame)) {
	for index := range o.Frames {
		if o.Frames[index].Offset >= startIndex*pictureBytes {
			change(&o.Frames[index])
		}
	}
}

func shiftFrame(frame *history.Frame, ticks int64) {
	frame.DecodeTicks, frame.PresentationTicks = frame.DecodeTicks+ticks, frame.PresentationTicks+ticks
}

func delayFrames(o *history.Output, startIndex int64, seconds float64) {
	changeFrames(o, startIndex, func(frame *history.Frame) { frame.At += toTime(seconds) })
}

func (f *videoFixture) listViolations(faults ...history.Fault) map[string][]string {
	record := newFixture().History
	record.Streams["video"], record.Faults = f.stream, faults
	return CheckHistory(record, true).Violations
}

// videoCorruptions holds changes to a videoFixture, each with a rule that it violates.
var videoCorruptions = []struct {
	name, expectedRule string
	isLiveFirst        bool
	corrupt            func(*videoFixture)
}{
	{"the agent fails", "agent_succeeds", false, func(f *videoFixture) { f.PublishError = "exit status 1" }},
	{"the forwarder fails", "forward_succeeds", false, func(f *videoFixture) { f.ForwardError = "exit status 1" }},
	{"the recording fails", "stream_is_readable", false, func(f *videoFixture) { f.Recording.IsComplete = false }},
	{"the recording has a gap", "recording_matches_input", false, func(f *videoFixture) { removeFrames(f.Recording, 70, 100) }},
	{"the recording is short", "recording_matches_input", false, func(f *videoFixture) { removeFrames(f.Recording, 599, 600) }},
	{"a file is malformed", "reply_is_well_formed", false, func(f *videoFixture) { f.file.FormatError = "invalid box" }},

	{"a frame has other bytes", "output_matches_input", false, func(f *videoFixture) { f.srt.Frames[9].Checksum++ }},
	{"a frame has no label", "output_matches_input", false, func(f *videoFixture) { f.srt.Frames[9].ContentSeed = 0 }},
	{"a frame is truncated", "output_matches_input", false, func(f *videoFixture) {
		frame := &f.file.Frames[0]
		frame.Length, frame.Checksum = 100, history.ComputeChecksum(frame.GenerateFrame()[:100])
	}},
	{"the recording lacks the end of a killed session", "output_is_committed", false, func(f *videoFixture) { removeFrames(f.Recording, 290, 300) }},
	{"HLS has a remainder", "output_is_committed", true, func(f *videoFixture) { removeFrames(f.Recording, 290, 300) }},

	{"a reader starts within a GOP", "output_starts_at_keyframe", false, func(f *videoFixture) { removeFrames(f.rtmp, 0, 1) }},
	{"a picture repeats", "output_has_no_gap", true, func(f *videoFixture) { f.rtmp.Frames = slices.Insert(f.rtmp.Frames, 0, f.rtmp.Frames[0]) }},
	{"an audio frame is missing", "output_has_no_gap", true, func(f *videoFixture) { f.rtmp.Frames = slices.Delete(f.rtmp.Frames, 2, 3) }},
	{"a reader skips although it keeps up", "output_has_no_gap", false, func(f *videoFixture) { skipFrames(f.rtmp, 70, 100) }},
	{"a skip ends within a GOP", "output_has_no_gap", true, func(f *videoFixture) { skipFrames(f.rtmp, 10, 20) }},
	{"HLS skips", "output_has_no_gap", true, func(f *videoFixture) { removeFrames(f.hls, 70, 200) }},
	{"HLS omits the end of a session", "output_has_no_gap", false, func(f *videoFixture) { removeFrames(f.hls, 299, 300) }},
	{"the audio stops", "output_has_its_audio", false, func(f *videoFixture) {
		f.hls.Frames = slices.DeleteFunc(f.hls.Frames, func(frame history.Frame) bool { return frame.IsAudio && frame.At > toTime(20) })
	}},

	{"the time jumps within a session", "output_times_are_continuous", false, func(f *videoFixture) {
		changeFrames(f.hls, 70, func(frame *history.Frame) { shiftFrame(frame, 900) })
	}},
	{"the pause between sessions remains", "output_times_are_continuous", false, func(f *videoFixture) {
		changeFrames(f.srt, 300, func(frame *history.Frame) { shiftFrame(frame, history.TicksPerSecond/2) })
	}},
	{"the jump of a skip remains", "output_times_are_continuous", true, func(f *videoFixture) { removeFrames(f.srt, 320, 350) }},
	{"the audio is late", "output_tracks_are_in_sync", false, func(f *videoFixture) {
		changeFrames(f.file, 0, func(frame *history.Frame) {
			if frame.IsAudio {
				shiftFrame(frame, 900)
			}
		})
	}},

	{"two nodes serve other bytes", "file_never_changes", false, func(f *videoFixture) { f.Files[1].Checksum++ }},
	{"a file lacks its last picture", "file_covers_its_range", false, func(f *videoFixture) { removeFrames(f.file, 119, 120) }},
	{"a file lacks its first GOP", "file_covers_its_range", false, func(f *videoFixture) { removeFrames(f.file, 50, 100) }},
	{"a file is empty", "file_covers_its_range", false, func(f *videoFixture) { f.file.Frames = nil }},
	{"a marked file lacks committed pictures", "file_covers_its_range", false, func(f *videoFixture) {
		f.file.IsMarkedIncomplete = true
		removeFrames(f.file, 109, 120)
	}},
	{"a file starts early", "file_stays_in_its_range", false, func(f *videoFixture) { f.file.Offset = 51 * pictureBytes }},
	{"a file ends late", "file_stays_in_its_range", false, func(f *videoFixture) { f.file.EndOffset = 119 * pictureBytes }},
	{"a range with a keyframe is refused", "output_error_has_cause", false, func(f *videoFixture) { f.file.IsComplete, f.file.Code = false, "bad_request" }},
	{"a stream that exists is not found", "output_error_has_cause", false, func(f *videoFixture) { f.hls.IsComplete, f.hls.Code = false, "not_found" }},
	{"a playlist ends early", "output_reaches_the_end", false, func(f *videoFixture) { removeFrames(f.hls, 599, 600) }},

	{"a node closes a reader early", "output_closes_only_at_the_end", false, func(f *videoFixture) { removeFrames(f.srt, 599, 600) }},
	{"a node refuses a reader", "output_closes_only_at_the_end", false, func(f *videoFixture) { f.srt.Frames, f.srt.IsComplete, f.srt.End = nil, false, toTime(1.4) }},
	{"a reader falls behind", "output_keeps_up", false, func(f *videoFixture) { delayFrames(f.hls, 100, 3) }},
	{"a reader gets nothing", "output_keeps_up", false, func(f *videoFixture) { f.rtmp.Frames, f.rtmp.IsComplete = nil, false }},
	{"a live reader falls behind", "live_reader_keeps_up", true, func(f *videoFixture) { delayFrames(f.srt, 400, 3) }},
	{"a live reader stays behind after an outage", "live_reader_returns", true, func(f *videoFixture) { delayFrames(f.srt, 200, 1.5) }},
}

func TestCorrectVideoHasNoViolation(t *testing.T) {
	testedRules := map[string]bool{}
	for _, test := range videoCorruptions {
		testedRules[test.expectedRule] = true
	}
	for _, isLiveFirst := range []bool{false, true} {
		report := &Report{map[string][]string{}, map[string]int{}, map[string]int{}, map[string][]history.Time{}}
		newStream(&history.History{}, newVideoFixture(isLiveFirst).stream, report).checkVideo(true)
		require.Empty(t, report.Violations)
		for rule := range report.CaseCounts {
			require.Contains(t, testedRules, rule)
		}
	}
}

func TestEachVideoRuleDetectsItsViolations(t *testing.T) {
	for _, test := range videoCorruptions {
		t.Run(test.name, func(t *testing.T) {
			f := newVideoFixture(test.isLiveFirst)
			test.corrupt(f)
			require.Contains(t, f.listViolations(), test.expectedRule)
		})
	}
}

func TestReaderOfAPausedNodeMaySkip(t *testing.T) {
	f := newVideoFixture(false)
	removeFrames(f.srt, 70, 200)
	require.Empty(t, f.listViolations(history.Fault{Interval: newInterval(4, 9), Kind: "pause", Nodes: f.srt.Nodes, IsSiteOutage: true}))
	require.Contains(t, f.listViolations(), "output_keeps_up")
}
