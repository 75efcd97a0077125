package hls

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// replaceableLog is a Log whose stream can be lost and written again.
type replaceableLog struct {
	*memoryLog
	minEpoch protocol.Epoch
}

func (l *replaceableLog) ResolveSnapshot(ctx context.Context, stream string) (read.Snapshot, error) {
	snapshot, err := l.memoryLog.ResolveSnapshot(ctx, stream)
	snapshot.MinEpoch = l.minEpoch
	return snapshot, err
}

func TestPlaylistOmitsTheIndexOfALostBroadcast(t *testing.T) {
	log := &replaceableLog{memoryLog: new(memoryLog).apply("D...K...K...E")}
	service := NewService(log)
	_, err := requestPlaylist(t, service, Selection{Kind: Replay}, packetBytes)
	require.NoError(t, err)

	log.memoryLog, log.minEpoch = new(memoryLog).apply("D.....K.....E"), 1<<40
	expected, err := requestPlaylist(t, NewService(log), Selection{Kind: Replay}, packetBytes)
	require.NoError(t, err)
	actual, err := requestPlaylist(t, service, Selection{Kind: Replay}, packetBytes)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
