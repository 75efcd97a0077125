package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

func TestOnlyTheFirstChunksOfATakeoverAreUrgent(t *testing.T) {
	takeover, roll := record.SegmentKey{ID: record.SegmentID{Epoch: 7, Version: 1}}, record.SegmentKey{ID: record.SegmentID{Epoch: 7, Version: 2}}
	chunks := []protocol.Chunk{protocol.NewChunk(200, []byte("payload"))}
	var first env.UrgentMessage = &Append{Key: takeover, Start: 100, Watermark: 100, Chunks: chunks}
	require.True(t, first.IsUrgent())
	require.False(t, (&Append{Key: takeover, Start: 100, Watermark: 200, Chunks: chunks}).IsUrgent(), "after the first commit")
	require.False(t, (&Append{Key: takeover, Start: 100, Watermark: 100}).IsUrgent(), "a renewal")
	require.False(t, (&Append{Key: roll, Start: 100, Watermark: 100, Chunks: chunks}).IsUrgent(), "a roll")
}
