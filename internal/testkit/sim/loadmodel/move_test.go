package loadmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startFortyStreams returns 15 nodes with unlimited links, and starts the streams on the first.
func startFortyStreams(media Media) *Cluster {
	c := StartCluster(Config{Seed: 1, RegionCount: 5, SiteSizes: []int{1, 1, 1}, Machine: Machine{Cores: 2}})
	c.StartPublishers(Offer{Count: 40, Media: media, Nodes: c.Nodes[:1], Spread: time.Second})
	return c
}

func TestSlightlyOverloadedNodeKeepsHalfOfItsSessions(t *testing.T) {
	c := startFortyStreams(Media{BytesPerSecond: 75_000, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 5})
	c.RunFor(5 * time.Second)
	slow := c.Nodes[0]
	usedTime := slow.CPU.UsedTime
	c.RunFor(2 * time.Second)
	slow.CPU.Cores = 0.75 * (slow.CPU.UsedTime - usedTime).Seconds() / 2 // Without third copies it needs 0.8.
	moveCount := c.Measure(10 * time.Second).Handoffs
	require.Positive(t, moveCount)
	require.LessOrEqual(t, moveCount, len(c.Publishers)/2)
	require.Less(t, c.Publishers.GetBacklog(100), 500*time.Millisecond)
}

func TestSlowNodeMovesNewSessionsAndClosesNone(t *testing.T) {
	c := startFortyStreams(Video)
	c.SetMachine(Machine{Cores: 2, Send: 8}, c.Nodes[0])
	c.RunFor(6 * time.Second)
	require.Zero(t, c.ListCounters()["baton_shed_sessions_total"])
	require.Len(t, c.Publishers.ListAdmitted(), len(c.Publishers))
	require.Less(t, c.Publishers.GetBacklog(100), 500*time.Millisecond)
}
