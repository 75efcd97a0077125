package repair

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// backlogTimeout exceeds any round trip between two sites.
const backlogTimeout = 500 * time.Millisecond

// Backlog counts the outstanding work that the latest inspections found.
type Backlog struct {
	UnderReplicatedSegments int64 `cbor:"1,keyasint,omitempty"`
	UnarchivedSegments      int64 `cbor:"2,keyasint,omitempty"`
	UnarchivedBytes         int64 `cbor:"3,keyasint,omitempty"`
}

func (b *Backlog) addMultiple(other Backlog, factor int64) {
	b.UnderReplicatedSegments += factor * other.UnderReplicatedSegments
	b.UnarchivedSegments += factor * other.UnarchivedSegments
	b.UnarchivedBytes += factor * other.UnarchivedBytes
}

// SumBacklogs passes the total backlog of the nodes that answer to done.
func (s *Service) SumBacklogs(done func(Backlog)) {
	var total Backlog
	runConcurrently(s.env.Topology.Map().Nodes, func(node topology.Node, done func(error)) {
		if !s.node.Peers.GetStatus(node.ID).IsReachable {
			done(nil)
			return
		}
		env.Call(s.env.Router, node.ID, &backlogRequest{}, backlogTimeout, func(_ env.Sender, reply *backlogReply, err error) {
			if err == nil {
				total.addMultiple(Backlog(*reply), 1)
			}
			done(err)
		})
	}, func(error) { done(total) })
}

func (s *Service) serveBacklog(_ env.Sender, _ *backlogRequest, respond func(*backlogReply)) {
	respond(new(backlogReply(s.backlog)))
}
