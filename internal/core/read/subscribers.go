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

// maxSubscriberPongDelay exceeds the retransmission of one lost ping.
const maxSubscriberPongDelay = 300 * time.Millisecond

// pushBytes is the size from which a push takes no further chunk.
const pushBytes = 48 << 10

// subscriber is a node that receives the live chunks of a stream from this one.
// A stream has at most one subscriber per node of the cluster.
type subscriber struct {
	subscription
	expiresAt time.Duration
	// nextOffset is the first one that the subscriber needs and has not been sent.
	nextOffset protocol.Offset
	// gateway gets the pushes. It is the subscriber itself or a node of its region, and "" before the first.
	gateway topology.NodeID
	// isLoading is set while missed chunks are read from the disk. Later pushes wait in queue, because a
	// watermark that overtakes a chunk makes the subscriber fetch it.
	isLoading bool
	queue     []*push
}

// subscription is what stays the same when a subscriber renews.
type subscription struct {
	sender  env.Sender
	segment record.SegmentID
	// isRelayed selects what this node's follower receives, instead of what its replica commits.
	isRelayed bool
	// isBackup selects only what this node commits as the owner.
	isBackup bool
}

// HasLiveReaders reports whether any reader waits for what this node's replica commits.
func (s *Service) HasLiveReaders(name string) bool {
	st := s.streamsByName[name]
	return st != nil && (st.follower != nil || len(st.subscribers) > 0)
}

func (s *Service) handleSubscribe(from env.Sender, request *subscribe) {
	chosen := request.Record
	if chosen.Open == nil {
		chosen = s.dependencies.GetOwnedRecord(request.Stream)
	}
	st := s.useStream(request.Stream)
	if chosen.Revision.Epoch >= st.minEpoch { // A record of a lower epoch may be lost; only its acceptors know.
		st.applyRecord(chosen)
	}
	if request.IsAnnouncement {
		st.subscribeEarly(request.From)
		return
	}
	if chosen.Open == nil {
		return
	}
	receiver, requested := st.useSubscriber(from), subscription{from, chosen.Open.ID, request.IsForRelay, request.IsBackup}
	isNew := receiver.subscription != requested
	receiver.subscription, receiver.expiresAt, receiver.nextOffset = requested, s.env.Now()+subscriptionLifetime, max(receiver.nextOffset, request.From)
	if request.IsDirect {
		receiver.gateway = from.Node
	}
	if request.IsForRelay {
		st.answerAsRelay(receiver, isNew)
	} else {
		st.answerAsReplica(receiver, isNew)
	}
}

// useSubscriber returns the subscriber of one boot of a node, which it creates if needed.
func (st *stream) useSubscriber(sender env.Sender) *subscriber {
	if index := slices.IndexFunc(st.subscribers, func(existing *subscriber) bool { return existing.sender == sender }); index >= 0 {
		return st.subscribers[index]
	}
	st.removeSubscriber(sender.Node)
	st.subscribers = append(st.subscribers, &subscriber{})
	return st.subscribers[len(st.subscribers)-1]
}

// answerAsReplica sends the watermark, and to a new subscriber the chunks that it has missed, which
// saves it a round trip. A replica whose segment is not open answers no renewal, and so times out.
// Its first answer opens the read lane, in case the replica is taking the stream over.
func (st *stream) answerAsReplica(receiver *subscriber, isNew bool) {
	key := record.SegmentKey{Stream: st.name, ID: receiver.segment}
	watermark, isOpen := st.service.dependencies.Replica.GetWatermark(key)
	if !isOpen {
		if isNew {
			st.sendPush(receiver, &push{key: key})
		}
		return
	}
	st.raiseWatermark(key.ID, watermark)
	if isNew && !receiver.isBackup {
		st.sendMissedChunks(receiver, watermark)
	}
	st.sendPush(receiver, &push{key: key, watermark: watermark})
}

// answerAsRelay sends a new subscriber what this node already has. A renewal gets no answer: the
// subscriber hears the replica's answers through this node, and so times out if either one fails.
func (st *stream) answerAsRelay(receiver *subscriber, isNew bool) {
	st.startFollowing(receiver.nextOffset)
	if isNew && st.record.Open != nil {
		key := record.SegmentKey{Stream: st.name, ID: st.record.Open.ID}
		st.sendPush(receiver, &push{key, st.watermark, chunkList{st.findCachedChunks(receiver.nextOffset, NoEnd)}})
	}
}

