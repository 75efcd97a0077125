package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

const (
	// maxPageEntries keeps the event that builds or merges a page within a few milliseconds.
	maxPageEntries = 1024
	maxPageRanges  = maxPageEntries
	// maxPageBytes is exceeded by at most one entry per range.
	maxPageBytes = 256 << 10
	// maxFetchShardCount gives a node that lacks all 256 shards four pages in flight per peer.
	maxFetchShardCount = 64
	// The timeout of a page doubles from minPageTimeout to maxPageTimeout, which allows 0.5 Mbps.
	minPageTimeout = 500 * time.Millisecond
	maxPageTimeout = 4 * time.Second
)

// fetch merges the registers of several shards from one boot of one peer. It walks the peer's hash
// trees depth first and skips the subtrees that equal the local ones, so pending holds about one
// page of ranges per level. Registers only rise in the merge order, so the result includes the
// peer's state at the time of its reports.
type fetch struct {
	peer                env.Sender
	targets             []fetchTarget
	pending             []keyRange
	timeout, lastPageAt time.Duration
	// hasLargeShards enables bulk copies.
	hasLargeShards bool
}

type fetchTarget struct {
	source *source
	report *report
}

func (t fetchTarget) isObsolete() bool {
	return t.source.transfer.isDone || t.source.report != t.report
}

func (s *Service) startFetches(node topology.NodeID, sources []*source) {
	for batch := range slices.Chunk(sources, maxFetchShardCount) {
		s.startFetch(node, batch)
	}
}

func (s *Service) startFetch(node topology.NodeID, batch []*source) {
	started := &fetch{peer: env.Sender{Node: node, Boot: batch[0].boot}, timeout: minPageTimeout}
	for _, peer := range batch {
		peer.isFetching = true
		switch shardIndex := peer.transfer.shardIndex; {
		case node == s.env.Self || s.table.hasDigest(formatShardPrefix(levelShard, shardIndex), encodeDigest(peer.report.Digest)):
			peer.isMerged = true
		case peer.boot != started.peer.Boot:
			peer.setReport(nil, 0)
		default:
			started.targets = append(started.targets, fetchTarget{source: peer, report: peer.report})
			started.pending = append(started.pending, keyRange{Prefix: []byte(formatShardPrefix(levelBucket, shardIndex)), Digest: encodeDigest(peer.report.Digest)})
		}
	}
	s.shuffleRanges(started.pending)
	s.requestPage(started)
}

func (s *Service) requestPage(f *fetch) {
	f.targets = slices.DeleteFunc(f.targets, fetchTarget.isObsolete)
	if len(f.targets) == 0 || s.table.err != nil {
		s.endBulkCopy(f)
		return
	}
	rangeCount := s.selectRanges(f)
	if len(f.pending) == 0 {
		s.finishFetch(f, func(peer *source) { peer.isMerged = true })
		return
	}
	if rangeCount == 0 {
		s.env.AfterFunc(retransmitInterval/2, func() { s.requestPage(f) })
		return
	}
	env.Call(s.env.Router, f.peer.Node, &pageRequest{Ranges: slices.Clone(f.pending[:rangeCount])}, f.timeout, func(from env.Sender, page *pageReply, err error) {
		switch {
		case err != nil:
			f.timeout = min(2*f.timeout, maxPageTimeout)
			s.requestPage(f)
		case from != f.peer || !s.checkMapVersion(from.Node, page.MapVersion):
			// Another boot may have an older disk, and a later map may have deleted the shard.
			s.finishFetch(f, func(peer *source) { peer.setReport(nil, 0) })
		case !f.hasLargeShards && s.showsLargeMissingShard(page):
			f.hasLargeShards = true
			s.requestPage(f)
		default:
			f.lastPageAt = s.env.Now()
			s.loadPage(page, f.pending[0].isBulk(), func(err error) {
				if err == nil {
					err = s.mergePage(f.withoutOptionalPromises(page), func() {
						f.pending = slices.Concat(s.listChildRanges(page), page.Remaining, f.pending[rangeCount:])
						s.requestPage(f)
					})
				}
				if err != nil {
					s.table.scheduleRetry(func() { s.requestPage(f) })
				}
			})
		}
	})
}

// loadPage calls done, possibly at once, when page can be merged and compared without the disk.
func (s *Service) loadPage(page *pageReply, isBulk bool, done func(error)) {
	listUncachedKeys := func() (keys []string) {
		for _, entry := range page.Entries {
			if shardIndex, id, isRegister := parseRegisterKey(string(entry.Key)); isRegister {
				keys = s.table.appendUncachedKeys(keys, shardIndex, id, true)
			} else {
				keys = s.table.appendUncached(keys, string(entry.Key))
			}
		}
		return keys
	}
	if isBulk && len(page.Entries) > 0 {
		s.table.loadSparseRange(string(page.Entries[0].Key), string(page.Entries[len(page.Entries)-1].Key), listUncachedKeys, done)
	} else {
		s.table.loadKeys(listUncachedKeys(), done)
	}
}

