package hls

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecentSegmentsNeedNoArchivedBytes(t *testing.T) {
	log := new(memoryLog).apply("D...K...|K...K...|")
	localStart := log.getEnd()
	service := NewService(outageLog{log.apply(strings.Repeat("K...", 8) + "|K..."), localStart})
	isComplete := func([]RecentSegment) bool { return false }
	recent, err := service.ListRecentSegments(t.Context(), "news", 10*time.Second, isComplete)
	require.NoError(t, err)
	require.GreaterOrEqual(t, recent.Segments[0].Mark.Offset, localStart)
	start, end, err := service.FindEarlierAudio(t.Context(), "news", recent.Segments[0].Mark.Offset)
	require.NoError(t, err)
	require.Equal(t, start, end)

	_, err = service.ListRecentSegments(t.Context(), "news", time.Minute, isComplete)
	require.ErrorIs(t, err, errOutage)
}
