package mediatest

import (
	"bytes"
	"testing"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// EditFrames returns input with one PES packet per frame. It passes each frame of the track with trackIndex to
// editPayload, which omits it by setting Data to nil.
func EditFrames(t testing.TB, input []byte, trackIndex int, editPayload func(index int, payload *mpegts.Payload)) (output []byte) {
	var muxer mpegts.Muxer
	index := 0
	for _, frame := range Demultiplex(t, SplitLog(t, input)...) {
		if frame.TrackIndex == trackIndex {
			editPayload(index, &frame.Payload)
			index++
		}
		if frame.Data != nil {
			output = muxer.AppendPayload(output, frame.Payload)
		}
	}
	return output
}

// ReplaceSPS returns input, which has H.264, with the result of replace for the SPS of each keyframe.
func ReplaceSPS(t testing.TB, input []byte, replace func(pictureIndex int, sps []byte) []byte) []byte {
	sps := Demultiplex(t, SplitLog(t, input)...)[0].Format.SPS[0]
	return EditFrames(t, input, demux.VideoTrack, func(index int, payload *mpegts.Payload) {
		payload.Data = bytes.Replace(payload.Data, sps, replace(index, sps), 1)
	})
}
