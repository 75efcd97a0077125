package sim

import (
	"reflect"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const catchUpPollInterval = 10 * time.Millisecond

var leasePackagePath = reflect.TypeFor[lease.Service]().PkgPath()

// splitRound is the sequence of faults that L5 and L6 exist for, which independent draws almost
// never produce within one round:
//
//  1. A proposer's request reaches one acceptor fewer than a majority.
//  2. One of those loses its vote with its disk, and catches up from acceptors that have not voted.
//  3. The request reaches one more acceptor, which completes a majority only with the lost vote.
//  4. The encoder moves to a node that hears only from the acceptors that lack the vote.
//
// It only composes delays and disk faults, the latter under selectLossyNodes like any other.
type splitRound struct {
	*injector
	stream      *streamWorkload
	requestType string
	// lossyVoter loses its disk, or is rolled back to snapshot.
	lossyVoter  *world.Node
	snapshot    world.DiskImage
	hasLostVote bool
	// delayedNodes holds the proposer and the other voters, once the round has begun. Their lease
	// messages reach only each other.
	delayedNodes []topology.NodeID
	// pendingVoters are the acceptors that the request has not reached, in random order.
	pendingVoters []topology.NodeID
}

func (f *injector) splitLeaseRound(*world.Node) {
	if f.activeSplit != nil {
		return
	}
	r := &splitRound{injector: f, stream: f.drawStream(), requestType: drawElement(f.Random, "prepareRequest", "acceptRequest")}
	acceptors := slices.Clone(f.oracle.GetLatestMap().GetAcceptors(r.stream.Name))
	f.Random.Shuffle(len(acceptors), reflect.Swapper(acceptors))
	r.lossyVoter, r.pendingVoters = f.GetNode(acceptors[0]), acceptors[1:]
	r.snapshot = r.lossyVoter.Disk.TakeSnapshot()
	f.activeSplit = r
	f.scheduleReversalAfter(2*lease.RoundTimeout, func() {
		f.activeSplit = nil
		f.Network.Release(func(packet world.Packet) bool { return slices.Contains(r.delayedNodes, packet.From.Node) })
	})
	r.moveEncoders(f.drawClientNode())
}

func (r *splitRound) shouldHoldPacket(packet world.Packet) bool {
	messageType := getMessageType(packet)
	if r.delayedNodes == nil && messageType.Name() == r.requestType && packet.From.Node != r.lossyVoter.ID {
		r.beginRound(packet.From.Node)
	}
	isReceiver := slices.Contains(r.delayedNodes, packet.To) || packet.To == r.lossyVoter.ID && !r.hasLostVote
	return !isReceiver && slices.Contains(r.delayedNodes, packet.From.Node) && messageType.PkgPath() == leasePackagePath
}

func (r *splitRound) beginRound(proposer topology.NodeID) {
	majority := (len(r.pendingVoters)+1)/2 + 1
	r.pendingVoters = slices.DeleteFunc(r.pendingVoters, func(node topology.NodeID) bool { return node == proposer })
	voterCount := max(0, len(r.pendingVoters)-majority)
	r.delayedNodes, r.pendingVoters = append([]topology.NodeID{proposer}, r.pendingVoters[:voterCount]...), r.pendingVoters[voterCount:]
	r.scheduleStep(r.scenario.maxLinkLatency+2*r.scenario.maxSyncLatency, r.loseVote)
}

func (r *splitRound) loseVote() {
	r.hasLostVote = true
	disk := r.lossyVoter.Disk
	r.restartWithDataLoss(r.lossyVoter, drawElement(r.Random, disk.Wipe, disk.CorruptRegisters, func() { disk.RestoreSnapshot(r.snapshot) }))
	if r.DrawBool(0.25) { // The vote then counts, and the catch-up must restore it.
		r.deliverRequest()
	}
	r.waitUntilCaughtUp(r.lossyVoter, drawElement(r.Random, r.completeRound, r.completeRound, r.wipeLastVoter))
}

// wipeLastVoter makes the last voter learn of the lost vote through a catch-up of its own.
func (r *splitRound) wipeLastVoter() {
	last := r.GetNode(r.pendingVoters[0])
	r.restartWithDataLoss(last, last.Disk.CorruptRegisters)
	r.waitUntilCaughtUp(last, r.completeRound)
}

func (r *splitRound) deliverRequest() {
	r.Network.Release(func(packet world.Packet) bool {
		return packet.From.Node == r.delayedNodes[0] && packet.To == r.pendingVoters[0]
	})
}

func (r *splitRound) completeRound() {
	r.delayedNodes = append(r.delayedNodes, r.pendingVoters[0])
	r.deliverRequest()
	r.scheduleStep(r.DrawDuration(lease.RoundTimeout), func() { r.moveEncoders(r.lossyVoter) })
}

func (r *splitRound) restartWithDataLoss(node *world.Node, replace func()) {
	if slices.Contains(r.selectLossyNodes(node), node) {
		r.replaceDisk(node, replace)
		r.startNode(node)
	}
}

func (r *splitRound) moveEncoders(node *world.Node) {
	for _, p := range r.stream.listPublishers() {
		r.detachConnection(p, false)
		p.connectTo(node)
	}
}

func (r *splitRound) waitUntilCaughtUp(node *world.Node, next func()) {
	if r.isCaughtUp(node) && !node.HasUnsyncedRegisters() {
		next()
		return
	}
	r.scheduleStep(catchUpPollInterval, func() { r.waitUntilCaughtUp(node, next) })
}

// scheduleStep calls step after delay, unless the fault has ended by then.
func (r *splitRound) scheduleStep(delay time.Duration, step func()) {
	r.AfterFunc(delay, func() {
		if r.activeSplit == r {
			step()
		}
	})
}
