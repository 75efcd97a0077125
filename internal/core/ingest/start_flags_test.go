package ingest

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestSessionThatContinuesAfterATimeoutStartsASegment(t *testing.T) {
	packets := protocol.NewChunk(0, bytes.Repeat(append([]byte{transportSyncByte}, make([]byte, 187)...), 3))
	require.Equal(t, protocol.FlagDiscontinuity|protocol.FlagSplit, getBroadcastStartFlags(packets, true))
	require.Equal(t, protocol.FlagDiscontinuity, getBroadcastStartFlags(packets, false))
	require.Equal(t, protocol.FlagDiscontinuity, getBroadcastStartFlags(protocol.NewChunk(0, make([]byte, 188)), true))
	packets.Flags = protocol.FlagKeyframe
	require.Equal(t, protocol.FlagDiscontinuity, getBroadcastStartFlags(packets, true))
}
