package feed

import (
	"context"
	"sync"

	"github.com/covey-live/baton/internal/serverkit/budget"
)

// OpenFunc opens the log that the outputs of stream follow.
type OpenFunc func(ctx context.Context, stream string) (Source, error)

// Hub runs one Feed for each stream that has a subscriber. It is safe for concurrent use.
type Hub struct {
	// Index may be nil. It must be set before the first subscription.
	Index SetIndex

	open    OpenFunc
	budget  *Budget
	runners sync.WaitGroup

	mutex sync.Mutex
	// feeds has those that are running and have a subscriber.
	feeds map[string]*sharedFeed
}

type sharedFeed struct {
	*Feed
	cancel context.CancelFunc
	// opened is closed once openErr is set.
	opened  chan struct{}
	openErr error
	// subscriberCount requires the Hub's mutex.
	subscriberCount int
}

// NewHub returns a Hub without feeds.
func NewHub(open OpenFunc, budget *Budget) *Hub {
	return &Hub{open: open, budget: budget, feeds: map[string]*sharedFeed{}}
}

// Subscribe waits until the log of stream is open. A new Feed counts for the tenant of ctx. The caller must call release.
func (h *Hub) Subscribe(ctx context.Context, stream string) (subscription *Subscription, release func(), err error) {
	shared, err := h.acquireFeed(stream, budget.GetTenant(ctx))
	if err != nil {
		return nil, nil, err
	}
	select {
	case <-shared.opened:
		err = shared.openErr
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		h.releaseFeed(stream, shared)
		return nil, nil, err
	}
	subscription = shared.Subscribe()
	return subscription, sync.OnceFunc(func() {
		subscription.close()
		h.releaseFeed(stream, shared)
	}), nil
}

// CountFeeds returns the number of streams that are being demultiplexed.
func (h *Hub) CountFeeds() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.feeds)
}

// Wait returns once every subscription is released and its source is closed.
func (h *Hub) Wait() { h.runners.Wait() }

func (h *Hub) acquireFeed(stream, tenant string) (*sharedFeed, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	shared, found := h.feeds[stream]
	if !found {
		err := h.budget.CheckAdmission(tenant)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(budget.WithTenant(context.Background(), tenant))
		shared = &sharedFeed{Feed: New(), cancel: cancel, opened: make(chan struct{})}
		h.feeds[stream] = shared
		h.runners.Go(func() { h.runFeed(ctx, stream, shared) })
	}
	shared.subscriberCount++
	return shared, nil
}

func (h *Hub) runFeed(ctx context.Context, stream string, shared *sharedFeed) {
	ctx, account := h.budget.OpenAccount(ctx)
	defer account.Close()
	source, err := h.open(ctx, stream)
	shared.openErr = err
	close(shared.opened)
	if err == nil {
		shared.findSets = BindSetIndex(ctx, h.Index, stream, account)
		err = shared.Run(ctx, source, account)
	}
	h.mutex.Lock()
	h.removeFeed(stream, shared)
	h.mutex.Unlock()
	if IsEnd(err) { // The frames stay charged while subscribers read them.
		<-ctx.Done()
		shared.setResult(context.Cause(ctx))
	}
}

func (h *Hub) releaseFeed(stream string, shared *sharedFeed) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	shared.subscriberCount--
	if shared.subscriberCount == 0 {
		shared.cancel()
		h.removeFeed(stream, shared)
	}
}

// removeFeed keeps a newer feed of the stream. It requires the mutex.
func (h *Hub) removeFeed(stream string, shared *sharedFeed) {
	if h.feeds[stream] == shared {
		delete(h.feeds, stream)
	}
}
