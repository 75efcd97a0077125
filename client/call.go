package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// callTimeout is the time for which a node may work on one reply.
	callTimeout = 30 * time.Second
	// maxCallAttempts lets a call pass two nodes that have no quorum or are draining.
	maxCallAttempts = 3
)

// GetStreamStatus returns the state of stream with its latest segments.
func GetStreamStatus(ctx context.Context, config Config, stream string) (status protocol.StreamStatus, err error) {
	if err = protocol.ValidateStreamName(stream); err == nil {
		err = Call(ctx, config, http.MethodGet, "/v1/streams/"+stream, nil, &status)
	}
	return status, err
}

// EndStream ends stream, and disconnects its publisher if it has one. It may fail with
// protocol.CodeConflict or protocol.CodeOutcomeUnknown if a new session begins during the call, and
// never affects a later one.
func EndStream(ctx context.Context, config Config, stream string) error {
	return changeStream(ctx, config, stream, http.MethodPost, "/end")
}

// DeleteStream is like EndStream, and also permanently deletes the bytes of stream.
func DeleteStream(ctx context.Context, config Config, stream string) error {
	return changeStream(ctx, config, stream, http.MethodDelete, "")
}

// changeStream makes the request conditional on the current epoch, and thereby idempotent.
func changeStream(ctx context.Context, config Config, stream, method, pathSuffix string) error {
	if err := protocol.ValidateStreamName(stream); err != nil {
		return err
	}
	var current protocol.StreamEpoch
	if err := Call(ctx, config, http.MethodGet, "/v1/streams/"+stream+"/epoch", nil, &current); err != nil {
		return err
	}
	return Call(ctx, config, method, fmt.Sprintf("/v1/streams/%s%s?epoch=%d", stream, pathSuffix, current.Epoch), nil, nil)
}

// Call makes one request of the HTTP API on the first node that answers. request and response
// are the JSON bodies, and may be nil. After a retryable failure Call repeats the request on up to
// two other nodes, so the request must be idempotent. If a request other than GET fails after an
// attempt that may have taken effect, the error says so, and is never a refusal such as
// protocol.CodeConflict: see protocol.MarkOutcomeUnknown.
func Call(ctx context.Context, config Config, method, path string, request, response any) (err error) {
	connector, err := newConnector(config)
	if err != nil {
		return err
	}
	var body []byte
	if request != nil {
		if body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	mayTakeEffect := false
	defer func() {
		if mayTakeEffect && method != http.MethodGet {
			err = protocol.MarkOutcomeUnknown(err)
		}
	}()
	for attempt := 1; ; attempt++ {
		link, err := connector.openLink(ctx, probeLiveness)
		if err != nil {
			return addErrorCode(err)
		}
		if err = exchangeJSON(ctx, link, method, path, body, response); err == nil {
			return nil
		}
		mayTakeEffect = mayTakeEffect || protocol.GetCode(err).IsRetryable()
		if attempt == maxCallAttempts || !connector.isRetryable(err) {
			return addErrorCode(err)
		}
		connector.recordFailure(link, err)
		if err := connector.waitBeforeRetry(ctx); err != nil {
			return err
		}
	}
}

func exchangeJSON(ctx context.Context, link *link, method, path string, body []byte, result any) error {
	defer link.close()
	defer link.closeOnTimeout(ctx, callTimeout)()
	response, err := link.sendRequest(method, path, bytes.NewReader(body)) //nolint:bodyclose // Closing the link releases it.
	if err == nil && result != nil {
		err = json.NewDecoder(response.Body).Decode(result)
	}
	if err != nil {
		return link.explainError(err)
	}
	return nil
}

// probeLiveness is the handshake for plain requests. Those may wait for a quorum, so their
// duration does not tell a paused node from a running one.
func probeLiveness(_ context.Context, link *link, _ bool) error {
	response, err := link.sendRequest(http.MethodGet, "/healthz", nil)
	if err != nil {
		return err
	}
	return response.Body.Close() // It consumes the body.
}
