package loadmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startSmallCluster has five nodes with four established streams each.
func startSmallCluster(seed uint64, machine Machine) *Cluster {
	c := StartCluster(Config{Seed: seed, RegionCount: 5, SiteSizes: []int{1}, AccessRoundTrip: 40 * time.Millisecond, Machine: machine})
	c.StartPublishers(Offer{Count: 20, Media: Video, Nodes: c.Nodes, Spread: time.Second})
	c.RunFor(4 * time.Second)
	return c
}

func TestFiguresDependOnlyOnTheSeed(t *testing.T) {
	measureCrash := func(seed uint64) Measurement {
		c := startSmallCluster(seed, Machine{Cores: 0.1, Send: 14, Receive: 20, Disk: 20})
		c.Nodes[0].Crash()
		return c.Measure(4 * time.Second)
	}
	first := measureCrash(1)
	require.Positive(t, first.Handoffs)
	require.Equal(t, first, measureCrash(1))
	require.NotEqual(t, first, measureCrash(2))
}

func TestEachResourceLimitsTheCommitRate(t *testing.T) {
	unlimited := startSmallCluster(1, Machine{}).Measure(4 * time.Second)
	require.InDelta(t, 20, unlimited.AckedStreams, 0.5)
	require.InDelta(t, 2, unlimited.SentRatio, 0.05)
	// A commit needs two copies, so half of the 20 streams fit at most.
	for name, machine := range map[string]Machine{"CPU": {Cores: 0.01}, "send": {Send: 2}, "receive": {Receive: 4}, "disk": {Disk: 4}} {
		c := startSmallCluster(1, Machine{})
		c.SetMachine(machine, c.Nodes...)
		c.RunFor(time.Second)
		require.Less(t, c.Measure(4*time.Second).AckedStreams, 11.0, name)
		require.Greater(t, c.Publishers.GetAckDelay(100), 2*time.Second, name)
	}
}
