package sim

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func (f *injector) slowDisk(node *world.Node) {
	latency := drawElement(f.Random, &node.Disk.ChunkSyncLatency, &node.Disk.RegisterSyncLatency, &node.Disk.ReadLatency, &node.Disk.RegisterReadLatency)
	*latency = f.DrawDuration(maxResidualDelay)
	f.scheduleReversal(func() { *latency = 0 })
}

func (f *injector) fillDisk(node *world.Node) {
	node.Disk.IsFull = true
	f.scheduleReversal(func() { node.Disk.IsFull = false })
}

func (f *injector) fillAllDisks(*world.Node) {
	for _, node := range f.Nodes {
		f.fillDisk(node)
	}
}

func (f *injector) failDisk(node *world.Node) {
	node.Disk.Fail()
	f.damagedDisks[node] = true
	f.scheduleRestart(node)
}

func (f *injector) wipeDisk(node *world.Node) {
	for _, target := range f.selectLossyNodes(node) {
		f.replaceDisk(target, target.Disk.Wipe)
	}
}

// rollBackDisk takes a snapshot of a disk, or restores the one that an earlier call took.
func (f *injector) rollBackDisk(node *world.Node) {
	for _, target := range f.selectLossyNodes(node) {
		snapshot, found := f.snapshots[target]
		if !found || f.DrawBool(0.5) {
			f.snapshots[target] = target.Disk.TakeSnapshot()
		}
		if found {
			f.replaceDisk(target, func() { target.Disk.RestoreSnapshot(snapshot) })
		}
	}
}

func (f *injector) corruptRegisters(node *world.Node) {
	for _, target := range f.selectLossyNodes(node) {
		f.replaceDisk(target, target.Disk.CorruptRegisters)
	}
}

// corruptChunks favors the last chunk of a segment, which a recovery may need as its tail.
func (f *injector) corruptChunks(node *world.Node) {
	for _, target := range f.selectLossyNodes(node) {
		if f.DrawBool(0.5) {
			f.crashNodes(target)
		}
		f.oracle.InjectDataLoss(target, func() {
			for _, key := range target.Disk.ListSegments() {
				if chunks := target.Disk.ListChunks(key); len(chunks) > 0 && f.DrawBool(0.5) {
					target.Disk.CorruptChunk(key, drawElement(f.Random, chunks[len(chunks)-1], drawElement(f.Random, chunks...)).Offset)
				}
			}
		})
	}
}

func (f *injector) replaceDisk(node *world.Node, replace func()) {
	if !f.isDestroyed(node) {
		f.crashNodes(node)
		f.oracle.InjectDataLoss(node, replace)
		f.damagedDisks[node] = true
	}
}

// selectLossyNodes returns one node or all nodes of the site that may lose data now: that of
// preferred if the fault model allows it, and otherwise the site that lost data last, if any.
func (f *injector) selectLossyNodes(preferred *world.Node) []*world.Node {
	if preferred.Site != f.lossySite && f.hasRecoveredFromDataLoss() {
		if f.lossySite != "" {
			f.oracle.Counters["data_loss_in_another_site"]++
		}
		f.lossySite = preferred.Site
	}
	nodes := f.listSiteNodes(f.lossySite)
	if f.DrawBool(0.5) || len(nodes) == 0 {
		return nodes
	}
	return []*world.Node{drawElement(f.Random, nodes...)}
}

func (f *injector) hasRecoveredFromDataLoss() bool {
	latest := f.oracle.GetLatestMap()
	isRecovering := func(node *world.Node) bool {
		if f.isDestroyed(node) {
			isAcceptor := func(shard topology.Shard) bool { return slices.Contains(shard.Group.Members, node.ID) }
			return !latest.IsLost(node.ID) || latest.IsMoving() || slices.ContainsFunc(latest.Shards, isAcceptor)
		}
		return !f.isCaughtUp(node) || node.HasUnsyncedRegisters() || latest.IsMoving() || node.Env.Topology.Map().Version != latest.Version
	}
	return !slices.ContainsFunc(f.listSiteNodes(f.lossySite), isRecovering) && f.oracle.ForgetDataLoss()
}

func (f *injector) failArchive(*world.Node) {
	f.oracle.Archive.IsUnavailable = true
	f.scheduleReversal(func() { f.oracle.Archive.IsUnavailable = false })
}
