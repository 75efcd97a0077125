// Package engine wires the state machines of one node. The node and the simulator both run it.
package engine

import (
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/core/cluster/clock"
	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/settings"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/protocol"
)

// Options holds the settings of the state machines.
type Options struct {
	// ClusterSettings are compared with those of other nodes.
	ClusterSettings map[string]string

	Flow   flow.Options
	Ingest ingest.Options
	Repair repair.Options
	// Archive is nil if the node has none.
	Archive repair.Archive
	// Receiver is nil if the node sends no events.
	Receiver broadcast.Receiver
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{Flow: flow.Options{MaxStreams: flow.DefaultMaxStreams}, Ingest: ingest.DefaultOptions(), Repair: repair.DefaultOptions()}
}

// Engine is the protocol state of one boot of a node. Use it only inside events.
type Engine struct {
	Env        *env.Env
	Chunks     env.ChunkStore
	Flow       *flow.Controller
	Peers      *peers.Monitor
	Clock      *clock.Service
	Settings   *settings.Service
	Lease      *lease.Service
	Replica    *segment.Replica
	Ingest     *ingest.Service
	Standby    *standby.Service
	Reads      *read.Service
	Membership *membership.Service
	Repair     *repair.Service
	Time       *clock.Estimator
	Broadcasts *broadcast.Service
}

// New starts the state machines. It must run inside an event, before any message is delivered.
func New(env *env.Env, chunks env.ChunkStore, registers env.RegisterStore, options Options) (*Engine, error) {
	// The lease layer comes first, because it may replace the map with a newer stored one.
	leases, err := lease.NewService(env, registers)
	if err != nil {
		return nil, fmt.Errorf("start the lease layer: %w", err)
	}
	e := &Engine{Env: env, Chunks: chunks, Lease: leases, Flow: flow.NewController(env, registers, options.Flow)}
	e.Replica = segment.NewReplica(env, chunks, e.Flow)
	e.Peers = peers.NewMonitor(env, chunks, e.Flow, e.Replica.CountOpenSegments)
	leases.GetRoundTrip = func(node topology.NodeID) (time.Duration, bool) {
		status := e.Peers.GetStatus(node)
		return status.RoundTrip, status.IsReachable && !status.IsDiskSlow
	}
	e.Clock = clock.NewService(env, e.Peers)
	e.Ingest = ingest.NewService(env, leases, e.Peers, e.Flow, e.Replica, options.Ingest)
	e.Standby = standby.NewService(env, standby.Dependencies{Peers: e.Peers, GetAcceptors: leases.GetAcceptors, CountCommits: e.Ingest.CountCommits})
	e.Reads = read.NewService(env, read.Dependencies{
		GetTime:             func() time.Time { return e.Time.GetTime() },
		Chunks:              chunks,
		Lease:               leases,
		Peers:               e.Peers,
		Replica:             e.Replica,
		Flow:                e.Flow,
		Archive:             options.Archive,
		ResolveRecord:       e.Ingest.ResolveRecord,
		GetOwnedRecord:      e.Ingest.GetOwnedRecord,
		ListOwnedStreams:    e.Ingest.ListOwnedStreams,
		ListTakeoverStreams: e.Ingest.ListTakeoverStreams,
	})
	e.Peers.GetFenceGeneration = e.Replica.GetFenceGeneration
	e.Ingest.LiveLogs = e.Reads
	e.Replica.HasReaders, e.Ingest.OnOwnedRecord = e.Reads.HasLiveReaders, e.Reads.HandleOwnedRecord
	e.Membership = membership.NewService(env, leases, e.Peers, e.Ingest)
	e.Settings = settings.NewService(env, e.Peers, options.ClusterSettings, options.Repair.GetDeletionPolicy(options.Archive != nil))
	e.Repair = repair.NewService(env, repair.Dependencies{
		Chunks:    chunks,
		Registers: registers,
		Settings:  e.Settings,
		Clock:     e.Clock,
		Lease:     leases,
		Peers:     e.Peers,
		Replica:   e.Replica,
		Flow:      e.Flow,
		Ingest:    e.Ingest,
		Reads:     e.Reads,
		Archive:   options.Archive,
	}, options.Repair)
	e.Membership.Repair = e.Repair
	e.Time = clock.NewEstimator(e.Clock)
	e.Broadcasts = broadcast.NewService(env, broadcast.Dependencies{
		Lease:           leases,
		Peers:           e.Peers,
		Clock:           e.Clock,
		Time:            e.Time,
		ResolveRecord:   e.Ingest.ResolveRecordFrom,
		CheckResumption: e.Ingest.CheckResumption,
		FindCoordinator: e.Repair.FindCoordinator,
		Receiver:        options.Receiver,
	})
	e.Ingest.Histories, e.Ingest.GetTime = e.Broadcasts, e.Time.GetTime
	return e, nil
}

// AdviseReader opens the standby session of a live reader of stream. getOffset returns the first one that
// the reader's connection has not accepted. The caller must close the session.
func (e *Engine) AdviseReader(stream string, getOffset func() protocol.Offset, onAdvice func(standby.Advice)) *standby.Session {
	meter := e.Reads.NewLagMeter(stream)
	return e.Standby.OpenReaderSession(func() bool { return meter.IsFallingBehind(getOffset()) }, func(advice standby.Advice) {
		if advice.MoveTo != "" {
			meter.Reset()
		}
		onAdvice(advice)
	})
}

// HandleConnect tells the state machines that a link to peer came up.
func (e *Engine) HandleConnect(peer env.Sender) {
	e.Peers.HandleConnect(peer)
	e.Lease.HandleConnect(peer.Node)
}
