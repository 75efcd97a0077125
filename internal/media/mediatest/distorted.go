package mediatest

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// A clip has clipGroupCount groups of groupPictureCount pictures. Its audio has two short tones per second.
	clipGroupCount, groupPictureCount = 8, 25
	pictureTicks                      = mpegts.ClockRate / 25
)

// DistortedStream is a log of several sessions with the faults of real encoders, and the content that every output must have.
type DistortedStream struct {
	Chunks []protocol.Chunk
	// Distortions names the faults of each session, for the message of a failure.
	Distortions []string
	// pictures are in the order of presentation.
	pictures  []expectedPicture
	tones     []expectedTone
	hasJitter bool
}

// The times of expectedPicture and expectedTone are those of their session's input.
type expectedPicture struct {
	hash         string
	sessionIndex int
	ticks        int64
	isKeyframe   bool
	// isOutlier means that the input has a wrong time for the picture.
	isOutlier bool
}

type expectedTone struct {
	sessionIndex int
	ticks        int64
}

// sourceFrame is a frame of a session. Its timestamps are offsetTicks higher in the input.
type sourceFrame struct {
	demux.Frame
	hash        string
	offsetTicks int64
	// jitterTicks is added to them too, and does not change the order of the input.
	jitterTicks int64
	// toneTicks, if not 0, is the distance from the frame to a tone that starts in it.
	toneTicks int64
}

type distortedSession struct {
	index                       int
	random                      *rand.Rand
	pictures, audio             []sourceFrame
	hasBFrames, omitsDecodeTime bool
	// hasJitter gives each audio frame its own PES packet.
	hasJitter bool
	// details describes the last distortion.
	details string
	// splitVideo is nil for one PES packet per picture.
	splitVideo func(*distortedSession) []mpegts.Payload
}

// distortions are applied in this order.
var distortions = []struct {
	name  string
	apply func(*distortedSession)
}{
	{"audio gap", (*distortedSession).deleteAudio},
	{"second audio gap", (*distortedSession).deleteAudio},
	{"lost audio frames", (*distortedSession).deleteSingleAudioFrames},
	{"drift", (*distortedSession).addDrift},
	{"cut off", (*distortedSession).cutOffAudio},
	{"video pause", (*distortedSession).deleteGroups},
	{"audio outlier", func(s *distortedSession) { s.addOutlier(s.audio, 50, 200) }},
	{"video outlier", func(s *distortedSession) { s.addOutlier(s.pictures, groupPictureCount+3, 15) }},
	{"equal decode times", (*distortedSession).repeatDecodeTime},
	{"no decode times", (*distortedSession).omitDecodeTimes},
	{"random PES boundaries", func(s *distortedSession) { s.splitVideo = (*distortedSession).splitVideoRandomly }},
}

// GenerateDistortedStream returns three sessions. Their codecs are the same, and their formats differ.
func GenerateDistortedStream(t testing.TB, seed uint64) DistortedStream {
	return generateStream(t, seed, func(s *distortedSession) (names []string) {
		for _, distortion := range distortions {
			if s.random.IntN(3) == 0 {
				distortion.apply(s)
				names, s.details = append(names, distortion.name+s.details), ""
			}
		}
		return names
	})
}

// GenerateJitteredStream is GenerateDistortedStream with jitter in the timestamps of all audio, and at times a gap.
func GenerateJitteredStream(t testing.TB, seed uint64) DistortedStream {
	return generateStream(t, seed, func(s *distortedSession) []string {
		name := slices.Sorted(maps.Keys(AudioJitters))[(int(seed)+s.index)%len(AudioJitters)]
		for index := range s.audio {
			s.audio[index].jitterTicks = AudioJitters[name](s.random, index, s.audio[index].DurationTicks)
		}
		s.hasJitter = true
		if s.random.IntN(2) == 0 {
			return []string{name}
		}
		start := s.findQuietFrame(30 + s.random.IntN(100))
		s.audio = slices.Delete(s.audio, start, s.findQuietFrame(start+12))
		return []string{name, "audio gap"}
	})
}

