package read

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// subscriptionLifetime is how long a node pushes to a subscriber that does not renew.
const subscriptionLifetime = 5 * time.Second

// pushBytes is the size from which a push takes no further chunk.
const pushBytes = 48 << 10

// subscriber is a node that receives the live chunks of a stream from this one.
// A stream has at most one subscriber per node of the cluster.
type subscriber struct {
	subscription
	expiresAt time.Duration
}

// subscription is what stays the same when a subscriber renews.
type subscription struct {
	sender  env.Sender
	segment record.SegmentID
	// isRelayed selects what this node's follower receives, instead of what its replica commits.
	isRelayed bool
}

// HasLiveReaders reports whether any reader waits for what this node's replica commits.
func (s *Service) HasLiveReaders(name string) bool {
	st := s.streamsByName[name]
	return st != nil && (st.follower != nil || len(st.subscribers) > 0)
}

func (s *Service) handleSubscribe(from env.Sender, request *subscribe) {
	if request.Record.Open == nil {
		return
	}
	st := s.useStream(request.Stream)
	if request.Record.Revision.Epoch >= st.minEpoch { // A record of a lower epoch may be lost; only its acceptors know.
		st.applyRecord(request.Record)
	}
	requested := subscription{from, request.Record.Open.ID, request.IsForRelay}
	isNew := !slices.ContainsFunc(st.subscribers, func(existing subscriber) bool { return existing.subscription == requested })
	st.removeSubscriber(from.Node)
	st.subscribers = append(st.subscribers, subscriber{requested, s.env.Now() + subscriptionLifetime})
	if request.IsForRelay {
		st.answerAsRelay(from.Node, request, isNew)
	} else {
		st.answerAsReplica(from.Node, request, isNew)
	}
}

// answerAsReplica sends the watermark, and to a new subscriber the chunks that it has missed, which
// saves it a round trip. A replica whose segment is not open stays silent, and so times out.
func (st *stream) answerAsReplica(to topology.NodeID, request *subscribe, isNew bool) {
	key := record.SegmentKey{Stream: st.name, ID: request.Record.Open.ID}
	watermark, isOpen := st.service.dependencies.Replica.GetWatermark(key)
	if !isOpen {
		return
	}
	sendChunks := func(chunks []protocol.Chunk, _ error) {
		for _, message := range splitPush(key, watermark, chunks) {
			st.env.Router.Send(to, message)
		}
	}
	if isNew && request.From < watermark {
		st.service.readLocalCopy(SegmentRange{st.name, *request.Record.Open, request.From, watermark}, sendChunks) // S6
	} else {
		sendChunks(nil, nil)
	}
}

// answerAsRelay sends a new subscriber what this node already has. A renewal gets no answer: the
// subscriber hears the replica's answers through this node, and so times out if either one fails.
func (st *stream) answerAsRelay(to topology.NodeID, request *subscribe, isNew bool) {
	st.startFollowing(request.From)
	if isNew && st.record.Open != nil {
		key := record.SegmentKey{Stream: st.name, ID: st.record.Open.ID}
		st.env.Router.Send(to, &push{key, st.watermark, chunkList{st.findCachedChunks(request.From, NoEnd)}})
	}
}

func (s *Service) handleUnsubscribe(from env.Sender, request *unsubscribe) {
	if st := s.streamsByName[request.Stream]; st != nil {
		st.removeSubscriber(from.Node)
	}
}

func (s *Service) handleCommit(key record.SegmentKey, chunks []protocol.Chunk) {
	st := s.streamsByName[key.Stream]
	if st == nil || len(chunks) == 0 {
		return
	}
	for _, message := range splitPush(key, getEnd(chunks), chunks) {
		st.pushToSubscribers(message, false)
	}
}

// splitPush lets a subscriber use the start of a backlog while the rest is in transit. Only the last
// message has the whole watermark, which would make the subscriber fetch that rest too.
func splitPush(key record.SegmentKey, watermark protocol.Offset, chunks []protocol.Chunk) (messages []*push) {
	for len(chunks) > 0 && chunks[len(chunks)-1].Offset >= chunks[0].Offset+pushBytes {
		batch := slices.Clone(sliceChunks(chunks, 0, chunks[0].Offset+pushBytes))
		messages, chunks = append(messages, &push{key, getEnd(batch), chunkList{batch}}), chunks[len(batch):]
	}
	return append(messages, &push{key, watermark, chunkList{slices.Clone(chunks)}})
}

func (st *stream) pushToSubscribers(message *push, isRelayed bool) {
	for _, receiver := range st.subscribers {
		if receiver.isRelayed == isRelayed {
			st.env.Router.Send(receiver.sender.Node, message)
		}
	}
}

func (st *stream) removeSubscriber(node topology.NodeID) {
	st.subscribers = slices.DeleteFunc(st.subscribers, func(existing subscriber) bool { return existing.sender.Node == node })
}

func (st *stream) expireSubscribers(now time.Duration) {
	st.subscribers = slices.DeleteFunc(st.subscribers, func(existing subscriber) bool { return now >= existing.expiresAt })
}
