package llhls

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// interval is a range of seconds.
type interval struct{ start, end float64 }

func (i interval) containsTime(seconds float64) bool { return seconds >= i.start && seconds < i.end }

// encoder describes a session. Its pictures cannot be decoded.
type encoder struct {
	seconds float64
	// frameRate is 0 without video, and batchSeconds, the duration of an audio PES packet, is 0 without audio.
	frameRate, batchSeconds float64
	keyframeSeconds         float64
	// sceneCutRate and dropRate are the fractions of the pictures that are further keyframes, and that start a run of dropped ones.
	sceneCutRate, dropRate float64
	// audioDelay is how much later the muxer writes the audio than the video of the same time.
	audioDelay             float64
	audioPause, videoPause interval
	// paddingBytes are added to each picture.
	paddingBytes int
	// omitsSets keeps the parameter sets out of all but the first keyframe.
	omitsSets bool
	isMono    bool
}

func drawEncoder(random *rand.Rand) encoder {
	draw := func(values ...float64) float64 { return values[random.IntN(len(values))] }
	drawPause := func() interval {
		start := 5 + 20*random.Float64()
		return interval{start, start + draw(0, 0, 0, 0.3, 1.5, 5, 19)}
	}
	e := encoder{
		seconds: 45 + 3*random.Float64(), frameRate: draw(0, 1, 5, 8, 12, 12.5, 24000.0/1001, 25, 25, 30000.0/1001, 30, 60), batchSeconds: draw(0, 0.02, 0.02, 0.35, 0.35, 0.7, 2.5),
		keyframeSeconds: draw(0.5, 1, 2, 2, 2.5, 6, 10), sceneCutRate: draw(0, 0, 0.01), dropRate: draw(0, 0.01), audioDelay: draw(0, 0, 0, 0.5, 3, -0.5, -2),
	}
	e.omitsSets, e.audioDelay = e.keyframeSeconds == 2.5, min(e.audioDelay, 3.5-e.batchSeconds)
	switch {
	case e.frameRate == 0:
		e.batchSeconds = cmp.Or(e.batchSeconds, 0.35)
	case random.IntN(2) == 0:
		e.audioPause = drawPause()
	default:
		e.videoPause = drawPause()
	}
	return e
}

func (e encoder) String() string { type fields encoder; return fmt.Sprintf("%+v", fields(e)) }

// listTemplates returns a keyframe, another picture and an AAC frame at 48 kHz.
var listTemplates = sync.OnceValue(func() (templates [3]mpegts.Payload) {
	frames := mediatest.ListOddFrames("large frames")
	for index, isExpected := range []func(*demux.Frame) bool{
		(*demux.Frame).IsJoinPoint,
		func(frame *demux.Frame) bool { return !frame.IsKeyframe },
		func(frame *demux.Frame) bool { return !frame.IsMainTrack() },
	} {
		templates[index] = frames[slices.IndexFunc(frames, isExpected)].Payload
	}
	return templates
})

func (e encoder) encodeSession(random *rand.Rand) (data []byte) {
	type write struct {
		seconds float64
		payload mpegts.Payload
	}
	const startSeconds, audioSeconds = 10, 1024.0 / 48000
	templates, writes := listTemplates(), []write(nil)
	for index := range 2 {
		templates[index].Data = slices.Concat(templates[index].Data, slices.Repeat([]byte{0x55}, e.paddingBytes))
	}
	entries := slices.Clone(templates[0].Entries)
	if e.frameRate == 0 {
		entries[demux.VideoTrack] = mpegts.Entry{}
	} else if e.batchSeconds == 0 {
		entries = entries[:demux.FirstAudioTrack]
	}
	addWrite := func(payload mpegts.Payload, seconds, writeSeconds float64) {
		ticks := int64((startSeconds+seconds)*mpegts.ClockRate + 0.5)
		payload.Entries, payload.DecodeTicks, payload.PresentationTicks = entries, ticks, ticks
		writes = append(writes, write{writeSeconds, payload})
	}
	for index, keyframeSeconds := 0, 0.0; float64(index) < e.seconds*e.frameRate; index++ {
		switch seconds := float64(index) / e.frameRate; {
		case e.videoPause.containsTime(seconds):
		case seconds > keyframeSeconds-0.01 || random.Float64() < e.sceneCutRate:
			addWrite(templates[0], seconds, seconds)
			keyframeSeconds = seconds + e.keyframeSeconds
			if e.omitsSets {
				templates[0].Data = templates[0].Data[bytes.LastIndex(templates[0].Data, mpegts.StartCode):]
			}
		case random.Float64() < e.dropRate:
			index += random.IntN(12)
		default:
			addWrite(templates[1], seconds, seconds)
		}
	}
	batch := templates[2]
	frame := append(slices.Clone(batch.Data[:len(batch.Data)-1]), 0x55) // It differs from silence.
	if e.isMono {
		frame[3] = 0x40
	}
	for index := 0; e.batchSeconds > 0 && float64(index)*audioSeconds < e.seconds; {
		seconds := float64(index) * audioSeconds
		rise := min(seconds/10, 1) // Audio that started after the first segment would cause a discontinuity.
		frameCount := int(e.batchSeconds*rise/audioSeconds) + 1
		batch.Data, index = slices.Repeat(frame, frameCount), index+frameCount
		if !e.audioPause.containsTime(seconds) {
			addWrite(batch, seconds, seconds+(e.batchSeconds+e.audioDelay)*rise)
		}
	}
	slices.SortStableFunc(writes, func(a, b write) int { return cmp.Compare(a.seconds, b.seconds) })
	var muxer mpegts.Muxer
	for _, next := range writes {
		data = muxer.AppendPayload(data, next.payload)
	}
	return data
}

func (e encoder) encodeLog(t *testing.T) []protocol.Chunk {
	return mediatest.SplitLog(t, e.encodeSession(rand.New(rand.NewPCG(1, 1))))
}
