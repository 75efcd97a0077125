package api

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestViewerTextIsWrittenInBoundedSteps(t *testing.T) {
	viewerQuery, page := strings.Repeat("v", 400), bytes.Repeat([]byte("0-188.ts?"+viewerMarker+"&phase=1\n"), 256)
	parts := [][]byte{[]byte("#EXTM3U\n"), page, nil, page}
	var actual []byte
	writeViewerText(func(data []byte) {
		require.LessOrEqual(t, len(data), 2*viewerTextStepBytes)
		actual = append(actual, data...)
	}, viewerQuery, parts...)
	require.Equal(t, strings.ReplaceAll(string(slices.Concat(parts...)), viewerMarker, viewerQuery), string(actual))
	require.Len(t, actual, countViewerBytes(viewerQuery, parts...))
}

func TestPartURLIsSharedAtTheLiveEndAndExpiresWithin18Seconds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for range 10_000 {
		segmentTime := time.Unix(1_800_000_000, 0).Add(drawDuration(time.Hour))
		require.Equal(t, computePartExpiry(segmentTime, segmentTime), computePartExpiry(segmentTime, segmentTime.Add(drawDuration(9*time.Second)-time.Second)))
		now := segmentTime.Add(drawDuration(20*time.Hour) - 10*time.Hour)
		for _, listedAt := range []time.Time{segmentTime, {}} {
			require.WithinRange(t, computePartExpiry(listedAt, now), now.Add(8*time.Second), now.Add(18*time.Second))
		}
	}
}

func TestCacheLifetimeEndsWithTheURL(t *testing.T) {
	access := mediaAccess{validity: 18 * time.Second, authorizedAt: time.Now().Add(-time.Minute)}
	require.Equal(t, "public, max-age=0, immutable", access.formatCacheControl(false))
	access.validity = time.Hour
	require.Equal(t, "public, max-age=30", access.formatCacheControl(true))
	access.sharedQuery = "expires=1"
	require.Equal(t, "no-store", access.formatCacheControl(false))
}
