package direct

import (
	"context"
	"time"

	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
	"github.com/covey-live/baton/internal/serverkit/proxy"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxTakeoverAttempts covers a lease expiry that takes an epoch during the takeover.
	maxTakeoverAttempts = 3
	// queuedRequestWindow is how long after a stall a request may be one that waited in a socket.
	queuedRequestWindow = time.Second
	// minStalePause is below the time that an encoder needs to give up a connection and open another.
	minStalePause = 600 * time.Millisecond
)

var (
	errEncoderLeft = protocol.Errorf(protocol.CodeUnavailable, "the encoder closed its connection before the takeover")
	errStalled     = protocol.Errorf(protocol.CodeLeaseLost, "the node stalled during the takeover")
)

// takeover makes one connection the publisher of its stream.
type takeover struct {
	*handler
	request   media.Request
	startTime time.Time
	// keyGeneration is 0 for an encoder with a token.
	keyGeneration uint64
	// firstRecord is the record that the first attempt read.
	firstRecord *record.Record
}

func (h *handler) takeOverStream(ctx context.Context, request media.Request, keyGeneration uint64) (*session, error) {
	h.pendingTakeovers.Inc()
	defer h.pendingTakeovers.Dec()
	t := takeover{handler: h, request: request, startTime: time.Now(), keyGeneration: keyGeneration}
	s, err := t.runAttempt(ctx)
	for attempt := 1; attempt < maxTakeoverAttempts && shouldRetryTakeover(s, err); attempt++ {
		s, err = t.runAttempt(ctx)
	}
	return s, err
}

func shouldRetryTakeover(failed *session, err error) bool {
	code := protocol.GetCode(err)
	if code == protocol.CodeNoQuorum {
		// A majority has just created the session, so a stall may have used up the takeover's timeout.
		return failed != nil
	}
	return code == protocol.CodeSessionReplaced || code == protocol.CodeLeaseLost || code == protocol.CodeStreamEnded
}

func (t *takeover) runAttempt(ctx context.Context) (*session, error) {
	state, history, err := t.createArbitratedSession(ctx)
	if err != nil {
		return nil, err
	}
	if connlimit.HasPeerClosed(t.request.Conn) {
		return nil, errEncoderLeft
	}
	attributes := record.SessionAttributes{ReconnectWindow: reconnectWindow, Annotation: encodeHistory(history), KeyGeneration: t.keyGeneration}
	s, err := t.startSession(ingest.Hello{Stream: t.request.Stream, Protocol: t.request.Protocol, Address: t.getHost(), State: state, Attributes: attributes}, t.request)
	s.hasEarlierInput = !t.firstRecord.HasEnded() && s.written > t.firstRecord.StartOffset
	return s, err
}

func (t *takeover) getHost() []byte {
	return proxy.ParseHost(t.request.RemoteAddress.String()).AsSlice()
}

// createArbitratedSession returns once the current session of the stream, if any, may be fenced.
func (t *takeover) createArbitratedSession(ctx context.Context) (state ingest.ResumeState, history evictionHistory, err error) {
	state, previous, err := t.createSession(ctx)
	if err != nil {
		return state, history, err
	}
	if t.firstRecord == nil {
		t.firstRecord = &previous
	}
	rules := arbitration{stream: t.request.Stream, previous: previous, isStale: t.isStale(previous)}
	limits := rules.getLimits()
	limits.IsSRTCaller = t.request.Protocol == "srt"
	if !rules.isProtected() { // Otherwise the backlog of this encoder's previous address would count as a competitor.
		limits.CallerHost = t.getHost()
	}
	publisher, err := host.Await(ctx, t.Loop, func(done func(directinput.PublisherState, error)) {
		t.Monitor.WatchPublisher(previous, limits, done)
	})
	if err == nil {
		history, err = rules.decideTakeover(publisher)
	}
	if err == nil && publisher == directinput.PublisherBacklogged {
		_, err = host.Await(ctx, t.Loop, func(done func(struct{}, error)) {
			t.Monitor.DisconnectPublisher(previous, false, protocol.CodeSessionReplaced, func(err error) { done(struct{}{}, err) })
		})
	}
	if err != nil || publisher == directinput.PublisherNotDirect {
		return state, history, err
	}
	// A session is refused if the stream has a later epoch than at its creation (L4).
	state, latest, err := t.createSession(ctx)
	switch {
	case err != nil:
	case latest.Session != previous.Session && latest.Open != nil:
		err = protocol.Errorf(protocol.CodeSessionReplaced, "another encoder took over stream %q first", t.request.Stream)
	case !rules.isStale && t.isStale(previous):
		err = errStalled
	}
	return state, history, err
}

// isStale reports whether the encoder may have abandoned this connection, or opened that of latest
// after it. A lost link closes no socket, so the socket cannot tell.
func (t *takeover) isStale(latest record.Record) bool {
	var pause time.Duration
	t.Loop.Run(func() { pause = t.Stalls.GetLongestPause(time.Since(t.startTime) + queuedRequestWindow) })
	return latest.Session != t.firstRecord.Session || pause >= minStalePause
}

// createSession changes no record, and fails if the node would refuse a new session.
func (t *takeover) createSession(ctx context.Context) (ingest.ResumeState, record.Record, error) {
	connection := t.Publisher.Open(nil)
	state, latest, err := connection.CreateSession(ctx, ingest.Hello{Stream: t.request.Stream, Attributes: record.SessionAttributes{KeyGeneration: t.keyGeneration}})
	connection.Close(err)
	return state, latest, err
}
