package peers

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// maxAnnouncementDelay exceeds the interval of the routine pings among up to 15 nodes, which thus send no others.
const maxAnnouncementDelay = time.Second

// StorageVersion identifies a synced state of a node's disk. The zero value is no version.
type StorageVersion struct {
	Boot     topology.BootID `cbor:"1,keyasint,omitempty"`
	Sequence uint64          `cbor:"2,keyasint,omitempty"`
}

// Includes reports whether a disk with version v has all that it had at version other.
func (v StorageVersion) Includes(other StorageVersion) bool {
	return v.Boot == other.Boot && v.Sequence >= other.Sequence
}

// StorageState is what heartbeats carry on behalf of package repair.
type StorageState struct {
	// Sequence is that of the node's StorageVersion. It rises with each change of the next two fields.
	Sequence uint64 `cbor:"1,keyasint,omitempty"`
	// IsAudited is set while the node has every copy that it ever reported complete.
	IsAudited bool `cbor:"2,keyasint,omitempty"`
	// ResetCount counts the times that this boot found that it may have lost copies.
	ResetCount uint64 `cbor:"3,keyasint,omitempty"`
	// IsCatchingUp is set while the node does not vote in all its groups.
	IsCatchingUp bool `cbor:"4,keyasint,omitempty"`
	// LacksSpareSpace is set while the node keeps its free space for live streams and last copies.
	LacksSpareSpace bool `cbor:"10,keyasint,omitempty"`
}

type storageHistory struct {
	boot    topology.BootID
	current StorageState
	// previous is the last version that was heard from another boot.
	previous StorageVersion
	// isAnnouncementDue lasts from announceStorageState to the next ping.
	isAnnouncementDue bool
}

// GetStorageState returns the latest state of node, and the boot that reported it.
func (m *Monitor) GetStorageState(node topology.NodeID) (StorageState, topology.BootID) {
	if known, found := m.byID[node]; found {
		return known.storage.current, known.storage.boot
	}
	return StorageState{}, 0
}

// RecordStorageState stores the state of a node. That of this node is sent with each heartbeat.
func (m *Monitor) RecordStorageState(from env.Sender, state StorageState) {
	known, found := m.byID[from.Node]
	if !found {
		return
	}
	if history := &known.storage; history.boot != from.Boot {
		*history = storageHistory{from.Boot, state, StorageVersion{history.boot, history.current.Sequence}, history.isAnnouncementDue}
	} else if state.Sequence >= history.current.Sequence {
		if known == m.self && (history.current.IsCatchingUp && !state.IsCatchingUp || !history.current.IsAudited && state.IsAudited) {
			m.announceStorageState()
		}
		history.current = state
	}
}

// announceStorageState advances the next ping of every peer. Their readiness and their choice of coordinators
// would otherwise wait for a routine ping, which takes up to 40 s among 600 nodes.
func (m *Monitor) announceStorageState() {
	for _, known := range m.peers {
		known.storage.isAnnouncementDue, known.nextPingAt = true, min(known.nextPingAt, m.env.Now()+maxAnnouncementDelay)
	}
}

// OnPreviousVersion registers observer for the last version that each peer heard from an earlier
// boot of this node. Every pong of such a peer repeats it.
func (m *Monitor) OnPreviousVersion(observer func(peer topology.NodeID, reported StorageVersion)) {
	m.versionObservers = append(m.versionObservers, observer)
}

func (m *Monitor) getPreviousVersion(node topology.NodeID) StorageVersion {
	if known, found := m.byID[node]; found {
		return known.storage.previous
	}
	return StorageVersion{}
}

func (m *Monitor) reportPreviousVersion(peer topology.NodeID, reported StorageVersion) {
	for _, observer := range m.versionObservers {
		if reported.Boot != 0 {
			observer(peer, reported)
		}
	}
}
