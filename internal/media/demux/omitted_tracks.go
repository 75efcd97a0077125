package demux

import (
	"fmt"
	"slices"
	"strings"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// OmittedTracks lists the tracks of which an output has omitted a frame, because it cannot carry that. The zero value is empty.
type OmittedTracks struct{ tracks []omittedTrack }

type omittedTrack struct {
	index int
	codec mpegts.Codec
	// lacksHeader is set for a codec that is omitted only until its SPS or ProgramConfig.
	lacksHeader bool
}

// AddFrame reports whether the list has grown.
func (o *OmittedTracks) AddFrame(frame *Frame) (isNew bool) {
	format := frame.Format
	track := omittedTrack{frame.TrackIndex, format.Codec, !format.IsDescribed() && frame.Units != nil}
	if slices.Contains(o.tracks, track) {
		return false
	}
	o.tracks = append(o.tracks, track)
	return true
}

// String returns a text such as "audio 1 (MP2), audio 2 (AAC)", in which each kind counts from 1.
func (o *OmittedTracks) String() string {
	var names []string
	for _, track := range o.tracks {
		name, missing := fmt.Sprint("audio ", track.index), "its channel layout"
		if track.index == VideoTrack {
			name, missing = "video 1", "a valid SPS"
		}
		codec := track.codec.Name
		if track.lacksHeader {
			codec += " without " + missing
		}
		names = append(names, name+" ("+codec+")")
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}
