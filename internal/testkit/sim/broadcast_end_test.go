package sim

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/read"
)

// The session has bytes only in its live log, so its broadcast starts at the same offset as the next.
func TestLiveReaderStopsAtTheEndOfASessionWithoutAnAck(t *testing.T) {
	for name, isEnded := range map[string]bool{"ended": true, "replaced": false} {
		t.Run(name, func(t *testing.T) {
			c := startLiveCluster(t)
			c.startSession(0, 0).commitLiveRange(5, 8)
			_, position := c.readLiveChunks(read.LivePosition{}, 8)
			if isEnded {
				c.requireEnd()
			}
			c.startSession(1, 0).sendChunks(0, 0, 12)
			c.RunFor(time.Second)
			chunks, err := c.followLive(position)
			if isEnded {
				require.Empty(t, chunks)
				require.ErrorIs(t, err, io.EOF)
			} else {
				require.NoError(t, err)
				require.Zero(t, chunks[0].Offset)
			}
		})
	}
}

func TestListedDurationExcludesAnOutageAfterTheLastFrame(t *testing.T) {
	for name, endStream := range map[string]func(*manualEncoder){
		"by the publisher": func(m *manualEncoder) { m.node.Run(m.session.End) },
		"by a request":     (*manualEncoder).requireEnd,
	} {
		t.Run(name, func(t *testing.T) {
			c := startLiveCluster(t)
			m := c.startSession(0, 0)
			m.sendChunks(0, 0, 2)
			c.RunFor(5 * time.Second)
			endStream(m)
			c.waitUntil("the stream ends", func() bool { return c.stream.GetRecord().HasEnded() })
			chosen := c.stream.GetRecord()
			listed := chosen.GetHistory().Broadcasts[0]
			require.Less(t, time.Duration(listed.EndedAt-listed.StartedAt)*time.Millisecond, time.Second)
			require.Greater(t, listed.EndedAt, chosen.SealedLast.Time)
		})
	}
}
