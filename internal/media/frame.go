package media

import "github.com/covey-live/baton/internal/media/mpegts"

// NALKind is mpegts.NALKind.
type NALKind = mpegts.NALKind

// The kinds of package mpegts.
const (
	NALVideoParameters    = mpegts.NALVideoParameters
	NALSequenceParameters = mpegts.NALSequenceParameters
	NALPictureParameters  = mpegts.NALPictureParameters
	NALDelimiter          = mpegts.NALDelimiter
	NALKeyframeSlice      = mpegts.NALKeyframeSlice
	NALSlice              = mpegts.NALSlice
	NALOther              = mpegts.NALOther
)

// ClassifyNAL is mpegts.ClassifyNAL.
var ClassifyNAL = mpegts.ClassifyNAL
