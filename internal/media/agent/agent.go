// Package agent takes RTMP or SRT from a local encoder, for `baton publish --listen`.
//
// Invariant: one connection writes at a time, so successive connections form one byte sequence.
package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/media/rtmp"
	"github.com/covey-live/baton/internal/media/srt"
	"github.com/covey-live/baton/protocol"
)

const (
	// A new connection replaces one that was silent for silenceTimeout, and is refused if the other
	// still sends after handoverTimeout.
	silenceTimeout  = time.Second
	handoverTimeout = 3 * time.Second
	pollInterval    = 10 * time.Millisecond
	// maxPriorSilence is how much of silenceTimeout may precede the new connection.
	maxPriorSilence = silenceTimeout / 2
	// minBacklogTimeout is how long after a stop a saturated link counts as a backlog whatever its timestamps, which cannot
	// show what the encoder had queued before it connected. Later, they must be before the stop, and advance within this time.
	minBacklogTimeout = 18 * time.Second
	// addressTimeout covers the exit of a killed agent, which holds its port until then.
	addressTimeout = 5 * time.Second
)

var (
	errBusy     = protocol.Errorf(protocol.CodeConflict, "another encoder is sending to this agent")
	errReplaced = protocol.Errorf(protocol.CodeSessionReplaced, "another encoder connected after this one was silent for %v", silenceTimeout)
)

// ErrEncoderConnected reports that Serve had to disconnect an encoder.
var ErrEncoderConnected = errors.New("an encoder was still connected, so its last bytes may be missing; stop the encoder first")

// ErrInputLost reports that an encoder did not deliver a part of its input.
var ErrInputLost = errors.New("the stream is incomplete")

// secretNames holds the only URL parameter of each scheme.
var secretNames = map[string]string{"rtmp": "token", "srt": "passphrase"}

// Listen opens rtmp://HOST:PORT[?token=SECRET] or srt://HOST:PORT[?passphrase=SECRET]. A path is ignored.
// Only a HOST that resolves to a loopback address may omit the secret. On Linux it then admits only this user and root.
func Listen(rawURL string) (media.Listener, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil || (parsed.Scheme != "rtmp" && parsed.Scheme != "srt") || parsed.Hostname() == "" || parsed.Port() == "" {
		address := rawURL[:strings.IndexAny(rawURL+"?", "?=")] // The rest may hold a secret.
		return nil, fmt.Errorf("%q is not rtmp://HOST:PORT or srt://HOST:PORT, such as rtmp://127.0.0.1:1935", address)
	}
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil || strings.Contains(rawURL, "#") {
		return nil, errors.New("the URL query is malformed: percent-encode each %, ; and # in the passphrase or token")
	}
	for name, values := range parameters {
		if name != secretNames[parsed.Scheme] {
			return nil, fmt.Errorf("unknown URL parameter %q; the only ones are token, for RTMP, and passphrase, for SRT", name)
		}
		if values[0] == "" {
			return nil, fmt.Errorf("the %s is empty", name)
		}
	}
	address, err := net.ResolveTCPAddr("tcp", parsed.Host)
	if err != nil {
		return nil, err
	}
	secret := parameters.Get(secretNames[parsed.Scheme])
	if secret == "" && !address.IP.IsLoopback() {
		return nil, fmt.Errorf("any host that reaches %s could publish; listen on 127.0.0.1, or use %s://%s?%s=SECRET and give the encoder the same %[4]s",
			address, parsed.Scheme, parsed.Host, secretNames[parsed.Scheme])
	}
	for deadline := time.Now().Add(addressTimeout); ; time.Sleep(pollInterval) {
		listener, err := openListener(parsed.Scheme, address.String(), secret)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return listener, err
		}
	}
}

func openListener(scheme, address, secret string) (listener media.Listener, err error) {
	if scheme == "srt" {
		listener, err = srt.Listen(address, secret)
	} else {
		listener, err = rtmp.Listen(address, nil)
	}
	switch {
	case err != nil:
		return nil, err
	case secret == "":
		return guardedListener{listener, requireOwnUser}, nil
	case scheme == "rtmp":
		return guardedListener{listener, requireToken(secret)}, nil
	}
	return listener, nil
}

// handler admits every encoder, whatever its path and token. It is also the sink of the current one.
type handler struct {
	// dropCounter, joins, hasKeyframes and receivedDuration belong to the current connection.
	dropCounter
	joins             mpegts.JoinMarker
	hasKeyframes      bool
	receivedDuration  time.Duration
	discardedBytes    atomic.Int64
	lossReports       rate.Sometimes
	hasTruncatedInput atomic.Bool
	stopLinkMonitor   context.CancelFunc
	// isLinkSaturated is the latest result of monitorLink.
	isLinkSaturated atomic.Bool

	mutex sync.Mutex
	// disconnect belongs to the current connection, and is nil without one.
	disconnect      context.CancelCauseFunc
	isWriting       bool
	lastWriteTime   time.Time
	lostPacketCount int
	// capturedAt is when a live encoder produced the last chunk. It last advanced at advancedAt.
	capturedAt, advancedAt time.Time
}

