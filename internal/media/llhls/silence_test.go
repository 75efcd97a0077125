package llhls

import (
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
)

// listTrackFragments returns the fragments of the track with trackIndex in the parts of listed.
func listTrackFragments(t *testing.T, listed segment, trackIndex int) (tracks []*fmp4.PartTrack) {
	for _, next := range listed.parts {
		var fragments fmp4.Parts
		require.NoError(t, fragments.Unmarshal(next.data))
		tracks = append(tracks, slices.DeleteFunc(fragments[0].Tracks, func(track *fmp4.PartTrack) bool { return track.ID != trackIndex+1 })...)
	}
	return tracks
}

func TestPauseOfTheAudioLeavesNoGapInItsTrack(t *testing.T) {
	const frameSampleCount = 1024
	input := mediatest.Samples["audio-pauses"].Encode(t)
	chunks := mediatest.SplitLog(t, input)
	segments := packageChunks(t, chunks, hls.Sequence{})
	file, end := slices.Clone(segments[0].init.data), listTrackFragments(t, segments[0], demux.FirstAudioTrack)[0].BaseTime
	for _, listed := range segments {
		tracks := listTrackFragments(t, listed, demux.FirstAudioTrack)
		require.NotEmpty(t, tracks, "a segment has no audio: %d", listed.Media)
		for _, track := range tracks {
			require.InDelta(t, end, track.BaseTime, frameSampleCount/2)
			end = track.BaseTime
			for _, sample := range track.Samples {
				require.InDelta(t, frameSampleCount, sample.Duration, frameSampleCount/2)
				end += uint64(sample.Duration)
			}
		}
		for _, next := range listed.parts {
			file = append(file, next.data...)
		}
	}
	complete, actual := mediatest.HashDecodedFrames(t, mediatest.Samples["regular"].Encode(t)), mediatest.HashDecodedFrames(t, file)
	require.Equal(t, complete[0], actual[0])
	require.InDelta(t, len(complete[1]), len(actual[1]), 1)

	// A node that starts in the pause, with its format, has the same files from its second segment on.
	start := slices.IndexFunc(chunks, func(chunk protocol.Chunk) bool { return chunk.Offset == segments[1].mark.Offset })
	late := &packager{first: hls.Segment{Start: chunks[start].Offset, Sequence: segments[1].Sequence}}
	late.latestFormats[demux.FirstAudioTrack] = segments[1].init.audio.getFormat()
	require.Equal(t, segments[2:], runPackager(t, late, chunks[start:])[1:])
}

func TestSilenceReplacesNoAudioThatKeepsArriving(t *testing.T) {
	const partTicks, frameTicks = mpegts.ClockRate / 5, 1920
	for name, arrival := range map[string]struct{ lagTicks, intervalTicks int64 }{
		"audio behind the video": {3 * mpegts.ClockRate, 4 * partTicks},
		"audio before the video": {-3 * mpegts.ClockRate, 4 * partTicks},
		"large PES packets":      {0, 2 * mpegts.ClockRate},
	} {
		t.Run(name, func(t *testing.T) {
			var filler silenceFiller
			format, audioTicks := defaultAAC.getFormat(), int64(0)
			filler.start(0, true)
			for videoTicks := int64(partTicks); videoTicks < 20*mpegts.ClockRate; videoTicks += partTicks {
				var frames []*demux.Frame
				for ; videoTicks%arrival.intervalTicks == 0 && audioTicks < videoTicks-arrival.lagTicks; audioTicks += frameTicks {
					frames = append(frames, &demux.Frame{Payload: mpegts.Payload{TrackIndex: demux.FirstAudioTrack, DecodeTicks: audioTicks}, Format: format, DurationTicks: frameTicks})
				}
				require.Equal(t, frames, filler.fillPart(frames, format, videoTicks))
			}
		})
	}
}

func TestSilenceOmitsTheAudioThatAMuxerHeldDuringThePause(t *testing.T) {
	var filler silenceFiller
	format := demux.NewOpusFormat(2)
	filler.start(0, false)
	require.Len(t, filler.fillPart(nil, format, hls.MinAudioGapTicks+mpegts.ClockRate), 50)
	newFrame := func(ticks int64) *demux.Frame {
		return &demux.Frame{Payload: mpegts.Payload{TrackIndex: demux.FirstAudioTrack, DecodeTicks: ticks}, Format: format, DurationTicks: mpegts.ClockRate / 50}
	}
	held, resumed := newFrame(0), newFrame(2*mpegts.ClockRate)
	filled := filler.fillPart([]*demux.Frame{held, resumed}, format, 2*mpegts.ClockRate)
	require.Len(t, filled, 51)
	require.EqualValues(t, mpegts.ClockRate, filled[0].DecodeTicks)
	require.Same(t, resumed, filled[50])
}

func TestKnownIssuePauseOfTheVideoLeavesAGapInItsTrack(t *testing.T) {
	knownissue.ExpectFailure(t, "K986", "a segment has no video")
	for _, listed := range packageChunks(t, mediatest.SplitLog(t, mediatest.Samples["video-pauses"].Encode(t)), hls.Sequence{}) {
		require.NotEmpty(t, listTrackFragments(t, listed, demux.VideoTrack), "a segment has no video: %d", listed.Media)
	}
}

func TestKnownIssueNodesDifferAfterAnAssumedAudioFormat(t *testing.T) {
	knownissue.ExpectFailure(t, "K986", "a segment has two names")
	chunks := mediatest.SplitLog(t, mediatest.Samples["regular"].Encode(t))
	segments := packageChunks(t, chunks, hls.Sequence{})
	// Both nodes start at the second segment, in a pause of the mono audio that ends within the third.
	pauseEnd := (segments[2].mark.Offset + segments[3].mark.Offset) / 2
	getLastFile := func(format *demux.Format) File {
		var demuxer demux.Demuxer
		p := &packager{first: hls.Segment{Start: segments[1].mark.Offset, Sequence: segments[1].Sequence}}
		p.latestFormats[demux.FirstAudioTrack] = format
		for _, chunk := range chunks {
			var frames []demux.Frame
			require.NoError(t, demuxer.AddChunk(chunk, mediatest.CollectFrames(&frames)))
			for _, frame := range frames {
				if chunk.Offset >= segments[1].mark.Offset && (frame.IsMainTrack() || chunk.Offset >= pauseEnd) {
					require.NoError(t, p.addFrame(&frame))
				}
			}
		}
		require.Len(t, p.segments, 3)
		return p.segments[2].describeFile(PartFile, 0)
	}
	require.Equal(t, getLastFile(segments[0].init.audio.getFormat()), getLastFile(nil), "a segment has two names")
}
