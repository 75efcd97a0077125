package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestOwnerStoresASplitWhereMPEGTSContinuesAfterATimeout(t *testing.T) {
	c := startClusterWithOptions(t, 1, getShortTimeoutOptions)
	p := c.startPublisher("a/1", streamName)
	follower := c.startFollowers(p, "e/1")[0]
	p.stopGenerating()
	c.GetNode("a/1").Crash()
	require.True(t, c.RunUntil(2*time.Minute, func() bool { return follower.err != nil }))
	flagsBefore := c.resolveSnapshot("b/1").Record.SealedFlags

	p.connectTo("b/1")
	packet := protocol.NewChunk(p.connection.nextOffset, append([]byte{0x47}, make([]byte, 187)...))
	p.connection.nextOffset = packet.End()
	p.connection.node.Run(func() { p.connection.owner.Write(packet) })
	p.endStream()
	require.EqualValues(t, 1, c.resolveSnapshot("b/1").Record.SealedFlags.Subtract(flagsBefore).Splits)
}
