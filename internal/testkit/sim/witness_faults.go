package sim

import (
	"github.com/covey-live/baton/internal/core/witness"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// swapDisk exchanges a disk with the node's other one, which is empty at first. Half of the time it
// soon changes back, so that neither disk's history contains the other's.
func (f *injector) swapDisk(node *world.Node) {
	for _, target := range f.selectLossyNodes(node) {
		swap := func() {
			f.replaceDisk(target, func() {
				other := f.snapshots[target]
				f.snapshots[target] = target.Disk.TakeSnapshot()
				target.Disk.RestoreSnapshot(other)
			})
		}
		swap()
		if f.DrawBool(0.5) {
			f.startNode(target)
			f.scheduleDataLoss(target, swap)
		}
	}
}

// bypassWitness runs a boot that does not update the witness, as an older release does. It then
// restores the disk that matches the witness.
func (f *injector) bypassWitness(node *world.Node) {
	for _, target := range f.selectLossyNodes(node) {
		f.crashNodes(target)
		memory, snapshot := target.WitnessMemory, target.Disk.TakeSnapshot()
		target.WitnessMemory = nil
		f.startNode(target)
		target.WitnessMemory = memory
		f.scheduleDataLoss(target, func() { f.replaceDisk(target, func() { target.Disk.RestoreSnapshot(snapshot) }) })
	}
}

// scheduleDataLoss runs inject later, if the site of node may then still lose data.
func (f *injector) scheduleDataLoss(node *world.Node, inject func()) {
	f.scheduleReversal(func() {
		if !f.isStopped && f.lossySite == node.Site {
			inject()
		}
	})
}

// shrinkWitness reboots a node with a witness so small that it overflows, as other streams would cause.
func (f *injector) shrinkWitness(node *world.Node) {
	f.crashNodes(node)
	node.WitnessMemory = make(witness.Words, witness.CountWords(f.Random.IntN(4)))
}

// restartSurvivingProcess follows half of the final outages in which every witness is intact. The time
// limits of normal operation then apply from the node's first heartbeats.
func (s *simulation) restartSurvivingProcess() {
	if counters := s.oracle.Counters; counters["drawn_stale_witness"]+counters["drawn_small_witness"] > 0 || s.DrawBool(0.5) {
		return
	}
	s.oracle.Counters["final_process_restarts"]++
	node := drawElement(s.Random, s.selectNodes((*world.Node).IsRunning)...)
	node.KillProcess()
	s.stopReaders(func(*reader) bool { return true })
	node.Start()
	s.isStrict = false
	s.RunFor(2*s.scenario.maxLinkLatency + maxLinkEventDelay)
	s.isStrict = true
}

// restartProcess keeps the node's witness, on the disk that the option of that name selects.
func (s *scriptStep) restartProcess(node *world.Node) {
	node.KillProcess()
	disk := s.takeOption("disk", "same")
	switch disk {
	case "same":
	case "old":
		s.oracle.InjectDataLoss(node, func() { node.Disk.RestoreSnapshot(s.snapshots[node]) })
	case "empty":
		s.oracle.InjectDataLoss(node, node.Disk.Wipe)
	default:
		failScript("disk=%s, expected same, old or empty", disk)
	}
	node.Start()
}
