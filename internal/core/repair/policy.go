package repair

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/settings"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// unanimousArchiveKey holds Service.unanimousArchiveID, so that a restart during an outage keeps it.
const unanimousArchiveKey = "unanimous-archive.v1"

var errArchiveNotAgreed = errors.New("the archive settings of other nodes differ or are unknown")

func (s *Service) loadPolicy() {
	if s.node.Archive != nil {
		s.archiveID = s.computeArchiveID(s.options.ArchiveEndpoint)
	}
	s.refreshArchiveIDs()
	s.unanimousArchiveID = loadLocalValue[uint64](s.node.Registers, unanimousArchiveKey)
	s.node.Settings.OnPolicyChange(s.handlePolicyChange)
}

func (s *Service) computeArchiveID(endpoint string) uint64 {
	digest := sha256.Sum256([]byte(endpoint + s.options.ArchiveLocation))
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}

func (s *Service) refreshArchiveIDs() {
	if s.node.Archive == nil {
		return
	}
	previous := s.usedArchiveIDs
	s.archiveIDs = map[topology.NodeID]uint64{s.env.Self: s.archiveID}
	for _, node := range s.env.Topology.Map().Nodes {
		if endpoint, found := s.node.Settings.FindArchiveEndpoint(node.ID); found {
			s.archiveIDs[node.ID] = s.computeArchiveID(endpoint)
		}
	}
	s.usedArchiveIDs = slices.Compact(slices.Sorted(maps.Values(s.archiveIDs)))
	if !slices.Equal(s.usedArchiveIDs, previous) {
		s.handlePolicyChange()
	}
}

// getPolicy keeps local copies while any node, even a stopped one, may be unable to read the archive.
func (s *Service) getPolicy() settings.DeletionPolicy {
	policy := s.node.Settings.GetAgreedPolicy()
	policy.ArchiveSurvivesSiteLoss = policy.ArchiveSurvivesSiteLoss && s.unanimousArchiveID == s.archiveID
	return policy
}

func (s *Service) refreshUnanimousArchive() {
	known, isComplete := s.node.Settings.GetKnownPolicy()
	var next uint64
	if known.ArchiveSurvivesSiteLoss && (isComplete || s.unanimousArchiveID == s.archiveID) {
		next = s.archiveID
	}
	if next != s.unanimousArchiveID {
		s.unanimousArchiveID = next
		saveLocalValue(s.node.Registers, unanimousArchiveKey, next, func() {})
		s.handlePolicyChange()
	}
}

// handlePolicyChange finds the expiries and uploads that the previous policy did not have.
func (s *Service) handlePolicyChange() {
	if s.getPolicy() == (settings.DeletionPolicy{}) {
		return
	}
	for shardIndex := range s.shards {
		s.shards[shardIndex].dueAt = s.env.Now()
	}
}

// isInOwnArchive reports that the object of a segment was found through the endpoint of every reachable node.
func (s *Service) isInOwnArchive(sealed record.Descriptor) bool {
	isUnchecked := func(archiveID uint64) bool { return !slices.Contains(sealed.ArchiveIDs, archiveID) }
	return sealed.Archived && s.node.Archive != nil && !slices.ContainsFunc(s.usedArchiveIDs, isUnchecked)
}

// mayBeInOwnArchive needs only this node's endpoint, or a segment of an earlier release, which names no store.
func (s *Service) mayBeInOwnArchive(sealed record.Descriptor) bool {
	return sealed.Archived && s.node.Archive != nil && (len(sealed.ArchiveIDs) == 0 || slices.Contains(sealed.ArchiveIDs, s.archiveID))
}

// needsArchival includes an archived segment whose last replicas may go, since that takes a new verification.
func (s *Service) needsArchival(sealed record.Descriptor) bool {
	return s.node.Archive != nil && (!s.isInOwnArchive(sealed) || s.getPolicy().ArchiveSurvivesSiteLoss && !isOnlyInArchive(sealed))
}

// countRequiredCopies returns 0 only once markArchived has dropped all replicas.
func (s *Service) countRequiredCopies(sealed record.Descriptor) int {
	switch {
	case isOnlyInArchive(sealed):
		return 0
	case !s.mayBeInOwnArchive(sealed):
		return record.ReplicaCount
	case s.isInOwnArchive(sealed) && s.getPolicy().HasArchive && !s.needsArchival(sealed):
		return record.WriteQuorum
	default:
		return max(record.WriteQuorum, len(sealed.Replicas))
	}
}
