package media

import (
	"fmt"

	"github.com/covey-live/baton/internal/media/mpegts"
)

// warnings tells the publisher once about each kind of defect in its input.
type warnings struct {
	warn func(text string)
	// isReported is keyed by format.
	isReported map[string]bool
}

func (w warnings) reportOnce(format string, arguments ...any) {
	if !w.isReported[format] {
		w.isReported[format] = true
		w.warn(fmt.Sprintf(format, arguments...))
	}
}

// checkProgram reports what players cannot play of program.
func (w warnings) checkProgram(program *mpegts.Program) {
	if program.ProgramCount > 1 {
		w.reportOnce("the input has %d programs; HLS segments start at the keyframes of the first, and players play only that one", program.ProgramCount)
	}
	if len(program.Tracks) == 0 {
		w.reportOnce("the MPEG-TS program has no video or audio track of a known stream type; it is stored, but HLS cannot serve it")
	}
	if video := mpegts.FindTrack(program.Tracks, true).Codec; video != (mpegts.Codec{}) && video != mpegts.H264 {
		w.reportOnce("the video codec is %s; it is stored, but many HLS players need H.264", video.Name)
	}
	if audio := mpegts.FindTrack(program.Tracks, false).Codec; audio != (mpegts.Codec{}) && audio != mpegts.AAC {
		w.reportOnce("the audio codec is %s; it is stored, but many HLS players need AAC", audio.Name)
	}
}
