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

// unanimousArchiveKey holds archivePolicy.unanimousArchiveID, so that a restart during an outage keeps it.
const unanimousArchiveKey = "unanimous-archive.v1"

var errArchiveNotAgreed = errors.New("the archive settings of other nodes differ or are unknown")

// archivePolicy is this node's view of the deletion policy and the archive on which the nodes agree.
type archivePolicy struct {
	*nodeContext
	coordinator *coordinator

	// archiveID is that of the node's archive, or 0. unanimousArchiveID equals it once every node has
	// reported that this archive may replace all local copies.
	archiveID, unanimousArchiveID uint64
	// archiveIDs has the archiveID of each reachable node with the same ArchiveLocation, and usedArchiveIDs its sorted, distinct values.
	archiveIDs     map[topology.NodeID]uint64
	usedArchiveIDs []uint64
	// isStoreDown is set while the store has not answered this node's last listing of the markers.
	isStoreDown bool
}

func (p *archivePolicy) loadPolicy() {
	if p.node.Archive != nil {
		p.archiveID = p.computeArchiveID(p.options.ArchiveEndpoint)
	}
	p.refreshArchiveIDs()
	p.unanimousArchiveID = loadLocalValue[uint64](p.node.Registers, unanimousArchiveKey)
	p.node.Settings.OnPolicyChange(p.coordinator.handlePolicyChange)
}

func (p *archivePolicy) computeArchiveID(endpoint string) uint64 {
	digest := sha256.Sum256([]byte(endpoint + p.options.ArchiveLocation))
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}

func (p *archivePolicy) refreshArchiveIDs() {
	if p.node.Archive == nil {
		return
	}
	previous := p.usedArchiveIDs
	p.archiveIDs = map[topology.NodeID]uint64{p.env.Self: p.archiveID}
	for _, node := range p.env.Topology.Map().Nodes {
		if endpoint, found := p.node.Settings.FindArchiveEndpoint(node.ID); found {
			p.archiveIDs[node.ID] = p.computeArchiveID(endpoint)
		}
	}
	p.usedArchiveIDs = slices.Compact(slices.Sorted(maps.Values(p.archiveIDs)))
	if !slices.Equal(p.usedArchiveIDs, previous) {
		p.coordinator.handlePolicyChange()
	}
}

// getPolicy keeps local copies while any node, even a stopped one, may be unable to read the archive.
func (p *archivePolicy) getPolicy() settings.DeletionPolicy {
	policy := p.node.Settings.GetAgreedPolicy()
	policy.ArchiveSurvivesSiteLoss = policy.ArchiveSurvivesSiteLoss && p.unanimousArchiveID == p.archiveID
	return policy
}

func (p *archivePolicy) refreshUnanimousArchive() {
	known, isComplete := p.node.Settings.GetKnownPolicy()
	var next uint64
	if known.ArchiveSurvivesSiteLoss && (isComplete || p.unanimousArchiveID == p.archiveID) {
		next = p.archiveID
	}
	if next != p.unanimousArchiveID {
		p.unanimousArchiveID = next
		saveLocalValue(p.node.Registers, unanimousArchiveKey, next, func() {})
		p.coordinator.handlePolicyChange()
	}
}

// isInOwnArchive reports that the object of a segment was found through the endpoint of every reachable node.
func (p *archivePolicy) isInOwnArchive(sealed record.Descriptor) bool {
	isUnchecked := func(archiveID uint64) bool { return !slices.Contains(sealed.ArchiveIDs, archiveID) }
	return sealed.Archived && p.node.Archive != nil && !slices.ContainsFunc(p.usedArchiveIDs, isUnchecked)
}

// mayBeInOwnArchive needs only this node's endpoint, or a segment of an earlier release, which names no store.
func (p *archivePolicy) mayBeInOwnArchive(sealed record.Descriptor) bool {
	return sealed.Archived && p.node.Archive != nil && (len(sealed.ArchiveIDs) == 0 || slices.Contains(sealed.ArchiveIDs, p.archiveID))
}

// hasReachableObject lets the last local copy wait for an absent replica, which spares a reboot the copying of a node's data.
func (p *archivePolicy) hasReachableObject(sealed record.Descriptor) bool {
	return p.mayBeInOwnArchive(sealed) && !p.isStoreDown
}

func (p *archivePolicy) setStoreDown(isDown bool) {
	if isDown != p.isStoreDown {
		p.isStoreDown = isDown
		p.coordinator.handleConditionChange()
	}
}

// needsArchival includes an archived segment whose last replicas may go, since that takes a new verification.
func (p *archivePolicy) needsArchival(sealed record.Descriptor) bool {
	return p.node.Archive != nil && (!p.isInOwnArchive(sealed) || p.getPolicy().ArchiveSurvivesSiteLoss && !isOnlyInArchive(sealed))
}

// countRequiredCopies returns 0 only once markArchived has dropped all replicas.
func (p *archivePolicy) countRequiredCopies(sealed record.Descriptor) int {
	switch {
	case isOnlyInArchive(sealed):
		return 0
	case !p.mayBeInOwnArchive(sealed):
		return record.ReplicaCount
	case p.isInOwnArchive(sealed) && p.getPolicy().HasArchive && !p.needsArchival(sealed):
		return record.WriteQuorum
	default:
		return max(record.WriteQuorum, len(sealed.Replicas))
	}
}
