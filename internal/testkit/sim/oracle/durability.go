package oracle

import (
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// durableSiteCount is the number of sites that promise 1 requires.
const durableSiteCount = 2

// chunkCopy is a chunk that a node has synced.
type chunkCopy struct {
	protocol.Chunk
	node        *world.Node
	isDestroyed bool
}

func (s *Stream) checkCandidates() { s.checkRange(0, s.committedEnd) }

// checkRange checks the committed chunks in [from, end) against every candidate record.
func (s *Stream) checkRange(from, end protocol.Offset) {
	chunks := s.committed[s.findChunkIndex(from):s.findChunkIndex(end)]
	for _, candidate := range s.records.listCandidates() {
		s.checkLog(candidate.value, chunks)
	}
}

// checkLog checks that the log of candidate durably holds the chunks that it has not trimmed.
func (s *Stream) checkLog(candidate *record.Record, chunks []protocol.Chunk) {
	var versions []*record.Descriptor
	for _, chunk := range chunks {
		if chunk.End() <= candidate.StartOffset {
			continue
		}
		if len(versions) == 0 || versions[0].End != 0 && chunk.Offset >= versions[0].End {
			versions = s.listSegmentVersions(candidate, chunk.Offset)
		}
		if len(versions) == 0 {
			s.failf(Durability, "the committed chunk at offset %d is not in the log of record %v", chunk.Offset, recordSummary{candidate})
		}
		for _, segment := range versions {
			s.checkCopies(candidate, segment, chunk)
		}
	}
}

// listSegmentVersions returns each descriptor that a reader of candidate could use for offset.
func (s *Stream) listSegmentVersions(candidate *record.Record, offset protocol.Offset) (versions []*record.Descriptor) {
	if offset >= candidate.SealedEnd {
		if candidate.Open == nil {
			return nil
		}
		return []*record.Descriptor{candidate.Open}
	}
	if index := s.findDescriptorIndex(offset); index < len(s.descriptors) && s.descriptors[index].start <= offset {
		register := s.descriptors[index]
		for _, version := range register.listCandidates() {
			versions = append(versions, version.value)
		}
		if register.latestChosen != nil {
			return versions
		}
	}
	for index := range candidate.Sealed {
		if sealed := &candidate.Sealed[index]; sealed.Start <= offset && offset < sealed.End {
			return append(versions, sealed)
		}
	}
	return nil
}

func (s *Stream) checkCopies(candidate *record.Record, segment *record.Descriptor, chunk protocol.Chunk) {
	var buffer [record.ReplicaCount]string
	sites, hasIntactCopy := buffer[:0], false
	for _, replica := range s.listHolders(segment, chunk.Offset) {
		stored, found := s.findCopy(segment, replica, chunk.Offset)
		if !found {
			continue
		}
		if !isSameChunk(stored.Chunk, chunk) {
			s.failf(Contiguity, "chunk %+v is committed, but %s has %+v in the log of record %v", chunk.ChunkHeader, replica.Node, stored.ChunkHeader, recordSummary{candidate})
		}
		hasIntactCopy = hasIntactCopy || !stored.isDestroyed
		if !slices.Contains(sites, stored.node.Site) {
			sites = append(sites, stored.node.Site)
		}
	}
	if segment.Archived {
		s.checkObject(segment, chunk)
	}
	if requiredCount := s.oracle.countRequiredSites(segment, durableSiteCount); requiredCount > 0 && (len(sites) < requiredCount || !hasIntactCopy) {
		s.failf(Durability, "the committed chunk at offset %d was synced in sites %v (has_intact_copy=%t) of segment %v of record %v",
			chunk.Offset, slices.Clone(sites), hasIntactCopy, segmentSummary{segment}, recordSummary{candidate})
	}
}

// listHolders returns the replicas of segment. A fault may destroy one of the two copies of an archived segment
// after its verification, and before the third is dropped. Only then do the replicas of earlier versions count:
// such a node must keep its copy, and list it again.
func (s *Stream) listHolders(segment *record.Descriptor, offset protocol.Offset) []record.Replica {
	holders := segment.Replicas
	if segment.Archived && len(holders) == durableSiteCount && s.lacksOnlyForgottenCopies(segment, offset) {
		for _, version := range s.descriptors[s.findDescriptorIndex(segment.Start)].proposals {
			if version.value.Version < segment.Version {
				holders = slices.Concat(holders, version.value.Replicas)
			}
		}
	}
	return holders
}

// lacksOnlyForgottenCopies reports whether a replica lacks offset, and each such replica lost it
// to a fault before the last ForgetDataLoss.
func (s *Stream) lacksOnlyForgottenCopies(segment *record.Descriptor, offset protocol.Offset) (lacksCopy bool) {
	forgotten := s.oracle.forgottenCopies[record.SegmentKey{Stream: s.Name, ID: segment.ID}]
	for _, replica := range segment.Replicas {
		if _, found := s.findCopy(segment, replica, offset); !found {
			_, lacksCopy = findDestroyedCopy(forgotten, s.oracle.world.GetNode(replica.Node), offset)
			if !lacksCopy {
				return false
			}
		}
	}
	return lacksCopy
}

// findCopy returns the replica's chunk that contains offset, even if a fault has destroyed it.
func (s *Stream) findCopy(segment *record.Descriptor, replica record.Replica, offset protocol.Offset) (chunkCopy, bool) {
	key, node := record.SegmentKey{Stream: s.Name, ID: segment.ID}, s.oracle.world.GetNode(replica.Node)
	if chunk, found := node.Disk.FindChunk(key, offset); found {
		return chunkCopy{Chunk: chunk, node: node}, true
	}
	return findDestroyedCopy(s.oracle.destroyedCopies[key], node, offset)
}

func findDestroyedCopy(copies []chunkCopy, node *world.Node, offset protocol.Offset) (chunkCopy, bool) {
	for _, destroyed := range copies {
		if destroyed.node == node && destroyed.Offset <= offset && offset < destroyed.End() {
			return destroyed, true
		}
	}
	return chunkCopy{}, false
}

// readChunk returns any copy of the chunk that contains offset in the log of candidate.
func (s *Stream) readChunk(candidate *record.Record, offset protocol.Offset) (protocol.Chunk, bool) {
	for _, segment := range s.listSegmentVersions(candidate, offset) {
		for _, replica := range segment.Replicas {
			if stored, found := s.findCopy(segment, replica, offset); found {
				return stored.Chunk, true
			}
		}
		if archived, found := s.findArchivedChunk(segment, offset); found {
			return archived, true
		}
	}
	return protocol.Chunk{}, false
}
