package lease

import (
	"cmp"
	"maps"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
)

// maxScanCount keeps a reply with only records, at up to 2 KiB each, near 256 KiB.
const maxScanCount = 128

// ScannedRegister is the highest state of a register at a majority of its acceptors.
type ScannedRegister struct {
	StoredRegister
	// IsChosen reports whether that majority confirms the state under L3.
	IsChosen bool
}

// ScanQuorum returns a page of the registers of a shard, from a majority that has this node's map.
// The order is the reverse of ListLocalRegisters, so a descriptor that leaves its record is still
// ahead of the scan. A record without IsChosen ends its page: the caller must resolve it before it continues.
func (s *Service) ScanQuorum(shardIndex int, from Cursor, done func(page []ScannedRegister, next Cursor, err error)) {
	mapVersion := s.chosenMap.Version
	s.startRound(&round{
		tally: tally{group: s.getGroup(shardIndex)},
		newRequest: func(header roundHeader) env.Message {
			return &scanRequest{roundHeader: header, End: []byte(from), MapVersion: mapVersion}
		},
		done: func(replies *tally) {
			page, next := s.summarizeScan(replies)
			done(page, next, replies.checkMajority())
		},
	})
}

func (s *Service) summarizeScan(replies *tally) (page []ScannedRegister, next Cursor) {
	states := map[string]map[*roundReply]register{}
	for _, reply := range replies.replies {
		if reply == nil {
			continue
		}
		for _, entry := range reply.Scanned {
			if states[string(entry.Key)] == nil {
				states[string(entry.Key)] = map[*roundReply]register{}
			}
			states[string(entry.Key)][reply] = s.table.decodeStored(entry.Value)
		}
		if reply.HasFurtherKeys {
			next = max(next, Cursor(reply.Scanned[len(reply.Scanned)-1].Key))
		}
	}
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(states))) {
		if key < string(next) {
			break
		}
		_, id, _ := parseRegisterKey(key)
		result := replies.summarizeStates(func(reply *roundReply) register { return states[key][reply] })
		if stored, isListed := newStoredRegister(id, result.highest, s.decodeRecord); isListed {
			page = append(page, ScannedRegister{stored, result.isChosen})
			if stored.Record != nil && !result.isChosen {
				return page, Cursor(key)
			}
		}
	}
	return page, next
}

func (s *Service) handleScan(from env.Sender, request *scanRequest) {
	isRefused := !s.checkMapVersion(from.Node, request.MapVersion) || s.newRoundReply(from.Node, request.roundHeader) == nil
	if isRefused {
		return
	}
	s.reportDiskWait(from.Node, request.roundHeader)
	prefix := formatShardPrefix(levelRegister, request.Group.ShardIndex)
	end := cmp.Or(string(request.End), prefix+prefixEnd)
	var entries []env.KeyValue
	s.table.queryRange(prefix, end, func(reader env.RegisterReader) (err error) {
		entries, err = reader.ScanReverse(prefix, end, maxScanCount)
		return err
	}, func(err error) {
		reply := s.newRoundReply(from.Node, request.roundHeader)
		if err != nil || reply == nil {
			return
		}
		for _, entry := range entries {
			reply.Scanned = append(reply.Scanned, pageEntry{Key: []byte(entry.Key), Value: entry.Value})
		}
		reply.HasFurtherKeys = len(entries) == maxScanCount
		s.table.write(nil, func() { s.env.Router.Send(from.Node, reply) })
	})
}
