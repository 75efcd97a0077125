package oracle

import (
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Policy says which copies the cluster is configured to give up.
type Policy struct {
	// MaxAge and MaxStreamBytes are the retention limits; 0 disables one.
	MaxAge                              time.Duration
	MaxStreamBytes                      int64
	HasArchive, ArchiveSurvivesSiteLoss bool
	// ThirdCopyDelay is the time after its seal for which a segment needs only two copies.
	ThirdCopyDelay time.Duration
}

// ObserveSecondWrongClock leaves the monotonic clocks as the only measure of Policy.MaxAge.
func (o *Oracle) ObserveSecondWrongClock() { o.hasSeveralWrongClocks = true }

// ObserveMonotonicClockJump lets a segment expire that much earlier, but only if several wall clocks were wrong too.
func (o *Oracle) ObserveMonotonicClockJump(delta time.Duration) { o.monotonicClockError += delta }

func (o *Oracle) observeArchive() {
	previousCount := o.objectCount
	o.objectCount = o.Archive.Objects.Len()
	if o.objectCount < previousCount {
		o.CheckDurability()
	}
}

// permitExpiredSegments raises the permitted start offset as far as the retention limits allow.
func (s *Stream) permitExpiredSegments(sealedEnd protocol.Offset) {
	o := s.oracle
	minAge := o.policy.MaxAge
	if o.hasSeveralWrongClocks {
		minAge -= o.monotonicClockError
	}
	for _, proposed := range s.records.proposals {
		for _, sealed := range proposed.value.Sealed {
			isOld := o.world.Now()-proposed.storedAt >= minAge
			isExcess := sealed.End+protocol.Offset(o.policy.MaxStreamBytes) <= sealedEnd
			if o.policy.MaxAge > 0 && isOld || o.policy.MaxStreamBytes > 0 && isExcess {
				s.PermitTrim(sealed.End)
			}
		}
	}
}

// countRequiredSites returns the number of sites with a copy that a segment needs instead of siteCount.
func (o *Oracle) countRequiredSites(segment *record.Descriptor, siteCount int) int {
	switch {
	case !segment.Archived:
		return siteCount
	case o.policy.ArchiveSurvivesSiteLoss:
		return 0
	default:
		return min(siteCount, durableSiteCount)
	}
}

// findArchivedChunk returns the chunk that contains offset in the object of an archived segment.
func (s *Stream) findArchivedChunk(segment *record.Descriptor, offset protocol.Offset) (protocol.Chunk, bool) {
	object, _ := s.oracle.Archive.Objects.Get(record.SegmentKey{Stream: s.Name, ID: segment.ID})
	for _, chunk := range object {
		if segment.Archived && chunk.Offset <= offset && offset < chunk.End() {
			return chunk, true
		}
	}
	return protocol.Chunk{}, false
}

func (s *Stream) checkObject(segment *record.Descriptor, chunk protocol.Chunk) {
	if archived, _ := s.findArchivedChunk(segment, chunk.Offset); !isSameChunk(archived, chunk) {
		s.failf(Durability, "segment %v is archived, but its object lacks the committed chunk at offset %d", segmentSummary{segment}, chunk.Offset)
	}
}

// CheckCleanup returns an error unless every copy and object belongs to a retained segment, and
// every sealed segment is archived if there is an archive. Unless includesAbandoned is set, it
// ignores the copies of segments that never had a descriptor register.
func (o *Oracle) CheckCleanup(includesAbandoned bool) error {
	retained := map[record.SegmentKey][]record.Replica{}
	for _, s := range o.streams {
		for _, segment := range s.listSealedSegments(s.GetRecord()) {
			if o.policy.HasArchive && !segment.Archived {
				return fmt.Errorf("segment %v of stream %q is not archived", segmentSummary{segment}, s.Name)
			}
			retained[record.SegmentKey{Stream: s.Name, ID: segment.ID}] = segment.Replicas
		}
	}
	for key := range o.Archive.Objects.All() {
		if _, found := retained[key]; !found {
			return fmt.Errorf("the archive has the obsolete segment %v", key)
		}
	}
	for _, node := range o.world.Nodes {
		for _, key := range node.Disk.ListSegments() {
			if _, isRetained := retained[key]; !isRetained && !includesAbandoned && !o.hasDescriptor(key) {
				continue
			}
			if !slices.ContainsFunc(retained[key], func(replica record.Replica) bool { return replica.Node == node.ID }) {
				return fmt.Errorf("node %s has an obsolete copy of segment %v", node.ID, key)
			}
		}
	}
	return nil
}

func (o *Oracle) hasDescriptor(key record.SegmentKey) bool {
	hasID := func(version *proposal[*record.Descriptor]) bool { return version.value.ID == key.ID }
	hasVersion := func(register *descriptorRegister) bool { return slices.ContainsFunc(register.proposals, hasID) }
	for _, s := range o.streams {
		if s.Name == key.Stream {
			return slices.ContainsFunc(s.descriptors, hasVersion)
		}
	}
	return false
}

// IsRetained reports whether the latest record of its stream retains a sealed segment.
func (o *Oracle) IsRetained(key record.SegmentKey) bool {
	return slices.ContainsFunc(o.streams, func(s *Stream) bool {
		return s.Name == key.Stream && slices.ContainsFunc(s.listSealedSegments(s.GetRecord()), func(sealed *record.Descriptor) bool { return sealed.ID == key.ID })
	})
}
