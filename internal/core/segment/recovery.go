package segment

import (
	"errors"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// fenceResendInterval is above the longest wide-area round trip plus a sync.
	fenceResendInterval = 400 * time.Millisecond
	// recoveryCallTimeout lets a slow reply count although the request was sent again.
	recoveryCallTimeout = 3 * time.Second
)

// ErrSuperseded reports that a chosen record closed the segment under recovery.
var ErrSuperseded = errors.New("a later record has sealed the segment")

// Recovered is the outcome of S4. Every offset that the old writer could have committed is
// below Cut or in Tail.
type Recovered struct {
	// Cut is where the old segment is sealed, and Flags counts its chunks below Cut.
	Cut   protocol.Offset
	Flags record.FlagCounts
	// Tail starts at Cut. It may have a single copy, so the next segment must begin with it.
	Tail []protocol.Chunk
}

// GetEnd returns the end of the recovered log.
func (r Recovered) GetEnd() protocol.Offset {
	return r.Cut + protocol.Offset(protocol.CountPayloadBytes(r.Tail))
}

// Recovery fences an open segment and finds its end (S3, S4).
type Recovery struct {
	env     *env.Env
	key     record.SegmentKey
	segment record.Descriptor
	// replies is parallel to segment.Replicas.
	replies []*FenceReply
	// round rises when the replies are discarded, so that late ones are ignored.
	round       int
	resendTimer env.Timer
	isDecided   bool
	done        func(Recovered, error)
}

// HasRecoveryQuorum reports whether the replies must include a holder of every committed offset.
func HasRecoveryQuorum(replicaCount, replyCount, authoritativeCount int) bool {
	return authoritativeCount >= replicaCount-record.WriteQuorum+1 || replyCount == replicaCount // S4: quorum
}

// StartRecovery sends the fences. The caller must Stop the recovery, unless Await completes.
func StartRecovery(env *env.Env, stream string, open record.Descriptor) *Recovery {
	r := &Recovery{env: env, key: record.SegmentKey{Stream: stream, ID: open.ID}, segment: open, replies: make([]*FenceReply, len(open.Replicas))}
	r.sendFences()
	return r
}

// GetSegmentID returns the ID of the segment under recovery.
func (r *Recovery) GetSegmentID() record.SegmentID { return r.key.ID }

// Await calls done, in a later event, once the replies suffice and the tail is read.
func (r *Recovery) Await(done func(Recovered, error)) {
	r.done = done
	r.env.Post(r.evaluateReplies)
}

// Stop ends the recovery without a call to done.
func (r *Recovery) Stop() {
	r.resendTimer.Stop()
	r.done = nil
}

// ReleaseReplicas tells the replicas that a chosen record has closed the segment.
func (r *Recovery) ReleaseReplicas() {
	for index, reply := range r.replies {
		if reply == nil || !reply.IsSuperseded {
			r.env.Router.Send(r.segment.Replicas[index].Node, &ReleaseFenced{Key: r.key})
		}
	}
}

// IsAwaited reports whether a call to Await is pending.
func (r *Recovery) IsAwaited() bool { return r.done != nil }

// IsReadingTail reports that enough replicas have answered, and only the tail is outstanding.
func (r *Recovery) IsReadingTail() bool { return r.isDecided }

// ListAwaitedNodes returns the replicas that have not answered.
func (r *Recovery) ListAwaitedNodes() []topology.NodeID {
	var awaited []topology.NodeID
	for index, reply := range r.replies {
		if reply == nil {
			awaited = append(awaited, r.segment.Replicas[index].Node)
		}
	}
	return awaited
}

func (r *Recovery) sendFences() {
	round := r.round
	for index, replica := range r.segment.Replicas {
		if r.replies[index] == nil && r.env.Topology.Map().IsLost(replica.Node) {
			r.replies[index] = &FenceReply{End: r.segment.Start}
			r.env.Post(r.evaluateReplies)
		}
		if r.replies[index] != nil {
			continue
		}
		request := &Fence{Key: r.key, Start: r.segment.Start, Boot: replica.Boot, Verify: round > 0}
		env.Call(r.env.Router, replica.Node, request, recoveryCallTimeout, func(_ env.Sender, reply *FenceReply, err error) {
			if err == nil && round == r.round && r.replies[index] == nil {
				r.replies[index] = reply
				r.evaluateReplies()
			}
		})
	}
	r.resendTimer = r.env.AfterFunc(fenceResendInterval, r.sendFences)
}

func (r *Recovery) evaluateReplies() {
	if r.done == nil || r.isDecided {
		return
	}
	replyCount, authoritativeCount := 0, 0
	for _, reply := range r.replies {
		switch {
		case reply == nil:
			continue
		case reply.IsSuperseded:
			r.finish(Recovered{}, ErrSuperseded)
			return
		case reply.IsAuthoritative:
			authoritativeCount++
		}
		replyCount++
	}
	if HasRecoveryQuorum(len(r.replies), replyCount, authoritativeCount) {
		r.isDecided = true
		r.resendTimer.Stop()
		cut, donor := r.findCut()
		r.readTail(donor, Recovered{Cut: cut, Tail: selectChunks(r.replies[donor].Uncommitted, cut, r.replies[donor].End)})
	}
}

// findCut returns the offset below which the segment needs no further copy, and the index of the
// longest replica.
func (r *Recovery) findCut() (cut protocol.Offset, donor int) {
	cut, donor = r.segment.Start, -1
	var ends []protocol.Offset
	for index, reply := range r.replies {
		if reply == nil {
			continue
		}
		ends, cut = append(ends, reply.End), max(cut, reply.Watermark)
		if donor < 0 || reply.End > r.replies[donor].End { // S4: end is the highest length
			donor = index
		}
	}
	if len(ends) >= record.WriteQuorum {
		slices.Sort(ends)
		cut = max(cut, ends[len(ends)-record.WriteQuorum]) // S4: the W-th highest length
	}
	return cut, donor
}

func (r *Recovery) readTail(donor int, recovered Recovered) {
	longest := r.replies[donor]
	from := recovered.GetEnd()
	if from >= longest.End {
		recovered.Flags = longest.Flags.Subtract(record.CountFlags(recovered.Tail))
		r.finish(recovered, nil)
		return
	}
	request := &ReadTail{Key: r.key, From: from, End: longest.End}
	env.Call(r.env.Router, r.segment.Replicas[donor].Node, request, recoveryCallTimeout, func(_ env.Sender, reply *ReadTailReply, err error) {
		switch {
		case r.done == nil:
		case err != nil || len(reply.Chunks) == 0:
			r.restartWithVerification()
		default:
			recovered.Tail = append(recovered.Tail, reply.Chunks...)
			r.readTail(donor, recovered)
		}
	})
}

// restartWithVerification asks again after the longest replica could not supply its tail. It
// then reports its verified prefix, and S4 decides anew whether the replies suffice.
func (r *Recovery) restartWithVerification() {
	r.round++
	r.isDecided = false
	clear(r.replies)
	r.sendFences()
}

func (r *Recovery) finish(recovered Recovered, err error) {
	done := r.done
	r.Stop()
	done(recovered, err)
}