// sendMissedChunks sends what one read of this node's copy has from receiver.nextOffset up to end.
func (st *stream) sendMissedChunks(receiver *subscriber, end protocol.Offset) {
	if receiver.isLoading || receiver.nextOffset >= min(end, st.watermark) || st.mayBeLost(receiver.segment) {
		return
	}
	source, found := st.findRange(receiver.nextOffset, end) // S6
	if !found || !slices.ContainsFunc(source.Segment.Replicas, func(replica record.Replica) bool { return replica.Node == st.env.Self }) {
		return
	}
	receiver.isLoading = true
	st.service.readLocalCopy(source, func(chunks []protocol.Chunk, _ error) {
		messages := receiver.queue
		receiver.isLoading, receiver.queue = false, nil
		if len(chunks) > 0 {
			messages = append(splitPush(source.GetKey(), getEnd(chunks), chunks), messages...)
		} else {
			receiver.nextOffset = max(receiver.nextOffset, source.End) // The subscriber fetches them.
		}
		for _, message := range messages {
			st.sendPush(receiver, message)
		}
	})
}

func (s *Service) handleUnsubscribe(from env.Sender, request *unsubscribe) {
	if st := s.streamsByName[request.Stream]; st != nil {
		st.removeSubscriber(from.Node)
	}
}

// HandleOwnedRecord takes each record that this node, as the owner, has had chosen (L3), before it commits
// under that record. Subscriptions continue into its segment, so no subscriber need learn of the record first.
func (s *Service) HandleOwnedRecord(name string, chosen record.Record) {
	st := s.streamsByName[name]
	if st == nil {
		return
	}
	st.applyRecord(chosen)
	for _, receiver := range st.subscribers {
		if !receiver.isRelayed { // The previous owner may not have pushed its last commits.
			st.sendMissedChunks(receiver, chosen.SealedEnd)
		}
	}
}

func (s *Service) handleCommit(key record.SegmentKey, chunks []protocol.Chunk) {
	st := s.streamsByName[key.Stream]
	if st == nil {
		return
	}
	isOwner := st.isOpenSegment(key.ID) && st.record.Owner == s.env.Self
	watermark, _ := s.dependencies.Replica.GetWatermark(key)
	if isOwner {
		st.raiseWatermark(key.ID, watermark)
	}
	messages := splitPush(key, watermark, chunks)
	for _, receiver := range st.subscribers {
		if receiver.isRelayed || receiver.isBackup && !isOwner {
			continue
		}
		for _, message := range messages {
			st.sendPush(receiver, message)
		}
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

func (st *stream) relayPush(message *push) {
	for _, receiver := range st.subscribers {
		if receiver.isRelayed {
			st.sendPush(receiver, message)
		}
	}
}

// sendPush first fills a short gap, such as a recovered tail that the writer has not retained.
func (st *stream) sendPush(receiver *subscriber, message *push) {
	if len(message.chunks) > 0 && st.service.isCongested(receiver.sender.Node) {
		return
	}
	if chunks := message.chunks; !receiver.isRelayed && len(chunks) > 0 && chunks[0].Offset <= receiver.nextOffset+maxUrgentBytes {
		st.sendMissedChunks(receiver, chunks[0].Offset)
	}
	if receiver.isLoading {
		receiver.queue = append(receiver.queue, message)
		return
	}
	if len(message.chunks) > 0 {
		receiver.nextOffset = max(receiver.nextOffset, getEnd(message.chunks))
	}
	st.service.routePush(receiver, message)
}

// isCongested reports that control messages to node are late. Pushes have no window, so they would keep
// the link of a slow node full for long after its readers have left, and keep it from learning that it is an outlier.
func (s *Service) isCongested(node topology.NodeID) bool {
	s.dependencies.Peers.ProbeNode(node)
	return s.dependencies.Peers.GetPongDelay(node) > maxSubscriberPongDelay+s.env.ReplyMargin
}

func (st *stream) removeSubscriber(node topology.NodeID) {
	st.subscribers = slices.DeleteFunc(st.subscribers, func(existing *subscriber) bool { return existing.sender.Node == node })
}

func (st *stream) expireSubscribers(now time.Duration) {
	st.subscribers = slices.DeleteFunc(st.subscribers, func(existing *subscriber) bool { return now >= existing.expiresAt })
}
