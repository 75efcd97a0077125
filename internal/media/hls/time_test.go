package hls

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

func TestPlaylistsHaveTheTimesOfTheAnchors(t *testing.T) {
	log := new(memoryLog).apply("D...K.")
	log.record.Anchors = []record.Anchor{{Time: 10_000}}
	log.apply("|..K...D...K...K")
	log.record.Anchors = append(log.record.Anchors, record.Anchor{Offset: 12 * packetBytes, Time: 50_250})
	service, pattern := NewService(log), regexp.MustCompile(`#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:(.*)Z\n#EXTINF.*\n(.*)`)
	for range 2 {
		for kind, expected := range map[Kind][]string{
			Live:   {"0-4 10.000", "4-8 12.000", "8-12 14.000", "12-16 50.250", "16-20 52.250"},
			Replay: {"0-4 10.000", "12-16 50.250"},
		} {
			var listed []string
			for _, match := range pattern.FindAllStringSubmatch(buildPlaylist(t, service, kind), -1) {
				listed = append(listed, match[2]+" "+match[1])
			}
			require.Equal(t, expected, listed)
		}
		log.apply("|")
	}
}

// newFrameAnchor dates the frame at index shift milliseconds after its timestamp, which starts at 1,000 s.
func newFrameAnchor(index int, shift int64) record.Anchor {
	timestamp := time.Duration(index) * frameDuration
	return record.Anchor{Offset: protocol.Offset(index * packetBytes), Timestamp: timestamp, Time: 1_000_000 + timestamp.Milliseconds() + shift}
}

func TestRevisedAnchorChangesACachedPage(t *testing.T) {
	log := new(memoryLog).apply("D" + strings.Repeat("K", 2*pageSegmentCount))
	log.record.Anchors = []record.Anchor{newFrameAnchor(0, 0), newFrameAnchor(100, 9000)}
	service := NewService(log)
	buildPlaylist(t, service, Replay)
	log.record.Anchors = []record.Anchor{newFrameAnchor(0, 0), newFrameAnchor(50, 4000), newFrameAnchor(100, 9000)}
	require.Equal(t, buildPlaylist(t, NewService(log), Replay), buildPlaylist(t, service, Replay))
}
