// Package media turns the output of real encoders into chunks of MPEG-TS with the marks that HLS
// needs. Packages rtmp and srt feed it, for the agent and for nodes alike.
//
// Invariants:
//   - The payloads of a Chunker's chunks, concatenated, are its input. Only a strict Chunker changes
//     it: it omits the bytes outside packets, and adds the parameter sets that a keyframe lacks.
//   - A chunk of MPEG-TS is whole packets, unless the input stalls inside a packet.
//   - A FlagKeyframe chunk starts with the tables that directly precede its frame.
//   - After the first chunk, a FlagDiscontinuity chunk starts an HLS segment, so HLS omits no later frame.
//   - Timestamps have the input's jitter, but jump only at a FlagDiscontinuity chunk.
package media

import (
	"context"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// IdleTimeout disconnects an encoder that sends nothing. A reconnect does not wait for it.
	IdleTimeout = protocol.EncoderIdleTimeout
	// shutdownTimeout lets an encoder that stops together with a listener deliver its last frames.
	shutdownTimeout = 2 * time.Second
	// A backlog extends shutdownTimeout, and is checked every backlogPollInterval.
	backlogPollInterval = 100 * time.Millisecond
)

var (
	// ErrIdle reports IdleTimeout.
	ErrIdle = protocol.Errorf(protocol.CodeTimeout, "the encoder sent no media for %v", IdleTimeout)
	// ErrShutdown disconnects an encoder that is still connected at the end of waitForShutdownTimeout.
	ErrShutdown error = GracefulError{protocol.Errorf(protocol.CodeDraining, "the listener is shutting down")}
)

// GracefulError is a cause for Request.Disconnect after which the input in the socket still reaches the sink.
type GracefulError struct{ Cause error }

func (e GracefulError) Error() string { return e.Cause.Error() }
func (e GracefulError) Unwrap() error { return e.Cause }

// Chunk is a chunk that has no offset yet. Payload is immutable.
type Chunk struct {
	Payload []byte
	// Timestamp is the unwrapped decode time of the last frame that starts in or before the chunk.
	Timestamp time.Duration
	Flags     protocol.ChunkFlags
}

// Request describes an encoder's connection.
type Request struct {
	// Protocol is "rtmp", "rtmps" or "srt".
	Protocol      string
	RemoteAddress net.Addr
	// Conn is nil for SRT. A handler neither reads nor writes it.
	Conn net.Conn
	// Stream and Token are as the encoder sent them, and may be empty or invalid.
	Stream, Token string
	// IsRead is set if the connection asks for the stream, and does not publish it.
	IsRead bool
	// Disconnect stops reading from the encoder. What was read still reaches the sink.
	Disconnect context.CancelCauseFunc
	// LimitInput makes a GracefulError, earlier or later, deliver only the input that has arrived by now. It is nil
	// for SRT, where that always holds.
	LimitInput func()
	// InputWait runs while the connection waits for the encoder. It is stopped while the connection
	// processes the input of an encoder that has closed.
	InputWait *Stopwatch
	// IsLinkIdle reports whether the input that the encoder has sent has all been read. It is rarely true during a backlog.
	IsLinkIdle func() bool
	// HasCallerClosed is set once an SRT caller has closed. It is nil for RTMP, whose Conn shows that.
	HasCallerClosed *atomic.Bool
}

// Sink takes the chunks of one connection. Calls never overlap.
type Sink interface {
	// WriteChunk may block to apply backpressure.
	WriteChunk(chunk Chunk) error
	// Close is the last call. cause is nil after a clean close. It returns an error if a written chunk may be lost.
	Close(cause error) error
}

// ContinuingSink is a Sink that knows what precedes its connection.
type ContinuingSink interface {
	// HasEarlierInput reports whether the connection appends to the bytes of an unfinished broadcast.
	HasEarlierInput() bool
}

// StopRecorder is a Sink that distinguishes an encoder's announced stop from any other clean close.
type StopRecorder interface {
	// RecordStop precedes Close.
	RecordStop()
}

// KeyDerivationLimiter is a Handler that decides whether a caller may cause an SRT key derivation.
type KeyDerivationLimiter interface {
	// AdmitKeyDerivation checks the request's credential, and waits for CPU time.
	AdmitKeyDerivation(ctx context.Context, request Request) (release func(), err error)
}

// DiscardReporter is a Handler that reports the input which a failed connection received but did not write.
type DiscardReporter interface {
	// ReportDiscard may follow ReportClose.
	ReportDiscard(request Request, byteCount int64)
}

// ReportDiscard passes a byteCount above 0 to a handler that is a DiscardReporter.
func ReportDiscard(handler Handler, request Request, byteCount int64) {
	if reporter, isReporter := handler.(DiscardReporter); isReporter && byteCount > 0 {
		reporter.ReportDiscard(request, byteCount)
	}
}

// BacklogMonitor is a Handler that lets an encoder deliver its backlog after the listener has stopped.
type BacklogMonitor interface {
	// HasBacklog reports whether the encoder is still delivering input that it produced before stoppedAt.
	HasBacklog(stoppedAt time.Time) bool
}

// HasBacklog is false unless handler is a BacklogMonitor.
func HasBacklog(handler Handler, stoppedAt time.Time) bool {
	monitor, isMonitor := handler.(BacklogMonitor)
	return isMonitor && monitor.HasBacklog(stoppedAt)
}

// Handler decides where connections publish. It is safe for concurrent use.
type Handler interface {
	// OpenSink makes the connection the publisher of its stream, or refuses it.
	OpenSink(ctx context.Context, request Request) (Sink, error)
	// ReportLoss reports packets that SRT did not deliver.
	ReportLoss(request Request, packetCount int)
	// ReportWarning reports a defect of the input that does not end the connection.
	ReportWarning(request Request, text string)
	// ReportClose is the last call for every connection but a health check, which sends nothing. err is nil after a clean close.
	ReportClose(request Request, err error)
}

// Listener accepts encoders.
type Listener interface {
	Addr() net.Addr
	// Serve runs until ctx ends, closes the listener and waits for its connections.
	Serve(ctx context.Context, handler Handler) error
}

// NewConnectionContext returns a context that ends after listenerContext and then waitForShutdownTimeout.
// The caller must call disconnect.
func NewConnectionContext(listenerContext context.Context, handler Handler) (ctx context.Context, disconnect context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(listenerContext))
	stop := context.AfterFunc(listenerContext, func() {
		waitForShutdownTimeout(ctx, handler)
		cancel(ErrShutdown)
	})
	return ctx, func(cause error) {
		stop()
		cancel(cause)
	}
}

// waitForShutdownTimeout returns after shutdownTimeout without a backlog, or at the end of ctx.
func waitForShutdownTimeout(ctx context.Context, handler Handler) {
	startTime := time.Now()
	for backlogTime := startTime; time.Since(backlogTime) < shutdownTimeout; {
		select {
		case <-time.After(backlogPollInterval):
		case <-ctx.Done():
			return
		}
		if HasBacklog(handler, startTime) {
			backlogTime = time.Now()
		}
	}
}

// SplitToken splits "PATH?token=TOKEN". Other query parameters are ignored.
func SplitToken(resource string) (path, token string) {
	path, query, _ := strings.Cut(strings.TrimSpace(resource), "?")
	parameters, _ := url.ParseQuery(query) // It returns the well-formed parameters in any case.
	return strings.Trim(path, "/"), strings.TrimSuffix(parameters.Get("token"), "/")
}
