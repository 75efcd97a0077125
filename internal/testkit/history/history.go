// Package history writes ended streams straight into the stores of nodes, and measures what they cost.
package history

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// chunkBytes is one frame at 6 Mbps and 30 frames per second.
	chunkBytes = 25_000
	// maxPendingBytes and maxPendingWrites are well below the limits of a store's queues.
	maxPendingBytes, maxPendingWrites = 16 << 20, 4096
)

// Streams describes ended streams with one sealed segment each.
type Streams struct {
	// Prefix, followed by an index below Count, is the name of a stream.
	Prefix       string
	Count        int
	SegmentBytes int
	SealedAt     time.Time
	// Interval, if not 0, ends each stream that long before the previous one, after a broadcast of 20 min on average.
	Interval time.Duration
	// IsOnlyInArchive gives the segments no copies. No archive object is written.
	IsOnlyInArchive bool
	// IsUnconfirmed leaves the descriptors at version 0, as they are before their first audit.
	IsUnconfirmed bool
}

// FormatName returns the name of one stream.
func (s Streams) FormatName(index int) string { return fmt.Sprintf("%s%07d", s.Prefix, index) }

// ChooseReplicas returns the replicas of one stream: pseudorandom nodes in distinct regions.
func (s Streams) ChooseReplicas(clusterMap *topology.Map, index int) (replicas []record.Replica) {
	var regions []string
	for _, nodeIndex := range rand.New(rand.NewPCG(uint64(index), 1)).Perm(len(clusterMap.Nodes)) {
		if node := clusterMap.Nodes[nodeIndex]; !s.IsOnlyInArchive && len(replicas) < record.ReplicaCount && !slices.Contains(regions, node.Region) {
			replicas, regions = append(replicas, record.Replica{Node: node.ID, Boot: 1<<63 + topology.BootID(nodeIndex)}), append(regions, node.Region)
		}
	}
	return replicas
}

// HasCopy reports whether node is a replica of one stream.
func (s Streams) HasCopy(clusterMap *topology.Map, index int, node topology.NodeID) bool {
	return slices.ContainsFunc(s.ChooseReplicas(clusterMap, index), func(replica record.Replica) bool { return replica.Node == node })
}

var segmentID = record.SegmentID{Epoch: 1, Version: 1}

func (s Streams) buildRegisters(clusterMap *topology.Map, index int) []lease.StoredRegister {
	name, owner := s.FormatName(index), clusterMap.Nodes[index%len(clusterMap.Nodes)].ID
	s.SealedAt = s.SealedAt.Add(-time.Duration(index) * s.Interval)
	ended := record.Record{Revision: segmentID, Owner: owner, Session: 1<<63 + record.SessionID(index), Attempt: 1, SessionEpoch: 1, Ended: true, ProposedAt: s.SealedAt.UnixMilli()}
	ended.OpenSegment(s.ChooseReplicas(clusterMap, index))
	ended.Revision.Version++
	ended.SealOpenSegment(protocol.Offset(s.SegmentBytes), record.FlagCounts{}, s.SealedAt)
	if s.Interval != 0 {
		duration := time.Duration(rand.New(rand.NewPCG(uint64(index), 2)).ExpFloat64() * float64(20*time.Minute))
		ended.History = new(ended.GetHistory())
		ended.History.Broadcasts[0].StartedAt -= duration.Milliseconds()
	}

	sealed := ended.Sealed[0]
	moved := lease.StoredRegister{Stream: name, Accepted: record.Revision{Version: 1}, Descriptor: &sealed}
	if !s.IsUnconfirmed {
		sealed.ConfirmedAt, sealed.IsAudited = sealed.SealedAt, true
	}
	sealed.Archived = s.IsOnlyInArchive
	if sealed.Archived || sealed.IsAudited {
		sealed.Version, moved.Promised, moved.Accepted = 1, 1, record.Revision{Epoch: 1}
	}
	return []lease.StoredRegister{moved, {Stream: name, Promised: 1, Accepted: ended.Revision, Record: &ended}}
}

func (s Streams) buildChunks() (chunks []protocol.Chunk) {
	random := rand.NewChaCha8([32]byte{})
	for offset := 0; offset < s.SegmentBytes && !s.IsOnlyInArchive; offset += chunkBytes {
		payload := make([]byte, min(chunkBytes, s.SegmentBytes-offset))
		_, _ = random.Read(payload) // It never fails.
		chunk := protocol.NewChunk(protocol.Offset(offset), payload)
		chunk.Epoch = segmentID.Epoch
		chunks = append(chunks, chunk)
	}
	return chunks
}

// Stores are those of one node. Env provides Self, Topology, Metrics and Logger.
type Stores struct {
	Env       *env.Env
	Chunks    env.ChunkStore
	Registers env.RegisterStore
	// RunWrites starts all writes in one event, and waits for their results.
	RunWrites func(writes []func(done func(error))) error
}

// WriteStores writes the registers and the copies that belong to one node.
func (s Streams) WriteStores(stores Stores) error {
	clusterMap := stores.Env.Topology.Map()
	indexesByShard := make([][]int, clusterMap.ShardCount)
	for index := range s.Count {
		if name := s.FormatName(index); slices.Contains(clusterMap.GetAcceptors(name), stores.Env.Self) {
			shardIndex := clusterMap.GetShardIndex(name)
			indexesByShard[shardIndex] = append(indexesByShard[shardIndex], index)
		}
	}
	for shardIndex, indexes := range indexesByShard {
		for batch := range slices.Chunk(indexes, 8*maxPendingWrites) {
			err := s.writeRegisters(stores, shardIndex, batch)
			if err != nil {
				return fmt.Errorf("write the registers of node %s: %w", stores.Env.Self, err)
			}
		}
	}
	return s.writeCopies(stores)
}

func (s Streams) writeRegisters(stores Stores, shardIndex int, indexes []int) error {
	var registers []lease.StoredRegister
	for _, index := range indexes {
		registers = append(registers, s.buildRegisters(stores.Env.Topology.Map(), index)...)
	}
	return stores.RunWrites([]func(func(error)){func(done func(error)) {
		err := lease.ImportRegisters(stores.Env, stores.Registers, shardIndex, registers)
		stores.Registers.Write(nil, func(syncErr error) { done(cmp.Or(err, syncErr)) })
	}})
}

func (s Streams) writeCopies(stores Stores) error {
	var writes []func(func(error))
	chunks, pendingBytes := s.buildChunks(), 0
	for index := range s.Count {
		if !s.HasCopy(stores.Env.Topology.Map(), index, stores.Env.Self) {
			continue
		}
		key := record.SegmentKey{Stream: s.FormatName(index), ID: segmentID}
		for batch := range slices.Chunk(chunks, 40) {
			writes = append(writes, func(done func(error)) { stores.Chunks.Append(key, batch, done) })
			pendingBytes += protocol.CountPayloadBytes(batch)
			if pendingBytes >= maxPendingBytes || len(writes) == maxPendingWrites {
				err := stores.RunWrites(writes)
				if err != nil {
					return fmt.Errorf("write the copies of node %s: %w", stores.Env.Self, err)
				}
				writes, pendingBytes = nil, 0
			}
		}
	}
	return stores.RunWrites(writes)
}
