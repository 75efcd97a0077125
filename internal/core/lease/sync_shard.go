package lease

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// SyncShard merges the values of a majority of the voters of a shard in which this node votes. It
// compares digests and transfers only the differences. Once done runs, each local register is at
// least the value that was chosen before the call. Without a majority it runs until cancel is called.
func (s *Service) SyncShard(shardIndex int, done func()) (cancel func()) {
	return s.startValueMerge(shardIndex, done).cancel
}

func (s *Service) startValueMerge(shardIndex int, done func()) *transfer {
	current := s.getGroup(shardIndex)
	merge := s.startTransfer(current, true)
	merge.skipsPromises = true
	merge.onReport = keepVoterReport
	merge.advance = func() {
		merge.isDone = merge.countMerged() >= current.CountMajority()
		if merge.isDone {
			s.env.Post(done)
		}
	}
	return merge
}

// keepVoterReport keeps the first report in which peer votes.
func keepVoterReport(peer *source, received *report, boot topology.BootID, _ int) {
	if peer.lacksReport() && received.IsCaughtUp && received.HasHandover {
		peer.setReport(received, boot)
	}
}

// withoutOptionalPromises returns page without the promises that no target of f needs. The promise of
// a failed takeover could otherwise spread from a minority to a majority, and preempt a live owner.
func (f *fetch) withoutOptionalPromises(page *pageReply) *pageReply {
	needsPromises := map[int]bool{}
	for _, target := range f.targets {
		if merge := target.source.transfer; !merge.skipsPromises {
			needsPromises[merge.shardIndex] = true
		}
	}
	result := *page
	result.Entries = slices.Clone(page.Entries)
	for index, entry := range page.Entries {
		if len(entry.Key) < shardKeyBytes || entry.Key[0] != levelRegister || needsPromises[keyRange{Prefix: entry.Key}.getShardIndex()] {
			continue
		}
		state, err := decodeRegister(entry.Value)
		if err == nil && state.Promised > state.Revision.Epoch {
			state.Promised, state.PromisedTo = state.Revision.Epoch, 0
			result.Entries[index].Value = state.encode()
		}
	}
	return &result
}
