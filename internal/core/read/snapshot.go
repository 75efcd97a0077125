package read

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// snapshotTimeout outlasts the 5 s lease of a silent owner and the takeover that follows.
	snapshotTimeout = 8 * time.Second
	// snapshotRetryDelay exceeds the longest round trip to a healthy owner.
	snapshotRetryDelay = 200 * time.Millisecond
	// controlTimeout limits a request that a node answers from memory.
	controlTimeout = time.Second
)

// Snapshot is the state of a stream at one time.
type Snapshot struct {
	Stream string
	Record record.Record
	// CommittedOffset lies within Record.Open, or equals Record.SealedEnd.
	CommittedOffset protocol.Offset
	// MinEpoch changes when records may have been lost. An offset may then hold other bytes than before.
	MinEpoch protocol.Epoch
}

// GetState says whether the stream has a publisher.
func (s Snapshot) GetState() protocol.StreamState {
	switch {
	case s.Record.HasEnded():
		return protocol.StreamEnded
	case s.Record.Open != nil:
		return protocol.StreamLive
	default:
		return protocol.StreamDisconnected
	}
}

// ResolveSnapshot returns a snapshot that includes everything acked before the call.
// The error has protocol.CodeNotFound if the stream never existed or is deleted.
func (s *Service) ResolveSnapshot(name string, done func(Snapshot, error)) {
	runRequest(s, name, done, func(st *stream, done func(Snapshot, error)) {
		st.snapshotQueries.requestResult(func(snapshot Snapshot, err error) {
			if err == nil {
				err = checkExists(name, snapshot.Record)
			}
			done(snapshot, err)
		})
	})
}

// snapshotQuery resolves the record, and asks its owner for the committed offset: the watermark of
// any other replica may be behind an ack. An owner that is silent or no longer commits is replaced
// by a newer record, so rounds repeat, and may overlap, until one succeeds.
type snapshotQuery struct {
	stream     *stream
	deadline   time.Duration
	retryTimer env.Timer
	// done is nil once it has been called.
	done func(Snapshot, error)
}

func (st *stream) querySnapshot(done func(Snapshot, error)) {
	(&snapshotQuery{stream: st, deadline: st.env.Now() + snapshotTimeout, done: done}).startRound()
}

func (q *snapshotQuery) startRound() { q.stream.resolveRecord(q.handleRecord) }

func (q *snapshotQuery) handleRecord(chosen record.Record, err error) {
	switch st := q.stream; {
	case q.done == nil:
	case err != nil || chosen.Open == nil:
		q.complete(Snapshot{st.name, chosen, chosen.SealedEnd, st.minEpoch}, err)
	case st.env.Now() >= q.deadline:
		err = protocol.Errorf(protocol.CodeUnavailable,
			"owner %s of stream %q did not report its committed offset within %s, and its open segment at offset %d was not recovered from the replicas %v",
			chosen.Owner, st.name, snapshotTimeout, chosen.SealedEnd, st.service.sortReplicas(*chosen.Open))
		st.snapshotQueries.failWaiting(err) // The rounds have continued during their wait.
		q.complete(Snapshot{}, err)
	default:
		q.retryTimer = st.env.AfterFunc(snapshotRetryDelay, q.startRound)
		st.queryOwner(chosen, func(reply *committedOffsetReply, err error) {
			if err == nil && reply.IsOwned && q.done != nil {
				st.raiseWatermark(chosen.Open.ID, reply.Committed)
				q.complete(Snapshot{st.name, chosen, reply.Committed, st.minEpoch}, nil)
			}
		})
	}
}

func (q *snapshotQuery) complete(snapshot Snapshot, err error) {
	if q.retryTimer != nil {
		q.retryTimer.Stop()
	}
	done := q.done
	q.done = nil
	done(snapshot, err)
}

// queryOwner asks the owner directly, and then through the replicas, in case only one route has failed.
func (st *stream) queryOwner(chosen record.Record, done func(*committedOffsetReply, error)) {
	request := &committedOffsetRequest{Key: record.SegmentKey{Stream: st.name, ID: chosen.Open.ID}, Owner: chosen.Owner}
	newAttempt := func(node topology.NodeID) attempt[*committedOffsetReply] {
		return attempt[*committedOffsetReply]{string(node), st.service.getHedgeDelay(node, true), func(done func(*committedOffsetReply, error)) runningAttempt {
			st.service.callCommittedOffset(node, request, done)
			return nil
		}}
	}
	attempts := []attempt[*committedOffsetReply]{newAttempt(chosen.Owner)}
	for _, node := range st.service.sortReplicas(*chosen.Open) {
		if node != chosen.Owner && node != st.env.Self {
			attempts = append(attempts, newAttempt(node))
		}
	}
	runHedged(st.env, attempts, done)
}

func (s *Service) callCommittedOffset(node topology.NodeID, request *committedOffsetRequest, done func(*committedOffsetReply, error)) {
	env.Call(s.env.Router, node, request, controlTimeout, func(_ env.Sender, reply *committedOffsetReply, err error) {
		done(reply, err)
	})
}

func (s *Service) serveCommittedOffset(_ env.Sender, request *committedOffsetRequest, respond func(*committedOffsetReply)) {
	if request.Owner == s.env.Self {
		committed, isOwned := s.dependencies.Replica.GetWatermark(request.Key)
		respond(&committedOffsetReply{Committed: committed, IsOwned: isOwned})
		return
	}
	s.callCommittedOffset(request.Owner, request, func(reply *committedOffsetReply, err error) {
		if err == nil {
			respond(reply)
		}
	})
}
