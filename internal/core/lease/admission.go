package lease

import (
	"cmp"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// A member that joins a group without L5 has incarnation 0, so W3 cannot tell two such disks of one
// node apart. The handover therefore admits one disk per member (W4), and that result spreads with the
// marker. A member that missed the move can then join with the report of any member that has the marker.

// diskIdentity names a node's disk by an incarnation that it had in a group of the shard, and by its
// storeVersion.BaseBoot. An admitted identity has no Generation if the node was not in the previous
// group, and no BaseBoot if it was silent at the move. The zero value admits nothing.
type diskIdentity struct {
	Generation  uint64 `cbor:"1,keyasint,omitempty"`
	Incarnation uint64 `cbor:"2,keyasint,omitempty"`
	BaseBoot    uint64 `cbor:"3,keyasint,omitempty"`
}

// admitsDisk accepts a later generation, because only the admitted disk has joined a group since.
func (d diskIdentity) admitsDisk(disk diskIdentity) bool {
	return d != diskIdentity{} &&
		(d.BaseBoot == 0 || d.BaseBoot == disk.BaseBoot) && // W4: the base boot that a move named.
		(d.Generation < disk.Generation || d.Generation == disk.Generation && d.Incarnation == disk.Incarnation) // W4: the latest incarnation.
}

// getDiskIdentity returns this node's latest role in a shard in which it could resume under W3.
func (s *Service) getDiskIdentity(self *member) diskIdentity {
	switch baseBoot := s.table.version.BaseBoot; {
	case self != nil && self.BaseBoot == baseBoot: // W4: caught up, and verified at every start since.
		return diskIdentity{Generation: self.Generation, Incarnation: self.Incarnations[self.selfIndex], BaseBoot: baseBoot}
	case self != nil && self.EarlierIdentity.BaseBoot == baseBoot:
		return self.EarlierIdentity
	default:
		return diskIdentity{BaseBoot: baseBoot}
	}
}

// isAdmitted reports whether a report to the catch-up of self admits this node's disk.
func (s *Service) isAdmitted(self *member) bool {
	return self.Incarnations[self.selfIndex] == 0 && slices.ContainsFunc(self.catchUp.sources, func(peer *source) bool {
		return peer.hasReport() && peer.report.AdmittedDisks[self.selfIndex].admitsDisk(s.getDiskIdentity(self))
	})
}

// admitDisks sets AdmittedDisks from a complete handover, whose reports have the incarnations known.
func (m *member) admitDisks(move *topology.Move, handover *transfer, known incarnations) {
	for index, node := range m.Members {
		named := uint64(move.Boots[index]) // A move that release 1 or 2 stored names no base boots.
		if index < len(move.BaseBoots) {
			named = cmp.Or(uint64(move.BaseBoots[index]), named)
		}
		m.AdmittedDisks[index] = diskIdentity{BaseBoot: named}
		if oldIndex := slices.Index(handover.Members, node); oldIndex >= 0 {
			m.AdmittedDisks[index] = handover.findLatestDisk(oldIndex, known[oldIndex], named)
		}
	}
}

// findLatestDisk keeps the old group's admission of a member that has registered no incarnation there.
func (t *transfer) findLatestDisk(memberIndex int, incarnation, namedBaseBoot uint64) diskIdentity {
	for _, peer := range t.sources {
		if peer.lacksReport() || incarnation != 0 { // W4: a catch-up replaces the admitted disk.
			continue
		}
		earlier := peer.report.AdmittedDisks[memberIndex]
		if earlier != (diskIdentity{}) && (namedBaseBoot == 0 || earlier.BaseBoot == 0 || earlier.BaseBoot == namedBaseBoot) {
			earlier.BaseBoot = cmp.Or(namedBaseBoot, earlier.BaseBoot)
			return earlier
		}
	}
	return diskIdentity{Generation: t.Generation, Incarnation: incarnation, BaseBoot: namedBaseBoot}
}

// copyMarker takes the handover marker of a merged peer, if that has one.
func (m *member) copyMarker(from *report) {
	if from.HasHandover && !m.HasHandover {
		m.HasHandover, m.AdmittedDisks = true, from.AdmittedDisks
	}
}
