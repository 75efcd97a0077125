package ingest

import (
	"cmp"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// choosePreferredNode returns the ResumeState.PreferredNode of a session that arrives with hello.
func (s *Service) choosePreferredNode(hello Hello) topology.NodeID {
	preferred := cmp.Or(hello.State.PreferredNode, hello.WatchedOwner)
	if s.peers.GetNode(preferred).Region == s.peers.GetNode(s.env.Self).Region {
		return ""
	}
	return preferred
}

// GetStream implements standby.Publisher.
func (o *Owner) GetStream() string { return o.hello.Stream }

// GetPreferredNode implements standby.Publisher.
func (o *Owner) GetPreferredNode() topology.NodeID { return o.hello.State.PreferredNode }

// GetBitrate implements standby.Publisher.
func (o *Owner) GetBitrate() int64 {
	if o.session == nil {
		return 0
	}
	return o.session.GetBitrate()
}

// EstimateBitrate implements standby.Publisher.
func (o *Owner) EstimateBitrate() int64 {
	if o.session == nil {
		return 0
	}
	return o.session.EstimateBitrate()
}

// GetChunkInterval implements standby.Publisher.
func (o *Owner) GetChunkInterval() time.Duration { return o.lateness.chunkInterval }

// GetLoad implements standby.Publisher.
func (o *Owner) GetLoad() int64 {
	if o.session == nil {
		return 0
	}
	return o.session.GetLoad()
}

// ListReplicas implements standby.Publisher.
func (o *Owner) ListReplicas() []topology.NodeID {
	if o.writer == nil {
		return nil
	}
	if o.state != ownerProposing {
		return o.writer.ListReplicas()
	}
	return o.listChosenReplicas() // Until a roll is chosen, a takeover may need the earlier replicas.
}

func (o *Owner) listChosenReplicas() (nodes []topology.NodeID) {
	if o.chosen.Open != nil {
		for _, replica := range o.chosen.Open.Replicas {
			nodes = append(nodes, replica.Node)
		}
	}
	return nodes
}

// GetUncommittedAge implements standby.Publisher.
func (o *Owner) GetUncommittedAge() time.Duration {
	switch {
	case o.liveOwner != nil:
		return o.liveOwner.GetUncommittedAge()
	case o.writer == nil || o.state.isTakingOver():
		return 0
	default:
		return o.writer.GetUncommittedAge()
	}
}

// CountCommits returns how many takeovers and acks this node's sessions have had.
func (s *Service) CountCommits() uint64 { return s.commitCount }

// IsWaiting implements standby.Publisher.
func (o *Owner) IsWaiting() bool {
	return o.state.isTakingOver() || o.state.isProposing() || o.state == ownerPreempted || o.writer != nil && o.getReceivedEnd() > o.acked
}
