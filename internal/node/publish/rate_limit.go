package publish

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/covey-live/baton/protocol"
)

const (
	// A backlog cannot be told from a live stream, so the limits exceed an uplink's speed and not
	// only a stream's: 1 Gbit/s, and 400 times the chunk rate of AAC audio.
	maxStreamBytesPerSecond  = 125_000_000
	maxStreamChunksPerSecond = 20_000
	// maxThrottleDuration is the total delay after which an encoder is told about the limits. It
	// resumes without loss.
	maxThrottleDuration = 10 * time.Second
	// minThrottleDelay lets a throttled connection write 200 chunks per wake-up.
	minThrottleDelay = 10 * time.Millisecond
)

var errRateLimit = protocol.Errorf(protocol.CodeOverloaded, "the stream was delayed for %v by its limit of %d bytes or %d frames per second",
	maxThrottleDuration, maxStreamBytesPerSecond, maxStreamChunksPerSecond)

// rateLimiter limits the chunks of one connection, with a burst of one second.
type rateLimiter struct {
	tokens           *rate.Limiter
	throttleDuration time.Duration
}

func newRateLimiter() rateLimiter {
	return rateLimiter{tokens: rate.NewLimiter(maxStreamBytesPerSecond, maxStreamBytesPerSecond)}
}

// throttleChunk sleeps until a chunk of byteCount bytes is within both limits.
func (l *rateLimiter) throttleChunk(byteCount int) error {
	now := time.Now()
	delay := l.tokens.ReserveN(now, max(byteCount, maxStreamBytesPerSecond/maxStreamChunksPerSecond)).DelayFrom(now)
	if delay == 0 {
		return nil
	}
	delay = max(delay, minThrottleDelay)
	l.throttleDuration += delay
	if l.throttleDuration > maxThrottleDuration {
		return errRateLimit
	}
	time.Sleep(delay)
	return nil
}
