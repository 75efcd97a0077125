// Package faults injects network delays, partitions, slow syncs and bandwidth limits into one node.
//
// A node constructs an Injector only if its configuration enables fault injection. Network faults
// apply at the receiver, so data in flight outlives its sender, as it does on a real link.
package faults

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// linkBufferDuration keeps a limited link busy while a reader's timer is late.
const linkBufferDuration = 10 * time.Millisecond

// Conditions are the faults that apply to one node.
type Conditions struct {
	// RoundTrips holds the round trip to each peer. This node delays what it receives by half.
	RoundTrips map[topology.NodeID]time.Duration `json:"round_trips_ns,omitempty"`
	// BlockedFrom lists the peers whose traffic is withheld until they leave the list.
	BlockedFrom []topology.NodeID `json:"blocked_from,omitempty"`
	// SyncDelay is added to every disk sync.
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"`
	// DiskBitsPerSecond limits chunk appends, and LinkBitsPerSecond the payloads received from all
	// peers together. 0 means no limit.
	DiskBitsPerSecond float64 `json:"disk_bits_per_second,omitempty"`
	LinkBitsPerSecond float64 `json:"link_bits_per_second,omitempty"`
	// SharedDiskBitsPerSecond limits the chunk appends and reads of all nodes with the same SharedDiskFile together.
	// Every sync waits for that queue, as on a virtual disk.
	SharedDiskBitsPerSecond float64 `json:"shared_disk_bits_per_second,omitempty"`
	SharedDiskFile          string  `json:"shared_disk_file,omitempty"`
}

// Injector holds the current Conditions, and is safe for concurrent use. The zero value has no
// conditions. A nil *Injector injects nothing, and supports every method except the setters.
type Injector struct {
	mutex      sync.RWMutex
	roundTrips map[topology.NodeID]time.Duration
	// blocked holds, for each blocked peer, a channel that is closed when it is unblocked.
	blocked   map[topology.NodeID]chan struct{}
	syncDelay time.Duration

	disk, link bottleneck
	sharedDisk sharedDisk
}

// SetConditions replaces all conditions but those of SetSharedDisk.
func (i *Injector) SetConditions(conditions Conditions) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.roundTrips = maps.Clone(conditions.RoundTrips)
	i.syncDelay = conditions.SyncDelay
	i.disk.setRate(conditions.DiskBitsPerSecond)
	i.link.setRate(conditions.LinkBitsPerSecond)
	if i.blocked == nil {
		i.blocked = map[topology.NodeID]chan struct{}{}
	}
	for node, unblocked := range i.blocked {
		if !slices.Contains(conditions.BlockedFrom, node) {
			close(unblocked)
			delete(i.blocked, node)
		}
	}
	for _, node := range conditions.BlockedFrom {
		if i.blocked[node] == nil {
			i.blocked[node] = make(chan struct{})
		}
	}
}

// GetSyncDelay returns the time to add to a disk sync of appendedBytes, which it counts as written.
func (i *Injector) GetSyncDelay(appendedBytes int) time.Duration {
	if i == nil {
		return 0
	}
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	return i.syncDelay + max(i.disk.reserveBytes(appendedBytes), i.sharedDisk.reserveBytes(appendedBytes))
}

// WaitForLink blocks a connection's reader until the link's buffer has room after byteCount
// further bytes, or ctx ends. TCP flow control passes the wait on to the sender.
func (i *Injector) WaitForLink(ctx context.Context, byteCount int) {
	if i == nil {
		return
	}
	delay := i.link.reserveBytes(byteCount) - linkBufferDuration
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// WaitForTransits waits for transitCount one-way delays between this node and peer, and then
// until peer is not blocked. It returns an error if ctx ends first.
func (i *Injector) WaitForTransits(ctx context.Context, peer topology.NodeID, transitCount int) error {
	if i == nil {
		return nil
	}
	select {
	case <-time.After(time.Duration(transitCount) * i.getOneWayDelay(peer)):
		i.waitUntilUnblocked(ctx, peer)
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (i *Injector) getOneWayDelay(peer topology.NodeID) time.Duration {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	return i.roundTrips[peer] / 2
}

func (i *Injector) waitUntilUnblocked(ctx context.Context, peer topology.NodeID) {
	i.mutex.RLock()
	unblocked := i.blocked[peer]
	i.mutex.RUnlock()
	if unblocked != nil {
		select {
		case <-unblocked:
		case <-ctx.Done():
		}
	}
}
