package mediatest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	mp4ff "github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mpegts"
)

const (
	// FLV has milliseconds.
	maxPictureErrorTicks = mpegts.ClockRate / 500
	// At a discontinuity, a picture also waits for the end of the audio.
	maxJoinErrorTicks = mpegts.ClockRate / 4
	// maxToneErrorTicks is the limit of ITU-R BT.1359 at which early audio is no longer acceptable.
	maxToneErrorTicks = mpegts.ClockRate * 9 / 100
)

// DecodedContent is what a player shows and plays.
type DecodedContent struct {
	pictures []decodedPicture
	// toneTicks has the start of each tone: the time of the first audio frame, plus the duration of the samples before the tone.
	toneTicks []int64
	// interruptedTicks has the end of each dropout of over 5 ms within a tone.
	interruptedTicks []int64
}

type decodedPicture struct {
	hash  string
	ticks int64
}

// decodedClips maps the bytes of a clip to its DecodedContent.
var decodedClips sync.Map

func decodeClip(t testing.TB, clip []byte) DecodedContent {
	content, found := decodedClips.Load(string(clip))
	if !found {
		content = DecodeContent(t, clip, false)
		decodedClips.Store(string(clip), content)
	}
	return content.(DecodedContent)
}

// DecodeContent decodes data with ffmpeg. With hasLongGaps, the position of the audio follows a step of 0.9 s or more in its timestamps.
func DecodeContent(t testing.TB, data []byte, hasLongGaps bool) (content DecodedContent) {
	t.Helper()
	const (
		sampleRate, minToneLevel = 45_000, 30
		ticksPerSample           = mpegts.ClockRate / sampleRate
		options                  = "-map 0:v -map 0:a? -fps_mode passthrough -enc_time_base:v 1:90000 -noautoscale -threads 1 -c:v rawvideo -c:a pcm_s8 -ar 45000 -ac 1 -f tee"
	)
	inputPath, audioPath := filepath.Join(t.TempDir(), "input"), filepath.Join(t.TempDir(), "audio")
	require.NoError(t, os.WriteFile(inputPath, data, 0o600))
	output := RunReference(t, slices.Concat(strings.Fields("-threads 1 -filter_threads 1 -copyts -analyzeduration 30M -i"), []string{inputPath},
		strings.Fields(options), []string{"[f=framemd5]pipe:1|[f=s8:select=a:onfail=ignore]" + audioPath})...)
	samples, _ := os.ReadFile(audioPath) // It does not exist without audio.
	var position, toneEnd int64
	hasAudio := false
	for line := range strings.Lines(string(output)) {
		var trackIndex, decodeTime, time, duration, byteCount int64
		var hash string
		_, err := fmt.Sscanf(line, "%d, %d, %d, %d, %d, %s", &trackIndex, &decodeTime, &time, &duration, &byteCount, &hash)
		if err != nil {
			continue
		}
		if trackIndex == 0 {
			content.pictures = append(content.pictures, decodedPicture{hash, time})
			continue
		}
		if !hasAudio || (hasLongGaps && time-position > sampleRate*9/10) {
			position, hasAudio = time, true
		}
		for _, sample := range samples[:byteCount] {
			if int8(sample) > minToneLevel {
				if position > toneEnd {
					content.toneTicks = append(content.toneTicks, position*ticksPerSample)
				} else if position-(toneEnd-sampleRate/10) > sampleRate/200 {
					content.interruptedTicks = append(content.interruptedTicks, position*ticksPerSample)
				}
				toneEnd = position + sampleRate/10
			}
			position++
		}
		samples = samples[byteCount:]
	}
	return content
}

