package egress

import (
	"time"

	"github.com/covey-live/baton/internal/machine"
	"github.com/covey-live/baton/internal/record"
	"github.com/covey-live/baton/internal/topology"
	"github.com/covey-live/baton/protocol"
)

const (
	// snapshotTimeout outlasts the 5 s lease of a silent owner and the takeover that follows.
	snapshotTimeout = 8 * time.Second
	// snapshotRetryDelay is about one round trip of the takeover or roll that is being awaited.
	snapshotRetryDelay = 50 * time.Millisecond
	// controlTimeout limits a request that a node answers from memory.
	controlTimeout = time.Second
)

// Snapshot is the state of a stream at one time.
type Snapshot struct {
	Stream string
	Record record.Record
	// CommittedOffset lies within Record.Open, or equals Record.SealedEnd.
	CommittedOffset protocol.Offset
}

// GetState says whether the stream has a publisher.
func (s Snapshot) GetState() protocol.StreamState {
	switch {
	case s.Record.Ended:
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

// querySnapshot resolves the record, and asks its owner for the committed offset: the watermark of
// any other replica may be behind an ack. If the owner no longer commits, a newer record will follow.
func (st *stream) querySnapshot(deadline time.Duration, done func(Snapshot, error)) {
	st.resolveRecord(func(chosen record.Record, err error) {
		if err != nil || chosen.Open == nil {
			done(Snapshot{st.name, chosen, chosen.SealedEnd}, err)
			return
		}
		st.queryOwner(chosen, func(reply *committedOffsetReply, hasReply bool) {
			switch {
			case hasReply && reply.IsOwned:
				st.raiseWatermark(chosen.Open.ID, reply.Committed)
				done(Snapshot{st.name, chosen, reply.Committed}, nil)
			case st.env.Now() < deadline:
				st.env.AfterFunc(st.env.AddJitter(snapshotRetryDelay), func() { st.querySnapshot(deadline, done) })
			default:
				done(Snapshot{}, protocol.Errorf(protocol.CodeUnavailable, "owner %s of stream %q did not report its committed offset within %s", chosen.Owner, st.name, snapshotTimeout))
			}
		})
	})
}

// queryOwner asks the owner directly, and then through the replicas, in case only one route has failed.
func (st *stream) queryOwner(chosen record.Record, done func(*committedOffsetReply, bool)) {
	request := &committedOffsetRequest{Key: record.SegmentKey{Stream: st.name, ID: chosen.Open.ID}, Owner: chosen.Owner}
	newAttempt := func(node topology.NodeID) attempt[*committedOffsetReply] {
		return attempt[*committedOffsetReply]{st.service.getHedgeDelay(node), func(done func(*committedOffsetReply, bool)) {
			st.service.callCommittedOffset(node, request, done)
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

func (s *Service) callCommittedOffset(node topology.NodeID, request *committedOffsetRequest, done func(*committedOffsetReply, bool)) {
	machine.Call(s.env.Router, node, request, controlTimeout, func(_ machine.Sender, reply *committedOffsetReply, err error) {
		done(reply, err == nil)
	})
}

func (s *Service) serveCommittedOffset(_ machine.Sender, request *committedOffsetRequest, respond func(*committedOffsetReply)) {
	if request.Owner == s.env.Self {
		committed, isOwned := s.dependencies.Replica.GetWatermark(request.Key)
		respond(&committedOffsetReply{Committed: committed, IsOwned: isOwned})
		return
	}
	s.callCommittedOffset(request.Owner, request, func(reply *committedOffsetReply, hasReply bool) {
		if hasReply {
			respond(reply)
		}
	})
}
