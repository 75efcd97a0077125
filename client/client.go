package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/protocol"
)

const (
	// callTimeout is the time for which a node may work on one reply.
	callTimeout = 30 * time.Second
	// maxCallAttempts lets a call pass two nodes that have no quorum or are draining.
	maxCallAttempts = 3
	// maxIdleCallers limits the connections that a Client keeps between calls.
	maxIdleCallers = 16
	// idleProbeMargin, plus two round trips, is the time in which a kept connection must answer.
	idleProbeMargin = 250 * time.Millisecond
)

// Client makes requests to a cluster. It keeps its connections and DNS answers between calls, and
// is safe for concurrent use.
type Client struct {
	// config has no defaults set, so each connector creates a resolver of its own.
	config Config

	mutex    sync.Mutex
	idle     []*caller
	isClosed bool
}

// caller serves one call at a time.
type caller struct {
	connector *connector
	link      *dial.Link // Nil unless the last response was read to its end.
}

// New returns a Client that connects at its first call. The caller must call Close.
func New(config Config) (*Client, error) {
	connector, err := newConnector(config)
	if err != nil {
		return nil, err
	}
	return &Client{config: config, idle: []*caller{{connector: connector}}}, nil
}

// Close closes the idle connections, and makes later calls fail with ErrClosed. It does not affect
// calls in progress, Publishers or Readers.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, idle := range c.idle {
		idle.closeLink()
	}
	c.idle, c.isClosed = nil, true
}

// NewPublisher is like the function NewPublisher. A Publisher has connections of its own.
func (c *Client) NewPublisher(stream string, options PublisherOptions) (*Publisher, error) {
	return NewPublisher(c.config, stream, options)
}

// NewReader is like the function NewReader. A Reader has connections of its own.
func (c *Client) NewReader(stream string, options ReaderOptions) (*Reader, error) {
	return NewReader(c.config, stream, options)
}

// GetStreamStatus returns the state of stream with its latest segments.
func (c *Client) GetStreamStatus(ctx context.Context, stream string) (status protocol.StreamStatus, err error) {
	err = protocol.ValidateStreamName(stream)
	if err == nil {
		err = c.Call(ctx, http.MethodGet, "/v1/streams/"+stream, nil, &status)
	}
	return status, err
}

// EndStream ends stream, and disconnects its publisher if it has one. It may fail with
// protocol.CodeConflict or protocol.CodeOutcomeUnknown if a new session begins during the call, and
// never affects a later one.
func (c *Client) EndStream(ctx context.Context, stream string) error {
	_, err := c.EndStreamWithBacklog(ctx, stream)
	return err
}

// EndStreamWithBacklog is EndStream, and returns the age of the backlog that it has cut off, which stays with the
// publisher. That is 0 unless the publisher has last reported 1 s or more, and has been disconnected for under 10 minutes.
func (c *Client) EndStreamWithBacklog(ctx context.Context, stream string) (time.Duration, error) {
	var header http.Header
	err := c.changeStream(ctx, stream, http.MethodPost, "/end", &header)
	milliseconds, _ := strconv.ParseInt(header.Get(protocol.CutBacklogHeader), 10, 64) // An absent header gives 0.
	return time.Duration(milliseconds) * time.Millisecond, err
}

// DeleteStream is like EndStream, and also permanently deletes the bytes of stream.
func (c *Client) DeleteStream(ctx context.Context, stream string) error {
	return c.changeStream(ctx, stream, http.MethodDelete, "", nil)
}

// changeStream makes the request conditional on the current epoch, and thereby idempotent.
func (c *Client) changeStream(ctx context.Context, stream, method, pathSuffix string, response any) error {
	err := protocol.ValidateStreamName(stream)
	if err != nil {
		return err
	}
	var current protocol.StreamEpoch
	err = c.Call(ctx, http.MethodGet, "/v1/streams/"+stream+"/epoch", nil, &current)
	if err != nil {
		return err
	}
	return c.Call(ctx, method, fmt.Sprintf("/v1/streams/%s%s?epoch=%d", stream, pathSuffix, current.Epoch), nil, response)
}

