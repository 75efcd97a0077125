// Package oracle checks Baton's promises from an omniscient view of a simulated world.
//
// It reads no state machine. It derives what is chosen from the register writes that disks sync,
// what is durable from the chunks on those disks, and what is committed from what clients are told.
// Each check runs in the event that could violate it, so the invariants hold after every step:
//
//   - A committed chunk is in the log of the latest chosen record, and of every later proposal,
//     since the next takeover may extend any of them.
//   - It is synced, unchanged, on replicas of that log in two sites. A copy that an injected fault
//     destroyed still counts, but never as the only one. An archive that survives the loss of a
//     site replaces both.
//   - An epoch has one proposer, a ballot one value, and a segment ID one writer.
package oracle

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/archive/fakearchive"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// Property names what a Violation contradicts.
type Property string

// The five promises, and liveness.
const (
	Durability     Property = "promise 1 (durability)"
	Contiguity     Property = "promise 2 (contiguity)"
	Fencing        Property = "promise 3 (fencing)"
	CommittedReads Property = "promise 4 (committed reads)"
	Resumption     Property = "promise 5 (resumption)"
	Progress       Property = "progress"
)

// Violation is the panic value of a failed check.
type Violation struct {
	Property Property
	Detail   string
}

func (v Violation) Error() string { return fmt.Sprintf("violation of %s: %s", v.Property, v.Detail) }

// Failf panics with a Violation.
func Failf(property Property, format string, arguments ...any) {
	panic(Violation{Property: property, Detail: fmt.Sprintf(format, arguments...)})
}

// Oracle observes one world.
type Oracle struct {
	// Counters counts rare situations that no single node can recognize.
	Counters map[string]int
	// Archive is the object store of the world's nodes.
	Archive fakearchive.Store

	world   *world.World
	streams []*Stream
	// maps has every version of the cluster map that a node has used.
	maps []*topology.Map
	// destroyedCopies holds what injected faults have destroyed since the last ForgetDataLoss, and
	// forgottenCopies what they destroyed before it.
	destroyedCopies, forgottenCopies map[record.SegmentKey][]chunkCopy
	// lastDecoded, by key, lets the acceptors of a round share one decoding.
	lastDecoded   map[string]decodedRegister
	segmentWrites map[record.SegmentKey]segmentWrites

	policy                Policy
	objectCount           int
	hasSeveralWrongClocks bool
	monotonicClockError   time.Duration
}

type decodedRegister struct {
	lease.StoredRegister
	encoded []byte
}

// New returns the oracle of a world in which no node has started.
func New(observed *world.World, policy Policy) *Oracle {
	o := &Oracle{
		Counters:        map[string]int{},
		world:           observed,
		lastDecoded:     map[string]decodedRegister{},
		destroyedCopies: map[record.SegmentKey][]chunkCopy{},
		segmentWrites:   map[record.SegmentKey]segmentWrites{},
		forgottenCopies: map[record.SegmentKey][]chunkCopy{},
		policy:          policy,
	}
	observed.AfterEvent, observed.Network.OnSend = o.observeArchive, o.checkSegmentID
	return o
}

// ObserveBoot must be called at each start of a node, before its state machines are constructed.
func (o *Oracle) ObserveBoot(node *world.Node) {
	node.Disk.OnRegistersSynced = func(entries []env.KeyValue) { o.observeRegisters(node.ID, entries) }
	node.Disk.OnChunksRemoved = func(key record.SegmentKey) { o.GetStream(key.Stream).checkCandidates() }
	node.Disk.OnRegistersReplaced = func() { o.observeRegisterLoss(node.ID) }
	o.observeMap(node.InitialMap)
	node.Env.Topology.OnChange(o.observeMap)
}

// GetStream returns the view of one stream.
func (o *Oracle) GetStream(name string) *Stream {
	index := slices.IndexFunc(o.streams, func(stream *Stream) bool { return stream.Name == name })
	if index < 0 {
		index, o.streams = len(o.streams), append(o.streams, &Stream{Name: name, oracle: o})
	}
	return o.streams[index]
}

// GetLatestMap returns the highest version of the cluster map that any node has used.
func (o *Oracle) GetLatestMap() *topology.Map {
	return slices.MaxFunc(o.maps, func(a, b *topology.Map) int { return cmp.Compare(a.Version, b.Version) })
}

// CheckDurability repeats the checks of every committed chunk.
func (o *Oracle) CheckDurability() {
	for _, stream := range o.streams {
		stream.checkCandidates()
	}
}

func (o *Oracle) observeMap(used *topology.Map) {
	if !slices.ContainsFunc(o.maps, func(known *topology.Map) bool { return known.Version == used.Version }) {
		o.maps = append(o.maps, used)
		o.world.Tracef("oracle: map %v", mapSummary{used})
		// An acceptor that stays in a moved shard repeats its vote without another write.
		for _, stream := range o.streams {
			stream.records.countVotes(stream)
			stream.keys.register.countVotes(stream)
			for _, register := range stream.descriptors {
				register.countVotes(stream)
			}
		}
	}
}

func (o *Oracle) observeRegisters(acceptor topology.NodeID, entries []env.KeyValue) {
	for _, entry := range entries {
		if stored, generation, isKey := lease.DecodeKeyRegister(entry); isKey {
			stream := o.GetStream(stored.Stream)
			stream.keys.register.recordState(stream, acceptor, stored, generation)
			continue
		}
		switch stored := o.decodeRegister(entry); {
		case stored.Accepted == record.Revision{}:
		case stored.Record != nil:
			o.GetStream(stored.Stream).observeRecord(acceptor, stored)
		default:
			o.GetStream(stored.Stream).observeDescriptor(acceptor, stored)
		}
	}
}

// decodeRegister returns the zero value for an entry that is not a record or descriptor.
func (o *Oracle) decodeRegister(entry env.KeyValue) lease.StoredRegister {
	if last := o.lastDecoded[entry.Key]; bytes.Equal(last.encoded, entry.Value) {
		return last.StoredRegister
	}
	stored, isRegister := lease.DecodeStoredRegister(entry)
	if isRegister {
		o.lastDecoded[entry.Key] = decodedRegister{stored, entry.Value}
	}
	return stored
}

func (o *Oracle) observeRegisterLoss(acceptor topology.NodeID) {
	for _, stream := range o.streams {
		stream.records.removeHolder(acceptor)
		stream.keys.register.removeHolder(acceptor)
		for _, register := range stream.descriptors {
			register.removeHolder(acceptor)
		}
	}
}

// hasMajority reports whether voters include a majority of any group that the stream has had.
func (o *Oracle) hasMajority(stream string, voters []topology.NodeID) bool {
	return slices.ContainsFunc(o.maps, func(version *topology.Map) bool { return isMajority(voters, version.GetAcceptors(stream)) })
}

func isMajority(voters, members []topology.NodeID) bool {
	voteCount := 0
	for _, member := range members {
		if slices.Contains(voters, member) {
			voteCount++
		}
	}
	return 2*voteCount > len(members)
}