// DecodeFragments is DecodeContent for an initialization segment and its fragments. It omits the pictures that fill a pause.
func DecodeFragments(t testing.TB, data []byte) DecodedContent {
	t.Helper()
	file, err := mp4ff.DecodeFile(bytes.NewReader(data))
	require.NoError(t, err)
	// Unlike a browser, ffmpeg delays all pictures by the most negative composition offset.
	var minOffset int32
	for _, segment := range file.Segments {
		for _, fragment := range segment.Fragments {
			for _, track := range fragment.Moof.Trafs {
				for _, sample := range track.Trun.Samples {
					minOffset = min(minOffset, sample.CompositionTimeOffset)
				}
			}
		}
	}
	content, isSeen := DecodeContent(t, data, false), map[string]bool{}
	pictures := content.pictures[:0]
	for _, picture := range content.pictures {
		if !isSeen[picture.hash] {
			isSeen[picture.hash], pictures = true, append(pictures, decodedPicture{picture.hash, picture.ticks + int64(minOffset)})
		}
	}
	return DecodedContent{pictures, content.toneTicks, content.interruptedTicks}
}

// RequireContent checks that content has consecutive pictures of the stream with their times, and the tones between them. It returns the range of those pictures.
func (d DistortedStream) RequireContent(t testing.TB, content DecodedContent) (startIndex, endIndex int) {
	t.Helper()
	require.NotEmpty(t, content.pictures)
	startIndex = slices.IndexFunc(d.pictures, func(picture expectedPicture) bool { return picture.hash == content.pictures[0].hash })
	require.GreaterOrEqual(t, startIndex, 0, "the first picture is damaged")
	require.LessOrEqual(t, startIndex+len(content.pictures), len(d.pictures), "the output has too many pictures")
	var expectedTones []int64
	previous, previousShift := d.pictures[startIndex], content.pictures[0].ticks-d.pictures[startIndex].ticks
	for index, actual := range content.pictures {
		expected := d.pictures[startIndex+index]
		require.Equal(t, expected.hash, actual.hash, "picture %d is missing or damaged", startIndex+index)
		if expected.isOutlier {
			continue
		}
		shift := actual.ticks - expected.ticks
		switch {
		case expected.sessionIndex != previous.sessionIndex:
			require.InDelta(t, previous.ticks+previousShift+maxJoinErrorTicks, actual.ticks, maxJoinErrorTicks, "the time of picture %d, which starts a session", startIndex+index)
		case expected.isKeyframe:
			require.InDelta(t, previousShift, shift, maxJoinErrorTicks, "the time of keyframe %d", startIndex+index)
		default:
			require.InDelta(t, previousShift, shift, maxPictureErrorTicks, "the time of picture %d", startIndex+index)
		}
		for _, tone := range d.tones {
			if tone.sessionIndex == expected.sessionIndex && expected.sessionIndex == previous.sessionIndex && tone.ticks >= previous.ticks && tone.ticks < expected.ticks {
				expectedTones = append(expectedTones, tone.ticks+previousShift)
			}
		}
		previous, previousShift = expected, shift
	}
	requireTones(t, expectedTones, content)
	if d.hasJitter { // A correction after the start of a session or after a gap may fall into a tone.
		require.LessOrEqual(t, len(content.interruptedTicks), 2, "tones have dropouts at the ticks %v", content.interruptedTicks)
	}
	return startIndex, startIndex + len(content.pictures)
}

// requireTones ignores the first and last 0.5 s of the pictures, whose audio the muxer may have written outside the range.
func requireTones(t testing.TB, expected []int64, content DecodedContent) {
	t.Helper()
	startTicks, endTicks := content.pictures[0].ticks+mpegts.ClockRate/2, content.pictures[len(content.pictures)-1].ticks-mpegts.ClockRate/2
	listUnmatched := func(tones, others []int64) (seconds []float64) {
		for _, ticks := range tones {
			isNear := func(other int64) bool { return max(other-ticks, ticks-other) <= maxToneErrorTicks }
			if ticks > startTicks && ticks < endTicks && !slices.ContainsFunc(others, isNear) {
				seconds = append(seconds, float64((ticks-content.pictures[0].ticks)/90)/1000)
			}
		}
		return seconds
	}
	missing, surplus := listUnmatched(expected, content.toneTicks), listUnmatched(content.toneTicks, expected)
	require.True(t, missing == nil && surplus == nil, "tones are expected at %v s after the first picture, and heard at %v s", missing, surplus)
}

// CountPictures returns the number of pictures in the stream.
func (d DistortedStream) CountPictures() int { return len(d.pictures) }
