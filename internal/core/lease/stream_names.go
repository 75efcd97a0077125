package lease

import (
	"maps"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

// ListStreamNames returns, sorted, the streams that have a record register at any of a majority of the voters of a
// shard. That includes each stream whose first record was chosen before the call. Unlike ScanQuorum it needs only
// messages of the first release, and unlike SyncShard no local registers.
func (s *Service) ListStreamNames(shardIndex int, done func(streams []string, err error)) {
	current := s.getGroup(shardIndex)
	reports := s.startTransfer(current, true)
	fail := func() {
		done(nil, protocol.Errorf(protocol.CodeNoQuorum, "no majority of the acceptors %v listed the streams of shard %d", current.Members, shardIndex))
	}
	timer := s.env.AfterFunc(reportTimeout, func() {
		reports.cancel()
		fail()
	})
	reports.skipsRegisters, reports.onReport = true, keepVoterReport
	reports.advance = func() {
		if reports.isDone = reports.countSources((*source).hasReport) >= current.CountMajority(); !reports.isDone {
			return
		}
		timer.Stop()
		voters := slices.DeleteFunc(slices.Clone(reports.sources), (*source).lacksReport)
		names := map[string]bool{}
		s.collectStreamNames(voters, keyRange{Prefix: []byte(formatShardPrefix(levelRegister, shardIndex))}, names, func(isComplete bool) {
			if !isComplete || s.getGroup(shardIndex).Generation != current.Generation {
				fail()
				return
			}
			done(slices.Sorted(maps.Keys(names)), nil)
		})
	}
}

// collectStreamNames adds to names those in remaining at the first of voters, and those in its whole prefix at the others.
func (s *Service) collectStreamNames(voters []*source, remaining keyRange, names map[string]bool, done func(isComplete bool)) {
	if len(voters) == 0 {
		done(true)
		return
	}
	env.Call(s.env.Router, voters[0].node, &pageRequest{Ranges: []keyRange{remaining}}, maxPageTimeout, func(from env.Sender, page *pageReply, err error) {
		// Another boot may have an older disk, and a later map may have deleted the shard.
		if err != nil || from.Boot != voters[0].boot || !s.checkMapVersion(from.Node, page.MapVersion) {
			done(false)
			return
		}
		for _, entry := range page.Entries {
			if _, id, isRegister := parseRegisterKey(string(entry.Key)); isRegister && id.Position == recordPosition && id.getStream() == id.Name {
				names[id.Name] = true
			}
		}
		if len(page.Remaining) > 0 {
			s.collectStreamNames(voters, page.Remaining[0], names, done)
		} else {
			s.collectStreamNames(voters[1:], keyRange{Prefix: remaining.Prefix}, names, done)
		}
	})
}