// AudioJitters return the error in the timestamp of the audio frame with index, in ticks. Each has a range below mpegts.MaxJitterTicks.
var AudioJitters = map[string]func(random *rand.Rand, index int, durationTicks int64) int64{
	"random delays": func(random *rand.Rand, _ int, _ int64) int64 {
		return random.Int64N(mpegts.MaxJitterTicks*8/10) - mpegts.MaxJitterTicks*4/10
	},
	"capture buffers of four frames": func(_ *rand.Rand, index int, durationTicks int64) int64 {
		return (3 - 2*int64(index%4)) * durationTicks * 19 / 40
	},
	"rare stalls": func(_ *rand.Rand, index int, durationTicks int64) int64 {
		return max(4-int64((index+100)%170), 0) * durationTicks * 19 / 20
	},
}

func generateStream(t testing.TB, seed uint64, distortSession func(*distortedSession) (names []string)) (stream DistortedStream) {
	random := rand.New(rand.NewPCG(seed, 0))
	videoOptions, audioOptions := "-c:v libx264 -preset veryfast -g 25 -sc_threshold 0 -b_strategy 0", "-c:a aac -aac_coder fast"
	if seed%4 == 3 {
		videoOptions, audioOptions = "-c:v libx265 -preset ultrafast -x265-params keyint=25:min-keyint=25:open-gop=0:pools=none:frame-threads=1:log-level=error", "-c:a libopus"
	}
	var inputs [][]byte
	for sessionIndex, variant := range random.Perm(4)[:3] {
		sampleRate := 48_000
		if variant == 1 && seed%4 != 3 {
			sampleRate = 44_100
		}
		session := loadSession(t, fmt.Sprintf("-map 0 -vf scale=%d:48,hue=h=%d,noise=alls=20:allf=t %s -bf %d -map 1 %s -ar %d", 64+variant/2*16, 90*variant, videoOptions, variant%2*3, audioOptions, sampleRate))
		session.index, session.random = sessionIndex, random
		stream.Distortions = append(stream.Distortions, fmt.Sprintf("session %d: b_frames=%t;", sessionIndex, session.hasBFrames))
		for _, name := range distortSession(session) {
			stream.Distortions = append(stream.Distortions, fmt.Sprintf("session %d: %s;", sessionIndex, name))
		}
		stream.addExpected(sessionIndex, session)
		inputs = append(inputs, session.encode())
	}
	stream.Chunks = SplitLog(t, inputs...)
	return stream
}

func loadSession(t testing.TB, options string) *distortedSession {
	const sources = "-f lavfi -i testsrc2=size=160x96:rate=25 -f lavfi -i aevalsrc=between(mod(t\\,0.5)\\,0.25\\,0.3)*sin(6000*t)/2:s=48000"
	clip := encodeClip(t, fmt.Sprintf("%s -t %d -threads 1 %s", sources, clipGroupCount, options))
	content, session := decodeClip(t, clip), new(distortedSession)
	for _, frame := range Demultiplex(t, SplitLog(t, clip)...) {
		if frame.TrackIndex == demux.VideoTrack {
			index := slices.IndexFunc(content.pictures, func(picture decodedPicture) bool { return picture.ticks == frame.PresentationTicks })
			session.pictures = append(session.pictures, sourceFrame{Frame: frame, hash: content.pictures[index].hash})
			session.hasBFrames = session.hasBFrames || frame.PresentationTicks != frame.DecodeTicks
			continue
		}
		added := sourceFrame{Frame: frame}
		if len(content.toneTicks) > 0 && content.toneTicks[0] <= frame.DecodeTicks+frame.DurationTicks {
			added.toneTicks, content.toneTicks = max(content.toneTicks[0]-frame.DecodeTicks, 1), content.toneTicks[1:]
		}
		session.audio = append(session.audio, added)
	}
	return session
}

