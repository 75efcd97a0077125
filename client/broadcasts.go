package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"

	"github.com/covey-live/baton/protocol"
)

// BroadcastFilter selects the broadcasts of Stream that overlap the period [From, To). A zero field is no limit.
type BroadcastFilter struct {
	Stream   string
	From, To time.Time
}

// ListBroadcasts yields the selected broadcasts that the token may read, earliest first. An error is the last value.
func ListBroadcasts(ctx context.Context, config Config, filter BroadcastFilter) iter.Seq2[protocol.Broadcast, error] {
	return func(yield func(protocol.Broadcast, error) bool) {
		query := url.Values{"stream": {filter.Stream}, "limit": {"500"}}
		for name, value := range map[string]time.Time{"from": filter.From, "to": filter.To} {
			if !value.IsZero() {
				query.Set(name, value.Format(time.RFC3339Nano))
			}
		}
		for {
			var page protocol.BroadcastList
			err := Call(ctx, config, http.MethodGet, "/v1/broadcasts?"+query.Encode(), nil, &page)
			if err != nil {
				yield(protocol.Broadcast{}, err)
				return
			}
			for _, broadcast := range page.Broadcasts {
				if !yield(broadcast, nil) {
					return
				}
			}
			query.Set("after", page.NextAfter)
			if page.NextAfter == "" {
				return
			}
		}
	}
}
