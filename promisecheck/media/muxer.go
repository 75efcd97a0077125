// Package media writes the frames of package history as MPEG-TS, and finds them in MPEG-TS and MP4.
package media

import (
	"bytes"
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"github.com/covey-live/baton/promisecheck/history"
)

// parameterSets describe 640x360 pictures of the baseline profile.
var parameterSets = [][]byte{
	[]byte("\x67\x42\xc0\x1e\xd9\x00\xa0\x2f\xf9\x70\x11\x00\x00\x03\x00\x01\x00\x00\x03\x00\x32\x0f\x16\x2e\x48"),
	[]byte("\x68\xcb\x83\xcb\x20"),
}

// Muxer produces the input of one session.
type Muxer struct {
	output       bytes.Buffer
	writer       mpegts.Writer
	startTicks   int64
	video, audio history.FrameID
}

// NewMuxer returns a Muxer whose first picture has the decode time startTicks.
func NewMuxer(contentSeed uint32, startTicks int64) (*Muxer, error) {
	m := &Muxer{startTicks: startTicks, video: history.FrameID{ContentSeed: contentSeed}, audio: history.FrameID{ContentSeed: contentSeed, IsAudio: true}}
	audioConfig := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48_000, ChannelConfig: 2}
	m.writer = mpegts.Writer{W: &m.output, Tracks: []*mpegts.Track{{Codec: &codecs.H264{}}, {Codec: &codecs.MPEG4Audio{Config: audioConfig}}}}
	return m, m.writer.Initialize()
}

// MuxNextPicture returns the next picture, and the audio that starts during it. The result is valid until the next call.
func (m *Muxer) MuxNextPicture() ([]byte, error) {
	m.output.Reset()
	units := [][]byte{m.video.GenerateFrame()}
	if m.video.IsKeyframe() {
		units = [][]byte{parameterSets[0], parameterSets[1], units[0]}
	}
	ticks := m.startTicks + m.video.GetTicks()
	err := m.writer.WriteH264(m.writer.Tracks[0], (ticks+history.PresentationDelayTicks)%history.TickModulus, ticks%history.TickModulus, units)
	for m.video.Index++; m.audio.GetTicks() < m.video.GetTicks(); m.audio.Index++ {
		ticks = m.startTicks + m.audio.GetTicks() + history.PresentationDelayTicks
		err = errors.Join(err, m.writer.WriteMPEG4Audio(m.writer.Tracks[1], ticks%history.TickModulus, [][]byte{m.audio.GenerateFrame()}))
	}
	return m.output.Bytes(), err
}
