package llhls

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

var seedCount = flag.Int("seeds", 24, "the number of streams of TestNodesThatStartAtRandomTimesAgreeAndFollowTheSpecification")

// viewer loads each part once, and checks its media against the playlist.
type viewer struct {
	playlist parsedPlaylist
	files    map[string][]byte
	// These are the seconds at which the parts of the timeline end: by the playlist, and by the samples of the audio.
	listedEnd, audioEnd float64
	discontinuity       int
	hasPart, hasAudio   bool
	// pictureTicks has the decode time of each picture.
	pictureTicks []uint64
}

func (v *viewer) loadPlaylist(t *testing.T, node *Service, text string) {
	playlist := parsePlaylist(t, text)
	validatePlaylist(t, playlist)
	if v.playlist.segments != nil {
		validateReload(t, v.playlist, playlist)
	}
	v.playlist = playlist
	for _, listed := range playlist.segments {
		for _, next := range listed.parts {
			if v.files[next.name] == nil {
				v.files[next.name] = loadFile(t, node, next.name)
				v.playPart(t, listed.discontinuity, next)
			}
		}
		for _, name := range []string{listed.init, listed.name} {
			if name != "" && v.files[name] == nil {
				v.files[name] = loadFile(t, node, name)
			}
		}
	}
}

// playPart requires audio without gaps that ends with the part. hls.js seeks back if it plays beyond the listed end.
func (v *viewer) playPart(t *testing.T, discontinuity int, listed parsedPart) {
	const audioSeconds = 1024.0 / 48000
	if bytes.HasSuffix(v.files[listed.name], []byte("\x00\x00\x00\x08mdat")) { // The library refuses a sample of no bytes.
		require.Contains(t, string(v.files[listed.name]), "trun")
		v.listedEnd += listed.duration
		return
	}
	var fragments fmp4.Parts
	require.NoError(t, fragments.Unmarshal(v.files[listed.name]))
	tracks := fragments[0].Tracks
	if !v.hasPart || discontinuity != v.discontinuity {
		require.True(t, listed.isIndependent, listed.name)
		v.listedEnd, v.discontinuity, v.hasPart, v.hasAudio = float64(tracks[0].BaseTime)/float64(mpegts.ClockRate-(tracks[0].ID-1)*(mpegts.ClockRate-48000)), discontinuity, true, false
	}
	v.listedEnd += listed.duration
	for _, track := range tracks {
		ticks := track.BaseTime
		for _, sample := range track.Samples {
			if track.ID == demux.VideoTrack+1 {
				require.True(t, len(v.pictureTicks) == 0 || ticks > v.pictureTicks[len(v.pictureTicks)-1], "a decode time steps back in %s", listed.name)
				v.pictureTicks = append(v.pictureTicks, ticks)
			} else {
				if !v.hasAudio {
					v.audioEnd, v.hasAudio = float64(ticks)/48000, true
				}
				v.audioEnd += audioSeconds
			}
			ticks += uint64(sample.Duration)
		}
	}
	if v.hasAudio {
		require.InDelta(t, v.listedEnd, v.audioEnd, 3*audioSeconds, "the end of the audio of %s", listed.name)
	}
}

func TestNodesThatStartAtRandomTimesAgreeAndFollowTheSpecification(t *testing.T) {
	for seed := range uint64(*seedCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		e := drawEncoder(random)
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			t.Log(e)
			sessions := [][]byte{e.encodeSession(random)}
			if random.IntN(3) == 0 {
				restarted := e
				restarted.seconds = 20 * random.Float64()
				sessions = append(sessions, restarted.encodeSession(random))
			}
			chunks := mediatest.SplitLog(t, sessions...)
			synctest.Test(t, func(t *testing.T) {
				checkBroadcast(t, random, chunks, e)
			})
		})
	}
}

func checkBroadcast(t *testing.T, random *rand.Rand, chunks []protocol.Chunk, e encoder) {
	// The first pictures after a pause of the video may start later than their chunks, and move if the audio leads.
	audioLeads, hasVideoPause := e.audioDelay < 0, e.videoPause.end > e.videoPause.start
	// The timestamps of the chunks bound the window, and do not show the duration of the last segment of a timeline.
	timelineEnd := len(chunks)
	if index := slices.IndexFunc(chunks[1:], func(chunk protocol.Chunk) bool { return chunk.Flags&protocol.FlagDiscontinuity != 0 }); index >= 0 {
		timelineEnd = index + 1
	}
	const stepCount, joinCount = 150, 12
	log, v := newGrowingLog(chunks), viewer{files: map[string][]byte{}}
	first, later, text := log.startNode(t), []*Service(nil), ""
	defer func() {
		if t.Failed() {
			t.Log(text)
		}
	}()
	reloadPlaylist(t, first)
	for count := 0; !v.playlist.isEnded; {
		if count > len(chunks) {
			time.Sleep(endListDelay)
		}
		// The viewer would miss parts in a longer step.
		start, end := count, count+1+random.IntN(2*len(chunks)/stepCount+1)
		for count++; count < min(end, len(chunks)) && chunks[count].Timestamp-chunks[start].Timestamp < time.Second; {
			count++
		}
		log.commitChunks(count)
		text = reloadPlaylist(t, first)
		if text == "" {
			continue
		}
		previous := v.playlist
		v.loadPlaylist(t, first, text)
		if previous.segments != nil && count <= timelineEnd && !audioLeads {
			require.GreaterOrEqual(t, v.playlist.targetDuration, previous.targetDuration)
			if v.playlist.segments[0].number > previous.segments[0].number && v.playlist.targetDuration == previous.targetDuration && !hasVideoPause {
				validateRemoval(t, v.playlist)
			}
		}
		if v.playlist.isEnded || (count <= len(chunks) && random.IntN(stepCount) < joinCount) {
			later = append(later[max(len(later)-1, 0):], log.startNode(t))
		} else if random.IntN(4) > 0 {
			continue
		}
		for _, node := range later {
			require.Equal(t, text, reloadPlaylist(t, node))
			for _, name := range fileNamePatternInText.FindAllString(text, -1) {
				require.True(t, name == v.playlist.hint || bytes.Equal(v.files[name], loadFile(t, node, name)), "two nodes serve different bytes for %s", name)
			}
		}
	}
	pictures := slices.DeleteFunc(mediatest.Demultiplex(t, chunks...), func(frame demux.Frame) bool { return frame.TrackIndex != demux.VideoTrack })
	require.GreaterOrEqual(t, len(v.pictureTicks), len(pictures))
	loadedCounts := map[int64]int{}
	for _, ticks := range v.pictureTicks {
		loadedCounts[int64(ticks%timelineDistanceTicks)]++
	}
	for _, picture := range pictures {
		require.True(t, loadedCounts[picture.DecodeTicks] > 0 || audioLeads, "no part has the picture at %d", picture.DecodeTicks)
		loadedCounts[picture.DecodeTicks]--
	}
}
