package lease

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	// watchPollInterval is the period at which a watch rereads the acceptors that are silent or behind.
	watchPollInterval = time.Second
	// subscriptionRenewalInterval also bounds the delay of a record whose notifications were all lost.
	subscriptionRenewalInterval = 4 * time.Second
	subscriptionLifetime        = 3 * subscriptionRenewalInterval
)

// subscription is an acceptor's state for one watch. Subscriptions are bounded by the watches that
// were open within subscriptionLifetime.
type subscription struct {
	watcher   topology.NodeID
	header    roundHeader
	expiresAt time.Duration
}

// Watch implements Client. It is a read round that never ends, in which acceptors reply again
// whenever they accept a record.
func (s *Service) Watch(stream string, observer func(record.Record)) (cancel func()) {
	var delivered record.Revision
	watch := &round{
		register:   newRecordID(stream),
		newRequest: func(header roundHeader) env.Message { return &readRequest{roundHeader: header, Subscribe: true} },
		observe: func(replies *tally) {
			if result := replies.summarize(); result.isChosen && result.highest.Revision.IsAfter(delivered) {
				delivered = result.highest.Revision
				observer(s.decodeRecord(result.highest.Value))
			}
		},
		deadline: s.env.Now() + subscriptionRenewalInterval,
	}
	s.openRound(watch)
	s.sendRequest(watch, watch.tally.isAwaited)
	s.scheduleWatchPoll(watch)
	return func() { s.closeRound(watch) }
}

func (s *Service) scheduleWatchPoll(watch *round) {
	watch.timer = s.env.AfterFunc(watchPollInterval, func() {
		isRenewal := s.env.Now() >= watch.deadline
		if isRenewal {
			watch.deadline = s.env.Now() + subscriptionRenewalInterval
		}
		highest := watch.tally.summarize().highest.Revision
		s.sendRequest(watch, func(index int) bool {
			return isRenewal || watch.tally.isAwaited(index) || watch.tally.replies[index].State.Revision != highest
		})
		s.scheduleWatchPoll(watch)
	})
}

func (s *Service) addSubscription(watcher topology.NodeID, header roundHeader) {
	others := slices.DeleteFunc(s.subscriptions[header.Register], func(old subscription) bool { return old.header.RoundID == header.RoundID })
	s.subscriptions[header.Register] = append(others, subscription{watcher: watcher, header: header, expiresAt: s.env.Now() + subscriptionLifetime})
}

// notifySubscribers sends the state that was just written to the register's watchers, once it is synced.
func (s *Service) notifySubscribers(id registerID, state register) {
	for _, subscribed := range s.subscriptions[id] {
		reply := s.newRoundReply(subscribed.watcher, subscribed.header)
		if reply != nil {
			reply.State = state
			s.table.write(nil, func() { s.env.Router.Send(subscribed.watcher, reply) })
		}
	}
}

func (s *Service) expireSubscriptions() {
	now := s.env.Now()
	for id, subscriptions := range s.subscriptions {
		s.subscriptions[id] = slices.DeleteFunc(subscriptions, func(subscribed subscription) bool { return subscribed.expiresAt <= now })
		if len(s.subscriptions[id]) == 0 {
			delete(s.subscriptions, id)
		}
	}
}
