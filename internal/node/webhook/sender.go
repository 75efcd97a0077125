// Package webhook sends events in the Standard Webhooks format. Package broadcast orders, limits and
// repeats the requests.
//
// Invariant: no log line or error has a secret, or the path or query of the URL.
package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/time/rate"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/protocol"
)

const (
	requestTimeout = 15 * time.Second
	// pingTimeout, twice, closes a silent HTTP/2 connection. The timeout of a request leaves it open.
	pingTimeout = 5 * time.Second
	// maxReplyBytes of a reply are read, so that its connection can be reused.
	maxReplyBytes   = 64 << 10
	warningInterval = 10 * time.Second
)

// Config describes a Sender.
type Config struct {
	URL        string
	GetSecrets func() *Secrets
	// GetTime is called in an event. Receivers refuse a request whose time is a few minutes off.
	GetTime func() time.Time
	// Run runs a completion as an event.
	Run    func(event func())
	Logger *slog.Logger
}

// Sender implements broadcast.Receiver.
type Sender struct {
	config   Config
	client   *http.Client
	warnings rate.Sometimes

	ctx      context.Context
	cancel   context.CancelFunc
	requests sync.WaitGroup
}

// NewSender returns a sender that follows no redirect, since that would turn the request into a GET.
func NewSender(config Config) *Sender {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.MaxResponseHeaderBytes = broadcast.MaxActiveDeliveries, maxReplyBytes
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}
	s := &Sender{config: config, warnings: rate.Sometimes{Interval: warningInterval}, client: &http.Client{
		Transport: transport, Timeout: requestTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// SendEvent implements broadcast.Receiver.
func (s *Sender) SendEvent(event protocol.Event, done func(error)) {
	sentAt := s.config.GetTime()
	s.requests.Go(func() {
		err := s.postEvent(event, sentAt)
		if withURL, found := errors.AsType[*url.Error](err); found {
			err = withURL.Err
		}
		if err != nil && s.ctx.Err() == nil {
			s.warnings.Do(func() {
				s.config.Logger.Warn("a webhook request failed and will be repeated", "stream", event.Data.Stream, "type", event.Type, "error", err)
			})
		}
		s.config.Run(func() { done(err) })
	})
}

func (s *Sender) postEvent(event protocol.Event, sentAt time.Time) error {
	body, encodeErr := json.Marshal(event)
	signature, signErr := s.config.GetSecrets().signRequest(event.ID, sentAt, body)
	request, err := http.NewRequestWithContext(s.ctx, http.MethodPost, s.config.URL, bytes.NewReader(body))
	err = errors.Join(encodeErr, signErr, err)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "baton")
	request.Header.Set(standardwebhooks.HeaderWebhookID, event.ID)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(sentAt.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	// This sends no header. It lets the transport repeat a request whose idle connection the receiver had closed.
	request.Header["Idempotency-Key"] = nil
	reply, err := s.client.Do(request)
	if errors.Is(err, context.DeadlineExceeded) {
		s.client.CloseIdleConnections() // What silenced this HTTP/1.1 connection has probably silenced those too.
	}
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	_, _ = io.CopyN(io.Discard, reply.Body, maxReplyBytes) // The status alone decides.
	if reply.StatusCode/100 == 2 {
		return nil
	}
	err = fmt.Errorf("the receiver replied with status %d, expected 200 to 299", reply.StatusCode)
	if delay := parseRetryAfter(reply.Header, sentAt); delay > 0 {
		return &broadcast.RetryAfterError{Cause: err, Delay: delay}
	}
	return err
}

// parseRetryAfter returns at most 0 without a valid Retry-After. A date is relative to the receiver's
// own clock if the reply has a Date, and otherwise to now.
func parseRetryAfter(header http.Header, now time.Time) time.Duration {
	value := header.Get("Retry-After")
	seconds, err := strconv.ParseUint(value, 10, 32)
	if err == nil || errors.Is(err, strconv.ErrRange) {
		return time.Duration(seconds) * time.Second
	}
	retryAt, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	repliedAt, err := http.ParseTime(header.Get("Date"))
	if err == nil {
		now = repliedAt
	}
	return retryAt.Sub(now)
}

// Close cancels the requests and waits for them. The event loop must have stopped.
func (s *Sender) Close() {
	s.cancel()
	s.requests.Wait()
	s.client.CloseIdleConnections()
}
