package hls

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// The first 100 ms of the session arrived in one burst. A clip is selected by the chunks' times.
func TestKnownIssueReplayDatesEqualChunkTimesAfterABurst(t *testing.T) {
	const message = "the date that a player derives"
	knownissue.ExpectFailure(t, "K1625", message)
	var date int64
	segments := []Segment{{Time: 1000, Duration: 2 * time.Second}, {Time: 2900, Duration: 2 * time.Second}, {Time: 4900, Duration: 2 * time.Second}}
	for segment := range omitReplayOverlaps(slices.Values(segments)) {
		if !segment.omitsDate {
			date = segment.Time
		}
		require.Equal(t, segment.Time, date, message)
		date += segment.Duration.Milliseconds()
	}
}