// isNearTone reports whether the audio frame with index has part of a tone, or of the overlap of its transform.
func (s *distortedSession) isNearTone(index int) bool {
	return slices.ContainsFunc(s.audio[max(index-7, 0):min(index+3, len(s.audio))], func(frame sourceFrame) bool { return frame.toneTicks != 0 })
}

// findQuietFrame returns the first index from index on that is not near a tone.
func (s *distortedSession) findQuietFrame(index int) int {
	for index < len(s.audio) && s.isNearTone(index) {
		index++
	}
	return min(index, len(s.audio))
}

// deleteAudio makes a gap of up to 0.8 s, or of about 2 s.
func (s *distortedSession) deleteAudio() {
	start := s.findQuietFrame(30 + s.random.IntN(100))
	s.audio = slices.Delete(s.audio, start, s.findQuietFrame(start+[]int{1 + s.random.IntN(25), 80}[s.random.IntN(2)]))
}

func (s *distortedSession) deleteSingleAudioFrames() {
	for index := s.findQuietFrame(20); index < len(s.audio); index = s.findQuietFrame(index + 30 + s.random.IntN(40)) {
		s.audio = slices.Delete(s.audio, index, index+1)
	}
}

func (s *distortedSession) addDrift() {
	startTicks, rate := s.audio[0].DecodeTicks, 0.03*s.random.Float64()-0.015
	for index := range s.audio {
		frame := &s.audio[index]
		frame.DecodeTicks += int64(rate*float64(frame.DecodeTicks-startTicks)) + s.random.Int64N(mpegts.ClockRate/200)
		frame.PresentationTicks = frame.DecodeTicks
	}
}

// cutOffAudio removes what a muxer would hold at its exit, or in one of the first two sessions at times all audio.
func (s *distortedSession) cutOffAudio() {
	s.audio = s.audio[:s.findQuietFrame(len(s.audio)-20)*min(s.random.IntN(3)+s.index/2, 1)]
}

// deleteGroups pauses the video while the audio continues.
func (s *distortedSession) deleteGroups() {
	if len(s.audio) > 350 {
		start := (3 + s.random.IntN(2)) * groupPictureCount
		s.pictures = slices.Delete(s.pictures, start, start+(1+s.random.IntN(2))*groupPictureCount)
	}
}

// addOutlier changes the times of 1 to 3 frames, from one of the count that start at firstIndex.
func (s *distortedSession) addOutlier(frames []sourceFrame, firstIndex, count int) {
	offsetsSeconds := []float64{0.3, 0.6, 2, 8, 3600, -0.3, -2, -8, -3600}
	start, offsetTicks := firstIndex+s.random.IntN(count), int64(offsetsSeconds[s.random.IntN(len(offsetsSeconds))]*mpegts.ClockRate)
	for index := start; index < min(start+1+s.random.IntN(3), len(frames)-30); index++ {
		frames[index].offsetTicks = offsetTicks
		s.details += fmt.Sprintf(" %d%+.1fs", index, float64(offsetTicks)/mpegts.ClockRate)
	}
}

func (s *distortedSession) repeatDecodeTime() {
	index := 2*groupPictureCount + 1 + s.random.IntN(groupPictureCount-2)
	if s.hasBFrames {
		s.pictures[index].DecodeTicks -= pictureTicks
	} else {
		s.pictures[index].offsetTicks = -pictureTicks
	}
}

// omitDecodeTimes does not combine B-frames with outliers, since nothing then shows which of the times around it an outlier had.
func (s *distortedSession) omitDecodeTimes() {
	hasOutlier := slices.ContainsFunc(slices.Concat(s.pictures, s.audio), func(frame sourceFrame) bool { return frame.offsetTicks != 0 })
	s.omitsDecodeTime = s.hasBFrames && !hasOutlier
	s.details = fmt.Sprint(" ", s.omitsDecodeTime)
}

func (f sourceFrame) getPayload() mpegts.Payload {
	f.DecodeTicks, f.PresentationTicks = f.DecodeTicks+f.offsetTicks+f.jitterTicks, f.PresentationTicks+f.offsetTicks+f.jitterTicks
	return f.Payload
}

