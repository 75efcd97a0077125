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
	recent, err := service.ListRecentSegments(t.Context(), "news", log.getEnd(), 10*time.Second)
	require.NoError(t, err)
	require.Greater(t, recent.Segments[0].Start, localStart)
	start, end, err := service.FindEarlierAudio(t.Context(), "news", recent.Segments[0].Start)
	require.NoError(t, err)
	require.Equal(t, start, end)

	_, err = service.ListRecentSegments(t.Context(), "news", log.getEnd(), time.Minute)
	require.ErrorIs(t, err, errOutage)
}
