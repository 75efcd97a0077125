package repair

import (
	"errors"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// searchPageSize covers a broadcast of 45 minutes in one round.
const searchPageSize = 16

var errNotClosed = errors.New("no chosen record has closed the segment")

func (n *nodeContext) readChosenRecord(stream string, done func(record.Record, error)) {
	err := n.checkMajority(stream)
	if err != nil {
		n.env.Post(func() { done(record.Record{}, err) })
		return
	}
	n.node.Lease.Read(stream, func(snapshot lease.Snapshot, err error) {
		if err != nil || snapshot.IsChosen {
			done(snapshot.Record, err)
			return
		}
		n.node.Ingest.ResolveRecord(stream, done)
	})
}

// locateSegment returns the latest chosen descriptor of a closed segment. A nil descriptor without
// an error is positive evidence that the segment is abandoned or trimmed, both of which are final.
func (n *nodeContext) locateSegment(key record.SegmentKey, done func(*record.Descriptor, error)) {
	n.readChosenRecord(key.Stream, func(chosen record.Record, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		locateInLog(key, chosen, n.node.Lease.ListDescriptors, done)
	})
}

// descriptorLister is lease.Client.ListDescriptors, or its equivalent for local registers.
type descriptorLister func(stream string, from protocol.Offset, maxCount int, done func([]record.Descriptor, error))

func locateInLog(key record.SegmentKey, chosen record.Record, listDescriptors descriptorLister, done func(*record.Descriptor, error)) {
	switch inRecord := findSegment(chosen.Sealed, key.ID); {
	case !chosen.HasClosedSegment(key.ID):
		done(nil, errNotClosed)
	case inRecord != nil:
		listDescriptors(key.Stream, inRecord.Start, 1, func(page []record.Descriptor, err error) {
			done(findSegment(append(slices.Clip(page), *inRecord), key.ID), err)
		})
	default:
		// A retained descriptor leaves the record only after its register is chosen.
		movedEnd := chosen.SealedEnd
		if len(chosen.Sealed) > 0 {
			movedEnd = chosen.Sealed[0].Start
		}
		searchRegisters(key, listDescriptors, chosen.StartOffset, chosen.StartOffset, movedEnd, done)
	}
}

// findListedCopies asks the coordinators which of keys their own registers list on this node. That is
// a hint, which saves a quorum read for each copy that stays.
func (w *sweep) findListedCopies(keys []record.SegmentKey, done func(map[record.SegmentKey]auditedCopy)) {
	var coordinators []topology.NodeID
	batches, listed := map[topology.NodeID][]record.SegmentKey{}, map[record.SegmentKey]auditedCopy{}
	for _, key := range keys {
		coordinator := w.monitor.findCoordinator(key.Stream)
		batches[coordinator] = append(batches[coordinator], key)
		if len(batches[coordinator]) == 1 && w.node.Peers.GetStatus(coordinator).IsReachable {
			coordinators = append(coordinators, coordinator)
		}
	}
	runConcurrently(coordinators, func(coordinator topology.NodeID, done func(error)) {
		env.Call(w.env.Router, coordinator, &locateRequest{batches[coordinator]}, queryTimeout, func(_ env.Sender, reply *locateReply, err error) {
			if err == nil {
				for _, found := range reply.Listed {
					listed[found.Key] = found
				}
			}
			done(nil)
		})
	}, func(error) { done(listed) })
}

func (c *coordinator) serveLocate(from env.Sender, request *locateRequest, respond func(*locateReply)) {
	reply := &locateReply{}
	listLocally := func(stream string, from protocol.Offset, maxCount int, done func([]record.Descriptor, error)) {
		done(c.node.Lease.ListLocalDescriptors(stream, from, maxCount), nil)
	}
	for _, key := range request.Keys {
		if !c.getShard(key.Stream).isValid {
			continue
		}
		locateInLog(key, c.node.Lease.GetLocalRecord(key.Stream), listLocally, func(local *record.Descriptor, _ error) {
			if local != nil && hasReplica(local.Replicas, from.Node) {
				reply.Listed = append(reply.Listed, auditedCopy{key, local.Start, local.End})
			}
		})
	}
	respond(reply)
}

// searchRegisters bisects the descriptors that end in (low, high], whose IDs rise with their offsets.
// It excludes an offset range only if other segments cover it, never because a listing omits it.
func searchRegisters(key record.SegmentKey, listDescriptors descriptorLister, low, probe, high protocol.Offset, done func(*record.Descriptor, error)) {
	if low >= high {
		done(nil, nil)
		return
	}
	listDescriptors(key.Stream, probe, searchPageSize, func(page []record.Descriptor, err error) {
		page = slices.DeleteFunc(slices.Clone(page), func(sealed record.Descriptor) bool { return sealed.Start >= high })
		switch {
		case err != nil:
			done(nil, err)
			return
		case len(page) == 0 || countContiguous(page, probe) < len(page):
			done(nil, errTrimmed)
			return
		case page[0].ID.IsAfter(key.ID):
			high = probe
		case key.ID.IsAfter(page[len(page)-1].ID):
			low = page[len(page)-1].End
		default:
			done(findSegment(page, key.ID), nil)
			return
		}
		searchRegisters(key, listDescriptors, low, low+(high-low)/2, high, done)
	})
}

func findSegment(descriptors []record.Descriptor, id record.SegmentID) *record.Descriptor {
	if index := slices.IndexFunc(descriptors, func(sealed record.Descriptor) bool { return sealed.ID == id }); index >= 0 {
		return &descriptors[index]
	}
	return nil
}

// countContiguous returns the length of the prefix of page that has no gap from offset on.
func countContiguous(page []record.Descriptor, offset protocol.Offset) int {
	for index, sealed := range page {
		if sealed.Start > offset {
			return index
		}
		offset = sealed.End
	}
	return len(page)
}