// Call makes one request of the HTTP API on the first node that answers. request and response
// are the JSON bodies, and may be nil. An *http.Header as response gets the headers instead. After a retryable failure Call repeats the request on up to
// two other nodes, so the request must be idempotent. If a request other than GET fails after an
// attempt that may have taken effect, the error says so, and is never a refusal such as
// protocol.CodeConflict: see protocol.MarkOutcomeUnknown.
func (c *Client) Call(ctx context.Context, method, path string, request, response any) (err error) {
	var body []byte
	if request != nil {
		body, err = json.Marshal(request)
		if err != nil {
			return err
		}
	}
	caller, err := c.acquireCaller()
	if err != nil {
		return err
	}
	defer c.releaseCaller(caller)
	mayTakeEffect, connector := false, caller.connector
	defer func() {
		if mayTakeEffect && method != http.MethodGet {
			err = protocol.MarkOutcomeUnknown(err)
		}
	}()
	connector.failureCount, connector.refusalCount, connector.hasExpiredToken = 0, 0, false // An earlier call's failures cause no backoff.
	for attempt := 1; ; attempt++ {
		link, err := caller.takeLink(ctx)
		if err != nil {
			return addErrorCode(err)
		}
		err = caller.exchangeJSON(ctx, link, method, path, body, response)
		if err == nil {
			return nil
		}
		mayTakeEffect = mayTakeEffect || protocol.GetCode(err).IsRetryable()
		if attempt == maxCallAttempts || !connector.isRetryable(err) {
			return addErrorCode(err)
		}
		connector.recordFailure(link, err)
		err = connector.waitBeforeRetry(ctx)
		if err != nil {
			return err
		}
	}
}

func (c *Client) acquireCaller() (*caller, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, ErrClosed
	}
	if last := len(c.idle) - 1; last >= 0 {
		acquired := c.idle[last]
		c.idle = c.idle[:last]
		return acquired, nil
	}
	connector, err := newConnector(c.config)
	return &caller{connector: connector}, err
}

func (c *Client) releaseCaller(released *caller) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || len(c.idle) == maxIdleCallers {
		released.closeLink()
	} else {
		c.idle = append(c.idle, released)
	}
}

func (c *caller) closeLink() {
	if c.link != nil {
		c.link.Close()
		c.link = nil
	}
}

// takeLink probes a kept connection first. A request that failed on one that had been dead all along
// would have an unknown outcome, or would wait for callTimeout.
func (c *caller) takeLink(ctx context.Context) (*dial.Link, error) {
	if kept := c.link; kept != nil {
		err := c.connector.refreshToken(ctx)
		if err != nil {
			return nil, err
		}
		kept.Token = c.connector.token
		stop := kept.CloseOnTimeout(ctx, idleProbeMargin+2*kept.RoundTripTime)
		err = probeLiveness(ctx, kept, false)
		stop()
		if err == nil && !kept.IsClosed() {
			c.link = nil
			return kept, nil
		}
		c.closeLink()
	}
	return c.connector.openLink(ctx, probeLiveness)
}

// exchangeJSON keeps link after a final answer, and closes it otherwise.
func (c *caller) exchangeJSON(ctx context.Context, link *dial.Link, method, path string, body []byte, result any) error {
	defer link.CloseOnTimeout(ctx, callTimeout)()
	response, err := link.SendRequest(method, path, bytes.NewReader(body)) //nolint:bodyclose // The link owns it.
	if header, isHeader := result.(*http.Header); err == nil && isHeader {
		*header = response.Header
	} else if err == nil && result != nil {
		err = json.NewDecoder(response.Body).Decode(result)
	}
	if err == nil {
		_, _ = io.Copy(io.Discard, response.Body) // If this fails, so does the next probe.
	} else {
		err = link.ExplainError(err)
	}
	c.link = link
	if protocol.GetCode(err).IsRetryable() {
		c.closeLink()
	}
	return err
}

// probeLiveness is the handshake for plain requests. Those may wait for a quorum, so their
// duration does not tell a paused node from a running one.
func probeLiveness(_ context.Context, link *dial.Link, _ bool) error {
	response, err := link.SendRequest(http.MethodGet, "/healthz", nil)
	if err != nil {
		return err
	}
	return response.Body.Close() // It consumes the body.
}
