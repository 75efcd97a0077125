package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"slices"
	"sync"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/covey-live/baton/protocol"
)

const maxEventBytes = 16 << 10

// typeOrder is the order of the events within one epoch.
var typeOrder = []protocol.EventType{protocol.EventBroadcastStarted, protocol.EventBroadcastResumed, protocol.EventBroadcastInterrupted, protocol.EventBroadcastEnded}

type eventOrder struct {
	epoch     protocol.Epoch
	typeIndex int
}

// eventHandler keeps its state in memory. A production backend stores it, and its jobs, before it replies.
type eventHandler struct {
	verifier *standardwebhooks.Webhook
	jobs     mediaJobs

	mutex          sync.Mutex
	latestByStream map[string]eventOrder
}

func (h *eventHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var event protocol.Event
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxEventBytes))
	err = errors.Join(err, h.verifier.Verify(body, r.Header), json.Unmarshal(body, &event))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	isAdvanced := h.advanceStream(event)
	if !isAdvanced {
		return
	}
	fmt.Printf("%s %s epoch=%d offset=%d\n", event.Type, event.Data.Broadcast, event.Data.Epoch, event.Data.Offset)
	switch event.Type {
	case protocol.EventBroadcastStarted:
		go runJob(h.jobs.transcodePreview, event)
	case protocol.EventBroadcastEnded:
		go runJob(h.jobs.cutClip, event)
	}
}

// advanceStream reports false for a repeated or late event.
func (h *eventHandler) advanceStream(event protocol.Event) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	latest, next := h.latestByStream[event.Data.Stream], eventOrder{event.Data.Epoch, slices.Index(typeOrder, event.Type)}
	isNew := cmp.Or(cmp.Compare(next.epoch, latest.epoch), cmp.Compare(next.typeIndex, latest.typeIndex)) > 0
	if isNew {
		h.latestByStream[event.Data.Stream] = next
	}
	return isNew
}

func runJob(job func(protocol.Event) error, event protocol.Event) {
	err := job(event)
	if err != nil {
		log.Printf("job for %s of %s failed: %v", event.Type, event.Data.Broadcast, err)
	}
}
