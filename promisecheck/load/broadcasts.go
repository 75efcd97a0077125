package load

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
)

const webhookAddress = "127.0.0.1:9000"

// WebhookSettings directs a node to the receiver that StartWebhook runs in its network namespace.
const WebhookSettings = `webhook: {url: "http://` + webhookAddress + `/"}`

// StartWebhook records deliveries until stop is called.
func (l *Load) StartWebhook() (stop func()) {
	var servers []*http.Server
	for _, node := range l.Cluster.Nodes {
		secret, err := os.ReadFile(node.GetPath("webhook-secrets"))
		cluster.PanicOnError(err)
		verifier, err := standardwebhooks.NewWebhook(strings.TrimSpace(string(secret)))
		cluster.PanicOnError(err)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.WriteHeader(l.recordDelivery(r, node, verifier))
		})}
		servers = append(servers, server)
		cluster.PanicOnError(node.Host.Run(func() error {
			listener, err := net.Listen("tcp", webhookAddress)
			if err == nil {
				go server.Serve(listener) //nolint:errcheck // It returns ErrServerClosed.
			}
			return err
		}))
	}
	return func() {
		for _, server := range servers {
			cluster.PanicOnError(server.Shutdown(context.Background()))
		}
	}
}

// recordDelivery fails one request in 20, and all of them for 5 s of each minute.
func (l *Load) recordDelivery(r *http.Request, node *cluster.Node, verifier *standardwebhooks.Webhook) (statusCode int) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return http.StatusBadRequest
	}
	delivery := history.Delivery{Node: node.Name, WebhookID: r.Header.Get("Webhook-Id"), HasValidSignature: verifier.Verify(body, r.Header) == nil}
	err = json.Unmarshal(body, &delivery.Event)
	l.History.Update(func() {
		delivery.At = l.History.Now()
		delivery.WasAccepted = rand.IntN(20) > 0 && delivery.At%time.Minute < 55*time.Second
		if stream := l.History.Streams[delivery.Data.Stream]; stream != nil && err == nil {
			stream.Deliveries = append(stream.Deliveries, delivery)
		} else {
			l.History.NodeFailures = append(l.History.NodeFailures, fmt.Sprintf("node %s sent an event of no known stream: %q", node.Name, body))
		}
	})
	if delivery.WasAccepted {
		return http.StatusNoContent
	}
	return http.StatusServiceUnavailable
}

// WaitForEvents waits until each audited stream has reported its last bytes, or for auditTimeout.
func (l *Load) WaitForEvents() {
	l.visitStreams(func(ctx context.Context, a *actor) {
		endOffset := a.stream.Audits[0].EndOffset
		for _, session := range a.stream.Sessions {
			for _, attempt := range session.Attempts {
				for _, ack := range attempt.Acks {
					endOffset = max(endOffset, ack.Offset)
				}
			}
		}
		isOpen := slices.Contains([]string{"live", "disconnected"}, a.getStatus(ctx).Reply.State)
		for isDone := endOffset == 0; !isDone && a.sleepUpTo(ctx, 200*time.Millisecond); {
			l.History.Update(func() {
				isDone = slices.ContainsFunc(a.stream.Deliveries, func(d history.Delivery) bool {
					return d.WasAccepted && d.Data.Offset >= endOffset && (isOpen || d.Type == "broadcast.ended")
				})
			})
		}
	})
}

// ListAllBroadcasts reads the whole list in small pages, each from another node.
func (l *Load) ListAllBroadcasts() {
	ctx, cancel := context.WithTimeout(context.Background(), auditTimeout)
	defer cancel()
	a := &actor{Load: l, random: rand.New(rand.NewPCG(l.Seed, 2))}
	for query := (url.Values{"limit": {"7"}}); a.sleepUpTo(ctx, 50*time.Millisecond); {
		page := a.callRoute(ctx, &history.Request{}, http.MethodGet, "/v1/broadcasts?"+query.Encode())
		if page.StatusCode != http.StatusOK {
			continue
		}
		for _, broadcast := range page.Reply.Broadcasts {
			history.Append(l.History, &l.History.Streams[broadcast.Stream].ListedBroadcasts, broadcast)
		}
		if page.Reply.NextAfter == "" {
			return
		}
		query.Set("after", page.Reply.NextAfter)
	}
}
