package lease

import "github.com/covey-live/baton/internal/core/cluster/topology"

// SyncShard merges the registers of a majority of the voters of a shard in which this node votes. It
// compares digests and transfers only the differences. Once done runs, each local register is at
// least the value that was chosen before the call. Without a majority it runs until cancel is called.
func (s *Service) SyncShard(shardIndex int, done func()) (cancel func()) {
	current := s.getGroup(shardIndex)
	merge := s.startTransfer(current, true)
	merge.onReport = func(peer *source, received *report, boot topology.BootID, _ int) {
		if peer.lacksReport() && received.IsCaughtUp && received.HasHandover {
			peer.setReport(received, boot)
		}
	}
	merge.advance = func() {
		if merge.isDone = merge.countMerged() >= current.CountMajority(); merge.isDone {
			s.env.Post(done)
		}
	}
	return merge.cancel
}
