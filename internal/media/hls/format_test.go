package hls

import (
	"bytes"
	"context"
	"iter"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestPlaylistListsOnlyMPEGTS(t *testing.T) {
	const session, otherSession = "D.K.E", "FD.K.EF"
	for _, test := range []struct{ script, expectedLive, expectedReplay string }{
		{otherSession, "is not MPEG-TS at offset 0", "is not MPEG-TS at offset 0"},
		{"FD.K.K", "is not MPEG-TS at offset 0", "is not MPEG-TS at offset 0"},
		{otherSession + session, "SEQUENCE:2 4-6 6-8", "SEQUENCE:2 4-6 6-8"},
		{session + otherSession, "is not MPEG-TS at offset 752", "SEQUENCE:0 0-2 2-4"},
		{"D.K.SFD.K.K|", "is not MPEG-TS at offset 752", "SEQUENCE:0 0-2 2-4"},
		{otherSession + session + session + otherSession, "is not MPEG-TS at offset 2256", "SEQUENCE:2 4-6 6-8 8-10 10-12"},
		{session + otherSession + session, "SEQUENCE:4 8-10 10-12", "is not MPEG-TS at offset 752, between sessions that are: select one side with broadcast, end_offset or start_offset=1504"},
		{session + "FdK|.K.EF", "is not MPEG-TS at offset 940", "SEQUENCE:0 0-2 2-4"},
	} {
		service := NewService(new(memoryLog).apply(test.script))
		for kind, expected := range map[Kind]string{Live: test.expectedLive, Replay: test.expectedReplay} {
			text, err := requestPlaylist(t, service, Selection{Kind: kind}, packetBytes)
			if strings.HasPrefix(expected, "SEQUENCE") {
				require.NoError(t, err, "script=%s", test.script)
				require.Equal(t, "MEDIA-"+expected, strings.Join(regexp.MustCompile(`MEDIA-SEQUENCE:\d+|\d+-\d+`).FindAllString(text, -1), " "), "script=%s", test.script)
			} else {
				require.ErrorContains(t, err, `bad_request: stream "news" `+expected, "script=%s", test.script)
			}
		}
	}
}

func TestLargeRandomChunksAreNotTakenForMPEGTS(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for range 100 {
		log, payload := new(memoryLog), make([]byte, 1<<20)
		_, _ = random.Read(payload) // It never fails.
		log.appendChunk(protocol.FlagKeyframe|protocol.FlagDiscontinuity, payload)
		_, err := requestPlaylist(t, NewService(log.apply("E")), Selection{Kind: Replay}, 1)
		require.ErrorContains(t, err, "is not MPEG-TS")
	}
}

func TestForeignBytesBeforeTheFirstKeyframeKeepThePlaylist(t *testing.T) {
	log := new(memoryLog)
	log.appendChunk(protocol.FlagKeyframe|protocol.FlagDiscontinuity, slices.Concat(make([]byte, 3*probeBytes), bytes.Repeat(log.newPayload(), 3)))
	service := NewService(log.apply(".K.E"))
	for _, kind := range []Kind{Live, Replay} {
		text, err := requestPlaylist(t, service, Selection{Kind: kind}, 1)
		require.NoError(t, err)
		require.Equal(t, 2, strings.Count(text, "#EXTINF"))
	}
}

// slowReadLog takes readDelay for each read of chunks.
type slowReadLog struct {
	*memoryLog
	readDelay time.Duration
}

func (l slowReadLog) ReadRange(ctx context.Context, stream string, from, end protocol.Offset) iter.Seq2[protocol.Chunk, error] {
	select {
	case <-time.After(l.readDelay):
		return l.memoryLog.ReadRange(ctx, stream, from, end)
	case <-ctx.Done():
		return func(yield func(protocol.Chunk, error) bool) { yield(protocol.Chunk{}, ctx.Err()) }
	}
}

func TestFirstReplayWaitsOnlyWhileItsProbesAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sessionCount = 5 * maxConcurrentProbes
		log := new(memoryLog).apply(strings.Repeat("D.E", sessionCount))
		require.Len(t, listSegments(t, NewService(slowReadLog{log, buildTimeout * 2 / 5}), Replay), sessionCount)
		_, err := requestPlaylist(t, NewService(slowReadLog{log, 2 * buildTimeout}), Selection{Kind: Replay}, 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
