package oracle

import (
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// InjectDataLoss runs destroy, which damages the disk of node, and exempts the copies that it
// removes. The caller keeps within the fault model: one site, until ForgetDataLoss succeeds.
func (o *Oracle) InjectDataLoss(node *world.Node, destroy func()) {
	before := map[record.SegmentKey][]chunkCopy{}
	for _, key := range node.Disk.ListSegments() {
		for _, chunk := range node.Disk.ListChunks(key) {
			before[key] = append(before[key], chunkCopy{Chunk: chunk, node: node, isDestroyed: true})
		}
	}
	destroy()
	for key, copies := range before {
		for _, stored := range copies {
			if _, isIntact := node.Disk.FindChunk(key, stored.Offset); !isIntact {
				o.destroyedCopies[key] = append(o.destroyedCopies[key], stored)
			}
		}
	}
}

// ForgetDataLoss stops excusing destroyed copies if no log depends on one any more, and reports
// whether it did. Another site may then lose data.
func (o *Oracle) ForgetDataLoss() bool {
	for key := range o.destroyedCopies {
		// An ack of the destroyed copy may still be in flight to the writer of an open segment.
		if !o.GetStream(key.Stream).GetRecord().HasClosedSegment(key.ID) {
			return false
		}
	}
	if slices.ContainsFunc(o.streams, (*Stream).hasUncertainRegister) || o.CheckReplication(durableSiteCount) != nil {
		return false
	}
	for key, copies := range o.destroyedCopies {
		o.forgottenCopies[key] = append(o.forgottenCopies[key], copies...)
	}
	clear(o.destroyedCopies)
	return true
}

// hasUncertainRegister reports that the log may still depend on copies that no candidate lists.
func (s *Stream) hasUncertainRegister() bool {
	return s.records.isUncertain() || slices.ContainsFunc(s.descriptors, (*descriptorRegister).isUncertain)
}

// CheckReplication returns an error unless every retained sealed segment has complete, intact
// copies in siteCount sites, or in as many as the policy requires of an archived one.
func (o *Oracle) CheckReplication(siteCount int) error {
	for _, s := range o.streams {
		for _, candidate := range s.records.listCandidates() {
			for _, segment := range s.listSealedSegments(candidate.value) {
				expected := o.countRequiredSites(segment, siteCount)
				awaitsUpload := o.world.WallTime().Sub(time.UnixMilli(segment.SealedAt)).Abs() < o.policy.ThirdCopyDelay
				sites := s.listCompleteSites(segment)
				if awaitsUpload && o.spansRegions(segment, sites) || s.isForgottenProposal(segment) { // No one can repair the latter.
					expected = min(expected, durableSiteCount)
				}
				if len(sites) < expected {
					return fmt.Errorf("segment %v of stream %q is complete in sites %v, expected %d sites", segmentSummary{segment}, s.Name, sites, expected)
				}
			}
			if siteCount > durableSiteCount {
				break // No one repairs the segments of a record that is not chosen.
			}
		}
	}
	return nil
}

// spansRegions reports whether the replicas of segment in sites span two regions, if all of them do.
func (o *Oracle) spansRegions(segment *record.Descriptor, sites []string) bool {
	complete := record.Descriptor{Replicas: slices.DeleteFunc(slices.Clone(segment.Replicas), func(replica record.Replica) bool {
		return !slices.Contains(sites, o.world.GetNode(replica.Node).Site)
	})}
	return o.CountRegions(&complete) >= min(2, o.CountRegions(segment))
}

// isForgottenProposal reports an unchosen version of a descriptor that no current acceptor has.
func (s *Stream) isForgottenProposal(segment *record.Descriptor) bool {
	index := s.findDescriptorIndex(segment.Start)
	return index < len(s.descriptors) && slices.ContainsFunc(s.descriptors[index].proposals, func(version *proposal[*record.Descriptor]) bool {
		return version.value == segment && !version.isChosen && len(version.selectHolders(s.oracle.GetLatestMap().GetAcceptors(s.Name))) == 0
	})
}

// listSealedSegments returns every usable version of the retained sealed segments of candidate.
func (s *Stream) listSealedSegments(candidate *record.Record) (segments []*record.Descriptor) {
	for offset := candidate.StartOffset; offset < candidate.SealedEnd; {
		versions := s.listSegmentVersions(candidate, offset)
		if len(versions) == 0 {
			s.failf(Contiguity, "offset %d has no descriptor in the log of record %v", offset, recordSummary{candidate})
		}
		segments, offset = append(segments, versions...), versions[0].End
	}
	return segments
}

func (s *Stream) listCompleteSites(segment *record.Descriptor) (sites []string) {
	for _, replica := range segment.Replicas {
		stored, found := s.findCopy(segment, replica, segment.Start)
		for found && !stored.isDestroyed && stored.End() < segment.End {
			stored, found = s.findCopy(segment, replica, stored.End())
		}
		if found && !stored.isDestroyed && !slices.Contains(sites, stored.node.Site) {
			sites = append(sites, stored.node.Site)
		}
	}
	return sites
}