// timedPayload is written at its true decode time.
type timedPayload struct {
	mpegts.Payload
	ticks int64
}

// encode gives each audio PES packet up to 15 consecutive frames, and writes it after the last of them.
func (s *distortedSession) encode() (output []byte) {
	var payloads []timedPayload
	for index, payload := range s.listVideoPayloads() {
		payloads = append(payloads, timedPayload{payload, s.pictures[index].DecodeTicks})
	}
	for maxFrameCount, frames := 1+14*s.random.IntN(2), s.audio; len(frames) > 0; {
		payload, count := frames[0].getPayload(), 1
		for ; !s.hasJitter && count < min(maxFrameCount, len(frames)) && frames[count].offsetTicks == frames[0].offsetTicks && frames[count].DecodeTicks-frames[count-1].DecodeTicks < frames[0].DurationTicks*3/2; count++ {
			payload.Data = slices.Concat(payload.Data, frames[count].Data)
		}
		payloads, frames = append(payloads, timedPayload{payload, max(frames[count-1].DecodeTicks, s.pictures[0].DecodeTicks)}), frames[count:]
	}
	slices.SortStableFunc(payloads, func(a, b timedPayload) int { return cmp.Compare(a.ticks, b.ticks) })
	var muxer mpegts.Muxer
	for _, payload := range payloads {
		if len(payload.Data) > 0 {
			output = muxer.AppendPayload(output, payload.Payload)
		}
	}
	return output
}

// listVideoPayloads returns one payload for each picture, with the timestamps of that picture or without data.
func (s *distortedSession) listVideoPayloads() (payloads []mpegts.Payload) {
	if s.splitVideo != nil {
		return s.splitVideo(s)
	}
	for _, picture := range s.pictures {
		payload := picture.getPayload()
		if s.omitsDecodeTime {
			payload.DecodeTicks = payload.PresentationTicks
		}
		payloads = append(payloads, payload)
	}
	return payloads
}

// splitVideoRandomly starts each PES packet within the previous picture. A picture whose time follows from
// its neighbors may share the PES packet of the previous one.
func (s *distortedSession) splitVideoRandomly() []mpegts.Payload {
	s.splitVideo = nil
	payloads, previousIndex := s.listVideoPayloads(), 0
	for index := 1; index < len(payloads); index++ {
		previous, current := &payloads[previousIndex], &payloads[index]
		isRegular := index+1 < len(payloads) && current.DecodeTicks == payloads[index-1].DecodeTicks+pictureTicks && payloads[index+1].DecodeTicks == current.DecodeTicks+pictureTicks
		if !s.hasBFrames && isRegular && index > 1 && !current.IsKeyframe && s.random.IntN(3) == 0 {
			previous.Data, current.Data = slices.Concat(previous.Data, current.Data), nil
			continue
		}
		if s.pictures[index].DecodeTicks-s.pictures[index-1].DecodeTicks > groupPictureCount*pictureTicks { // No live output can wait for the end of a picture during a pause.
			previousIndex = index
			continue
		}
		// The first 6 bytes of a picture are its delimiter.
		end := len(previous.Data) - 1 - s.random.IntN(len(s.pictures[index-1].Data)-6)
		previous.Data, current.Data, previousIndex = previous.Data[:end], slices.Concat(previous.Data[end:], current.Data), index
	}
	return payloads
}

func (d *DistortedStream) addExpected(sessionIndex int, session *distortedSession) {
	d.hasJitter = session.hasJitter
	for _, picture := range slices.SortedFunc(slices.Values(session.pictures), func(a, b sourceFrame) int { return cmp.Compare(a.PresentationTicks, b.PresentationTicks) }) {
		d.pictures = append(d.pictures, expectedPicture{picture.hash, sessionIndex, picture.PresentationTicks, picture.IsKeyframe, picture.offsetTicks != 0})
	}
	for _, frame := range session.audio {
		if frame.toneTicks != 0 {
			d.tones = append(d.tones, expectedTone{sessionIndex, frame.DecodeTicks + frame.toneTicks})
		}
	}
}
