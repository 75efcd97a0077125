package sim

import (
	"time"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// maxDeletionDelay is the spacing of the real store's rounds of deletions.
const maxDeletionDelay = 2500 * time.Millisecond

// refuseRequests stands for other streams that fill the queues of a store, or for a lack of descriptors.
func (f *injector) refuseRequests(node *world.Node) {
	disk := node.Disk
	disk.MaxRefusalDelay = f.DrawDuration(maxResidualDelay)
	probability := drawElement(f.Random, &disk.RefusalProbability, &disk.RefusalProbability, &disk.RegisterReadRefusalProbability)
	*probability = drawElement(f.Random, 0.1, 0.5, 1)
	f.scheduleReversal(func() { *probability = 0 })
}

// failReads gives one disk, or all as on shared storage, I/O errors that pass. No stored byte is lost, so the oracle excuses nothing.
func (f *injector) failReads(node *world.Node) {
	registerProbability := drawElement(f.Random, 0, 0.5, 1)
	for _, target := range drawElement(f.Random, []*world.Node{node}, f.Nodes) {
		disk := target.Disk
		disk.HasReadErrors, disk.RegisterReadRefusalProbability = true, registerProbability
		f.scheduleReversal(func() { disk.HasReadErrors, disk.RegisterReadRefusalProbability = false, 0 })
	}
}

func (f *injector) rebuildIndex(node *world.Node) {
	node.Disk.IsRebuildingIndex = true
	node.Disk.RestoreDeletedChunks()
	f.damagedDisks[node] = true
	f.scheduleReversal(func() { node.Disk.IsRebuildingIndex = false })
}

func (f *injector) delayDeletions(node *world.Node) {
	node.Disk.MaxDeletionDelay = maxDeletionDelay
	f.scheduleReversalAfter(f.scenario.faultPhaseDuration, func() { node.Disk.MaxDeletionDelay = 0 })
}
