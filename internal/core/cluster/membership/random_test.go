package membership_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds of TestChangesUnderRandomFaults")

// faultInjector crashes, pauses and partitions nodes. At most one node at a time has lost data.
type faultInjector struct {
	*testCluster
	images     map[topology.NodeID]world.DiskImage
	recovering *world.Node
}

func (f *faultInjector) injectFault() {
	node := f.Nodes[f.Random.IntN(len(f.Nodes))]
	if !node.IsRunning() || node.IsPaused() {
		return
	}
	switch duration := f.DrawDuration(2 * time.Second); f.Random.IntN(5) {
	case 0:
		node.Pause()
		f.AfterFunc(duration, node.Resume)
	case 1:
		f.Network.Isolate(node.ID)
		f.AfterFunc(duration, f.Network.Heal)
	case 2:
		f.images[node.ID] = node.Disk.TakeSnapshot()
	default:
		canLoseData := f.recovering == nil || f.hasRecovered(f.recovering)
		node.CrashDuringSync()
		if canLoseData {
			f.recovering = node
			node.Disk.RestoreSnapshot(f.images[node.ID])
		}
		f.AfterFunc(duration/time.Duration(1+f.Random.IntN(20)), node.Start)
	}
}

// hasRecovered reports whether node has the latest map, and has caught up in all its groups.
func (f *faultInjector) hasRecovered(node *world.Node) bool {
	status := f.nodes[node.ID].lease.GetStatus()
	hasLaterMap := func(other *world.Node) bool { return f.getMap(other.ID).Version > f.getMap(node.ID).Version }
	return node.IsRunning() && status.IsCaughtUp && len(status.AwaitedNodes) == 0 && !slices.ContainsFunc(f.Nodes, hasLaterMap)
}

// runChange injects faults, and repeats a change on random nodes until it succeeds.
func (f *faultInjector) runChange(start func(testNode, func(error))) {
	isRecorded := false
	for step, extraStepCount := 0, f.Random.IntN(12); extraStepCount > 0 || !isRecorded; step++ {
		if step == 1000 {
			f.t.Fatal("the change was never recorded")
		}
		if node := f.Nodes[f.Random.IntN(len(f.Nodes))]; isRecorded {
			extraStepCount--
		} else {
			node.Run(func() { start(f.nodes[node.ID], func(err error) { isRecorded = isRecorded || err == nil }) })
		}
		f.injectFault()
		f.RunFor(f.DrawDuration(1500 * time.Millisecond))
	}
}

func TestChangesUnderRandomFaults(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			original, replacements := "abcde"[:3+seed%3], "vwxyz"[:3+seed/3%3]
			c := newCluster(t, seed, len(original))
			added := c.createNodes(replacements)
			c.startNodes(replacements)
			load := c.startTakeovers(6, 40*time.Millisecond)
			c.Network.Faults = world.NetworkFaults{LossProbability: 0.05, DuplicationProbability: 0.05, DelayProbability: 0.1, MaxDelay: time.Second}
			faults := &faultInjector{testCluster: c, images: map[topology.NodeID]world.DiskImage{}}
			faults.runChange(func(n testNode, done func(error)) { n.AddNodes(added, done) })
			faults.runChange(func(n testNode, done func(error)) { n.DrainNodes(listIDs(original), done) })
			faults.runChange(func(n testNode, done func(error)) { n.RemoveNodes(listIDs(original), done) })
			c.Network.Faults = world.NetworkFaults{}
			for _, id := range listIDs(original) {
				c.waitUntil(func() bool { return c.getMap("v/1").IsLost(id) })
			}
			load.checkHistory()
		})
	}
}
