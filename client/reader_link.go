package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/protocol"
)

func (r *Reader) openLink(ctx context.Context) (*dial.Link, error) {
	if successor := r.successor; successor != nil {
		r.successor = nil
		return successor, nil
	}
	err := r.connector.waitBeforeRetry(ctx)
	if err != nil {
		return nil, err
	}
	return r.connector.openLink(ctx, func(ctx context.Context, link *dial.Link, isExclusive bool) error {
		if !isExclusive {
			return probeLiveness(ctx, link, false)
		}
		request, err := r.newRequest(link)
		if err != nil {
			return err
		}
		return link.ProbeWithRequest(request)
	})
}

func (r *Reader) newRequest(link *dial.Link) (*http.Request, error) {
	request, err := http.NewRequest(http.MethodGet, link.FormatURL(r.formatPath()), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(protocol.AdviceHeader, "true")
	r.setLiveHeader(request.Header)
	if r.broadcastOffset != "" {
		request.Header.Set(protocol.BroadcastOffsetHeader, r.broadcastOffset)
	}
	return request, nil
}

// requestData sends the request unless the handshake has.
func (r *Reader) requestData() (*http.Response, error) {
	if r.link.Pipelined != nil {
		return r.link.ReadResponse(r.link.Pipelined)
	}
	request, err := r.newRequest(r.link)
	if err != nil {
		return nil, err
	}
	return r.link.RoundTrip(request)
}

func (r *Reader) openBody(ctx context.Context) (err error) {
	r.link, err = r.openLink(ctx)
	if err != nil {
		return err
	}
	defer r.link.CloseOnTimeout(ctx, responseHeaderTimeout+2*r.link.RoundTripTime)()
	response, err := r.awaitResponse(ctx) //nolint:bodyclose // Closing the link releases it.
	if err != nil {
		return err
	}
	if contentType := response.Header.Get("Content-Type"); contentType != protocol.ChunksContentType {
		return fmt.Errorf("reply has content type %q, expected %q", contentType, protocol.ChunksContentType)
	}
	err = r.applyStartOffset(response.Header)
	if err != nil {
		return err
	}
	r.broadcastOffset = cmp.Or(r.broadcastOffset, response.Header.Get(protocol.BroadcastOffsetHeader))
	r.body, r.openedAt, r.hasHeartbeat = response.Body, time.Now(), false
	r.startSupervisor()
	if r.options.OnConnect != nil {
		r.options.OnConnect(Endpoint(r.link.Endpoint))
	}
	return nil
}

// startSupervisor closes the link, and thereby ends a pending read, once it has a successor.
func (r *Reader) startSupervisor() {
	ctx, cancel := context.WithCancelCause(r.ctx)
	supervisor := newSupervisor(r.connector, r.link, probeLiveness, func(ctx context.Context, s *standby) error {
		return s.watchAsReader(ctx, r.stream, r.readerID.Load(), min(paddingChunkCount*r.maxChunkBytes.Load(), protocol.MaxWatchPaddingBytes))
	})
	successors := make(chan []*dial.Link, 1)
	go func() {
		next, cause := supervisor.run(ctx, supervisor.link.GetLastReceivedAt)
		supervisor.link.CloseWithCause(cause)
		successors <- next
	}()
	r.supervisor, r.stopSupervisor = supervisor, func(cause error) {
		cancel(cause)
		next := <-successors
		if next != nil {
			r.successor = next[0]
		}
	}
}

func (r *Reader) closeLink(cause error) {
	if r.body != nil {
		r.stopSupervisor(cause)
	}
	if r.link != nil {
		r.link.Close()
		r.link, r.body = nil, nil
	}
}

func (r *Reader) closeSuccessor() {
	if r.successor != nil {
		r.successor.Close()
		r.successor = nil
	}
}