// Serve runs listener until ctx ends. It passes chunks to write, and lines for the user to report.
func Serve(ctx context.Context, listener media.Listener, write WriteFunc, report func(format string, arguments ...any)) error {
	h := &handler{dropCounter: dropCounter{write: write, report: report}, lossReports: rate.Sometimes{Interval: time.Second}}
	err := listener.Serve(ctx, h)
	if err == nil && h.hasTruncatedInput.Load() {
		err = fmt.Errorf("%w (received_duration=%v, discarded_bytes=%d)", ErrEncoderConnected, h.receivedDuration.Round(time.Millisecond), h.discardedBytes.Load())
	}
	if h.lostPacketCount > 0 {
		err = errors.Join(err, fmt.Errorf("%w: the SRT encoder did not deliver %d packets", ErrInputLost, h.lostPacketCount))
	}
	return errors.Join(err, h.describeDrops())
}

// OpenSink counts time in polls, so that a stall of this process is not taken for silence.
func (h *handler) OpenSink(ctx context.Context, request media.Request) (media.Sink, error) {
	silence := maxPriorSilence
	for elapsed := time.Duration(0); !h.tryAcquire(request); elapsed += pollInterval {
		if elapsed >= handoverTimeout {
			return nil, errBusy
		}
		silence = h.replaceSilentEncoder(silence + pollInterval)
		time.Sleep(pollInterval)
	}
	h.report("encoder %s connected", request.RemoteAddress)
	h.isLinkSaturated.Store(false)
	h.joins.JoinAll() // The first connection too, since the stream may have earlier bytes.
	ctx, h.stopLinkMonitor = context.WithCancel(ctx)
	if request.IsLinkIdle != nil {
		go monitorLink(ctx, request.IsLinkIdle, &h.isLinkSaturated)
	}
	return h, nil
}

func (h *handler) tryAcquire(request media.Request) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.disconnect == nil {
		h.disconnect, h.lastWriteTime = request.Disconnect, time.Now()
		return true
	}
	return false
}

// replaceSilentEncoder returns for how long the current encoder has been silent, up to maxSilence.
func (h *handler) replaceSilentEncoder(maxSilence time.Duration) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.disconnect == nil || h.isWriting {
		return 0
	}
	silence := min(maxSilence, time.Since(h.lastWriteTime))
	if silence >= silenceTimeout {
		h.disconnect(errReplaced)
	}
	return silence
}

func (h *handler) WriteChunk(chunk media.Chunk) error {
	h.setWriting(true)
	defer h.setWriting(false)
	h.hasKeyframes = h.hasKeyframes || chunk.Flags&(protocol.FlagKeyframe|protocol.FlagSplit) != 0
	chunk.Payload = h.joins.MarkPackets(chunk.Payload)
	defer h.recordCaptureTime()
	return h.writeChunk(chunk)
}

func (h *handler) recordCaptureTime() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	capturedAt := h.timing.firstWriteTime.Add(h.timing.mediaDuration - h.timing.maxLead)
	if capturedAt.After(h.capturedAt) {
		h.advancedAt = time.Now()
	}
	h.capturedAt = capturedAt
}

// HasBacklog implements media.BacklogMonitor.
func (h *handler) HasBacklog(stoppedAt time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isAdvancing := h.isWriting || time.Since(h.advancedAt) < minBacklogTimeout
	isBeforeStop := isAdvancing && h.capturedAt.Before(stoppedAt)
	return h.disconnect != nil && h.isLinkSaturated.Load() && (isBeforeStop || time.Since(stoppedAt) < minBacklogTimeout)
}

// HasEarlierInput implements media.ContinuingSink.
func (h *handler) HasEarlierInput() bool { return h.hasKeyframes }

func (h *handler) setWriting(isWriting bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isWriting, h.lastWriteTime = isWriting, time.Now()
}

func (h *handler) Close(cause error) error {
	h.stopLinkMonitor()
	h.receivedDuration = h.timing.mediaDuration
	h.endConnection(cause != nil && !errors.Is(cause, media.ErrShutdown))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.disconnect = nil
	return nil
}

func (h *handler) ReportLoss(_ media.Request, packetCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lostPacketCount += packetCount
	h.lossReports.Do(func() { h.report("SRT has lost %d packets; each gap is marked as a discontinuity", h.lostPacketCount) })
}

func (h *handler) ReportWarning(request media.Request, text string) {
	h.report("warning: encoder %s: %s", request.RemoteAddress, text)
}

// ReportDiscard implements media.DiscardReporter.
func (h *handler) ReportDiscard(request media.Request, byteCount int64) {
	h.discardedBytes.Add(byteCount)
	h.report("discarded the last %d bytes from encoder %s, which were incomplete or followed its failure", byteCount, request.RemoteAddress)
}

func (h *handler) ReportClose(request media.Request, err error) {
	if errors.Is(err, media.ErrShutdown) {
		h.hasTruncatedInput.Store(true)
	}
	if err != nil {
		h.report("encoder %s failed: %v", request.RemoteAddress, err)
	} else {
		h.report("encoder %s disconnected", request.RemoteAddress)
	}
}