// selectRanges moves the ranges of the next request to the front of f.pending, and returns their
// number. It drops those that equal the local ones.
func (s *Service) selectRanges(f *fetch) int {
	if s.selectBulkRange(f) {
		return 1
	}
	var selected, postponed []keyRange
	for _, pending := range f.pending {
		switch shardIndex := pending.getShardIndex(); {
		case len(selected) == maxPageRanges || s.isCopiedByOther(f, shardIndex):
			postponed = append(postponed, pending)
		case !s.table.hasDigest(formatParentKey(string(pending.Prefix)), pending.Digest):
			selected = append(selected, pending)
		}
	}
	f.pending = slices.Concat(selected, postponed)
	return len(selected)
}

func (s *Service) finishFetch(f *fetch, update func(*source)) {
	for _, target := range f.targets {
		if !target.isObsolete() {
			update(target.source)
		}
	}
	s.scheduleTransfers()
}

func (s *Service) listChildRanges(page *pageReply) (ranges []keyRange) {
	for _, entry := range page.Entries {
		if len(entry.Key) > 0 && entry.Key[0] < levelRegister {
			ranges = append(ranges, keyRange{Prefix: []byte(formatChildPrefix(string(entry.Key))), Digest: entry.Value})
		}
	}
	s.shuffleRanges(ranges)
	return ranges
}

// shuffleRanges makes concurrent fetches start in different subtrees, so that each can skip the
// ones that another has already merged.
func (s *Service) shuffleRanges(ranges []keyRange) {
	s.env.Random.Shuffle(len(ranges), func(i, j int) { ranges[i], ranges[j] = ranges[j], ranges[i] })
}

// mergePage merges the registers of page. If that changes any, done waits for the sync, which
// bounds the unsynced data of a fetch. After a read error it has merged nothing.
func (s *Service) mergePage(page *pageReply, done func()) error {
	var changes []registerChange
	for _, entry := range page.Entries {
		shardIndex, id, isRegister := parseRegisterKey(string(entry.Key))
		if !isRegister {
			continue
		}
		change, isTrimmed, err := s.table.loadRegister(shardIndex, id)
		if err != nil {
			return err
		}
		if !isTrimmed {
			change.next = change.stored.merge(s.table.decodeStored(entry.Value))
			changes = append(changes, change)
		}
	}
	if len(changes) == 0 {
		done()
		return nil
	}
	s.env.Metrics.Add(fetchedRegistersMetric, len(changes))
	slices.SortFunc(changes, func(a, b registerChange) int { return cmp.Compare(a.key, b.key) })
	changes = slices.CompactFunc(changes, func(a, b registerChange) bool { return a.key == b.key })
	err := s.table.writeRegisters(changes, done)
	if err != nil {
		return err
	}
	for _, change := range changes {
		if shardIndex, id, _ := parseRegisterKey(change.key); id.Position == trimPosition {
			s.deleteTrimmedDescriptors(shardIndex, id, change.next)
		}
	}
	return nil
}

func (s *Service) handlePageRequest(_ env.Sender, request *pageRequest, respond func(*pageReply)) {
	page := &pageReply{}
	s.table.store.Query(func(reader env.RegisterReader) error { return page.appendRanges(reader, request.Ranges) }, func(err error) {
		err = s.table.checkRead(err)
		if err == nil && s.table.err == nil {
			page.MapVersion = s.chosenMap.Version // A map that arrived during the query may have deleted registers.
			respond(page)
		}
	})
}

func (page *pageReply) appendRanges(reader env.RegisterReader, ranges []keyRange) error {
	byteCount := 0
	for index, requested := range ranges {
		rest, err := page.appendRange(reader, &byteCount, requested)
		if rest != nil {
			page.Remaining = append([]keyRange{*rest}, ranges[index+1:]...)
		}
		if rest != nil || err != nil {
			return err
		}
	}
	return nil
}

// appendRange adds the entries of requested to page, and returns the part that did not fit, or nil.
func (page *pageReply) appendRange(reader env.RegisterReader, byteCount *int, requested keyRange) (*keyRange, error) {
	prefix := string(requested.Prefix)
	entries, err := reader.Scan(prefix+string(requested.From), prefix+prefixEnd, max(maxPageEntries-len(page.Entries), 0)+1)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if len(page.Entries) >= maxPageEntries || *byteCount >= maxPageBytes {
			requested.From = []byte(entry.Key[len(prefix):])
			return &requested, nil
		}
		page.Entries = append(page.Entries, pageEntry{Key: []byte(entry.Key), Value: entry.Value})
		*byteCount += len(entry.Key) + len(entry.Value)
	}
	// Registers of this block may have been trimmed since its digest was sent: add the evidence.
	if shardIndex, id, isRegister := parseRegisterKey(prefix + "\x00\x00\x00\x00"); isRegister && id.Position>>32 != trimPosition>>32 {
		key := id.withPosition(trimPosition).formatKey(shardIndex)
		var value []byte
		value, err = reader.Get(key)
		if value != nil {
			page.Entries = append(page.Entries, pageEntry{Key: []byte(key), Value: value})
		}
	}
	return nil, err
}
