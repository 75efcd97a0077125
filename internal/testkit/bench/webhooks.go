package bench

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"time"

	"github.com/covey-live/baton/protocol"
)

// webhookReceiver measures the time from each event to its first delivery.
type webhookReceiver struct {
	*httptest.Server
	mutex        sync.Mutex
	delays       map[string]time.Duration
	requestCount int
}

func startWebhookReceiver() *webhookReceiver {
	r := &webhookReceiver{delays: map[string]time.Duration{}}
	r.Server = httptest.NewServer(r)
	return r
}

func (r *webhookReceiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var event protocol.Event
	err := json.NewDecoder(request.Body).Decode(&event)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestCount++
	if _, found := r.delays[event.ID]; !found {
		r.delays[event.ID] = time.Since(event.Timestamp)
	}
}

func (r *webhookReceiver) formatSummary() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delays := slices.Sorted(maps.Values(r.delays))
	count := len(delays)
	if count == 0 {
		return "received no event"
	}
	return fmt.Sprintf("received %d events and %d repetitions; delay in ms: p50 %d, p99 %d, max %d",
		count, r.requestCount-count, delays[count/2].Milliseconds(), delays[count*99/100].Milliseconds(), delays[count-1].Milliseconds())
}
