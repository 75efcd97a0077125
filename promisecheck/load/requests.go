package load

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/covey-live/baton/promisecheck/history"
)

const requestTimeout = 8 * time.Second

func (a *actor) sendRequest(ctx context.Context, request *history.Request, method, suffix string) *history.Request {
	return a.callRoute(ctx, request, method, "/v1/streams/"+a.stream.Name+suffix)
}

// callRoute uses a random node. It records request unless it has no Kind.
func (a *actor) callRoute(ctx context.Context, request *history.Request, method, path string) *history.Request {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	node := a.pickNode()
	request.Node, request.Start = node.Name, a.History.Now()
	request.StatusCode = a.Cluster.Call(ctx, node, method, path, &request.Reply)
	request.End = a.History.Now()
	if request.Kind != "" {
		history.Append(a.History, &a.stream.Requests, request)
	}
	return request
}

func (a *actor) getStatus(ctx context.Context) *history.Request {
	return a.sendRequest(ctx, &history.Request{Kind: history.GetStatus}, http.MethodGet, "?limit=5")
}

// endAndDelete repeats some requests seconds later, as a proxy that delayed a copy would.
func (a *actor) endAndDelete(ctx context.Context) {
	for a.sleepUpTo(ctx, 10*time.Second) {
		epochRequest := a.sendRequest(ctx, &history.Request{}, http.MethodGet, "/epoch")
		if epochRequest.StatusCode != http.StatusOK {
			continue
		}
		kind, method, suffix := history.End, http.MethodPost, "/end"
		if a.drawChance(4) {
			kind, method, suffix = history.Delete, http.MethodDelete, ""
		}
		for isDue := true; isDue; isDue = a.drawChance(2) && a.sleepUpTo(ctx, 6*time.Second) {
			request := &history.Request{Kind: kind, Precondition: epochRequest.Reply.Epoch, PreconditionRead: epochRequest.Interval}
			a.sendRequest(ctx, request, method, fmt.Sprintf("%s?epoch=%d", suffix, request.Precondition))
			a.getStatus(ctx)
		}
	}
}

func (a *actor) resetKeys(ctx context.Context) {
	for a.sleepUpTo(ctx, 15*time.Second) {
		keyRequest := a.sendRequest(ctx, &history.Request{Kind: history.GetKey}, http.MethodPost, "/key")
		for isDue := keyRequest.StatusCode == http.StatusOK; isDue; isDue = a.drawChance(2) && a.sleepUpTo(ctx, 6*time.Second) {
			request := &history.Request{Kind: history.ResetKey, Precondition: keyRequest.Reply.Generation, PreconditionRead: keyRequest.Interval}
			a.sendRequest(ctx, request, http.MethodPost, fmt.Sprint("/key/reset?generation=", request.Precondition))
		}
	}
}

func (a *actor) listBroadcasts(ctx context.Context) {
	for a.sleepUpTo(ctx, 5*time.Second) {
		a.callRoute(ctx, &history.Request{Kind: history.ListBroadcasts}, http.MethodGet, "/v1/broadcasts?limit=1000&stream="+a.stream.Name)
	}
}
