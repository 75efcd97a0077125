package llhls

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/internal/media/mpegts"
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

// requireStoredAudio requires that segments have each audio frame of chunks. It returns the count of their other frames.
func requireStoredAudio(t *testing.T, chunks []protocol.Chunk, segments []segment) (addedCount int) {
	stored := slices.DeleteFunc(mediatest.Demultiplex(t, chunks...), func(frame demux.Frame) bool { return frame.TrackIndex != demux.FirstAudioTrack })
	for _, listed := range segments {
		for _, track := range listTrackFragments(t, listed, demux.FirstAudioTrack) {
			for _, sample := range track.Samples {
				if len(stored) > 0 && bytes.Equal(stored[0].Units[0], sample.Payload) {
					stored = stored[1:]
				} else {
					addedCount++
				}
			}
		}
	}
	require.Zero(t, len(stored), "the count of omitted audio frames")
	return addedCount
}

func TestPauseOfTheAudioLeavesNoGapInItsTrack(t *testing.T) {
	const frameSampleCount = 1024
	input := mediatest.Samples["audio-pauses"].Encode(t)
	segments := packageChunks(t, mediatest.SplitLog(t, input), hls.Sequence{})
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
}

func TestSilenceReplacesNoAudioThatKeepsArriving(t *testing.T) {
	for name, arrival := range map[string]struct{ delay, batchSeconds float64 }{
		"audio behind the video": {3, 0.8},
		"audio before the video": {-3, 0.8},
		"large PES packets":      {0, 2.5},
	} {
		t.Run(name, func(t *testing.T) {
			chunks := encoder{seconds: 20, frameRate: 25, keyframeSeconds: 2, audioDelay: arrival.delay, batchSeconds: arrival.batchSeconds}.encodeLog(t)
			require.LessOrEqual(t, requireStoredAudio(t, chunks, packageChunks(t, chunks, hls.Sequence{})), 1)
		})
	}
}

func TestSilenceOmitsTheAudioThatAMuxerHeldDuringThePause(t *testing.T) {
	var queue audioQueue
	formats := mp4.Formats{new(demux.Format), demux.NewOpusFormat(2)}
	require.Len(t, queue.takePart(formats, 0, mpegts.ClockRate), 50)
	newFrame := func(ticks int64) *demux.Frame {
		return &demux.Frame{Payload: mpegts.Payload{TrackIndex: demux.FirstAudioTrack, DecodeTicks: ticks, Data: []byte{1}}, Format: formats[demux.FirstAudioTrack], DurationTicks: mpegts.ClockRate / 50}
	}
	held, resumed := newFrame(0), newFrame(2*mpegts.ClockRate)
	queue.addFrame(held)
	queue.addFrame(resumed)
	filled := queue.takePart(formats, mpegts.ClockRate, getEndTicks(resumed))
	require.Len(t, filled, 51)
	require.EqualValues(t, mpegts.ClockRate, filled[0].DecodeTicks)
	require.Equal(t, resumed.Data, filled[50].Data)
}

func TestSmallAudioGapsDoNotAddUp(t *testing.T) {
	countAudioFrames := func(input []byte) (frameCount int) {
		for _, listed := range packageChunks(t, mediatest.SplitLog(t, input), hls.Sequence{}) {
			for _, track := range listTrackFragments(t, listed, demux.FirstAudioTrack) {
				frameCount += len(track.Samples)
			}
		}
		return frameCount
	}
	input := mediatest.Samples["regular"].Encode(t)
	edited := mediatest.EditFrames(t, input, demux.FirstAudioTrack, func(index int, payload *mpegts.Payload) {
		if index%20 == 10 && index < 300 { // The grid corrects an error within 3 s.
			payload.Data = nil
		}
	})
	require.InDelta(t, countAudioFrames(input), countAudioFrames(edited), 2)
}
