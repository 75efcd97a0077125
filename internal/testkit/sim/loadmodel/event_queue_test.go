package loadmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstOfRequestsDoesNotDelayEstablishedStreams(t *testing.T) {
	c := StartCluster(Config{Seed: 1, RegionCount: 3, SiteSizes: []int{1}})
	media := Media{BytesPerSecond: 2000, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 1}
	node := c.Nodes[0]
	var sockets []*socket
	for range 5000 {
		c.dial(node, node, func(opened *socket) { sockets = append(sockets, opened) })
	}
	c.RunUntil(2*time.Minute, func() bool { return len(sockets) == 5000 })
	established := c.StartPublishers(Offer{Count: 10, Media: media, Nodes: c.Nodes[:1], Spread: time.Second})
	c.SetMachine(Machine{Cores: 0.2}, node)
	c.RunFor(3 * time.Second)
	established.ResetDelays()
	startedAt, servedCount := c.Now(), 0
	for _, opened := range sockets {
		opened.sendRequest(func() { servedCount++ })
	}
	require.True(t, c.RunUntil(5*time.Second, func() bool { return servedCount == len(sockets) }))
	require.Greater(t, c.Now()-startedAt, 900*time.Millisecond, "the burst keeps the node busy")
	c.RunFor(time.Second)
	require.Less(t, established.GetAckDelay(100), 300*time.Millisecond)
}
