package repair

import (
	"errors"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
)

var errNoMajority = errors.New("no majority of the stream's acceptors is reachable")

// jobPacing describes one kind of background job.
type jobPacing struct {
	// roundCount is about the number of lease rounds of a job, with its audits.
	roundCount float64
	// Jobs that are more urgent than firstPriority are not paced.
	firstPriority int
}

var (
	scanPacing           = jobPacing{2, 1}
	inspectionPacing     = jobPacing{4, 1}
	repairPacing         = jobPacing{4, priorityMissingCopy}
	confirmationPacing   = jobPacing{3, 0}
	degradedStreamPacing = jobPacing{0.25, 0}
	collectionPacing     = jobPacing{2, 1}
)

// openCopyRoundCount lets the scrubber read three open copies per second on a delayed node.
const openCopyRoundCount = 1

// newPacedQueue returns a queue whose jobs yield to the live streams of this node and of the acceptors of their keys.
func newPacedQueue[K comparable](n *nodeContext, slotCount int, pacing jobPacing, getAcceptors func(K) []topology.NodeID) workQueue[K] {
	queue, pacer := newWorkQueue[K](slotCount), n.node.Peers.NewPacer(pacing.roundCount)
	queue.mayStart = func(key K, priority, waitingCount int, retry func()) bool {
		if priority < pacing.firstPriority {
			return true
		}
		acceptors := getAcceptors(key)
		if waitingCount > 1 {
			n.node.Peers.ProbeLoad(acceptors)
		}
		return pacer.TryStart(acceptors, waitingCount, retry)
	}
	return queue
}

// checkMajority precedes a background round. Without a majority, its retransmissions would all arrive when the outage ends.
func (n *nodeContext) checkMajority(stream string) error {
	if !n.node.Peers.IsMajorityReachable(n.node.Lease.GetAcceptors(stream)) {
		return errNoMajority
	}
	return nil
}

func (n *nodeContext) getSegmentAcceptors(key record.SegmentKey) []topology.NodeID {
	return n.node.Lease.GetAcceptors(key.Stream)
}

func (n *nodeContext) getShardAcceptors(shardIndex int) []topology.NodeID {
	return n.env.Topology.Map().Shards[shardIndex].Group.Members
}
