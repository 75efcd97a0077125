package mediatest

import (
	"testing"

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
