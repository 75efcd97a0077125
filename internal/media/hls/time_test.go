package hls

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
)

func TestPlaylistsHaveTheTimesOfTheAnchors(t *testing.T) {
	log := new(memoryLog).apply("D...K.")
	log.record.Anchors = []record.Anchor{{Time: 10_000}}
	log.apply("|..K...D...K...K")
	log.record.Anchors = record.AppendAnchor(log.record.Anchors, record.Anchor{Offset: 12 * packetBytes, Time: 50_250})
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
