package segment

import (
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// omitThirdCopy stops the payload to one replica for the rest of the segment, once acks show that
// this node and a replica in another region work. That replica still gets watermarks and answers fences
// (S4). If either of the others fails, the owner rolls, and the next segment starts on three again.
func (w *Writer) omitThirdCopy() {
	if !w.pool.OmitsThirdCopy || w.omitted != nil || w.own == nil || len(w.replicas) < record.ReplicaCount {
		return
	}
	var second, third *replicaProgress
	for _, replica := range w.replicas {
		switch {
		case replica.priority == flow.PriorityOptional:
			third = replica
		case replica.isFailed || replica.isStalled || replica.synced == w.start || replica.sent < w.written:
			return
		case replica != w.own:
			second = replica
		}
	}
	clusterMap := w.pool.env.Topology.Map()
	ownNode, _ := clusterMap.FindNode(w.own.Node)
	if secondNode, _ := clusterMap.FindNode(second.Node); third != nil && secondNode.Region != ownNode.Region {
		w.omitted, third.unsent = third, nil
	}
}
