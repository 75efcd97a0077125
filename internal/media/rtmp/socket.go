package rtmp

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
	"github.com/covey-live/baton/protocol"
)

const (
	// setupTimeout and maxSetupBytes limit a connection until its publish command. The handshake
	// takes 3 KiB, and an encoder repeats its token in up to five fields.
	setupTimeout  = 10 * time.Second
	maxSetupBytes = 64 << 10
	// lingerTimeout limits a write, and the wait for an encoder to read an error.
	lingerTimeout = 2 * time.Second
	// recheckTimeout follows media.IdleTimeout, which also expires if this process was paused.
	recheckTimeout = 100 * time.Millisecond
	// After a media.GracefulError, reads continue until they have waited drainTimeout in total or returned
	// maxDrainBytes, which exceeds Linux's largest default send and receive buffers together.
	drainTimeout  = 500 * time.Millisecond
	maxDrainBytes = 40 << 20
	// maxBufferedBytes covers the input that TLS and a concurrent read have taken from the socket, and not yet returned.
	maxBufferedBytes = 128 << 10
)

var (
	errSetupTimeout = protocol.Errorf(protocol.CodeTimeout, "no RTMP publish command arrived within %v", setupTimeout)
	errReadLimit    = protocol.Errorf(protocol.CodeFrameTooLarge, "the RTMP input exceeds %d bytes before the publish command", maxSetupBytes)
)

// socket applies timeouts, a read limit and cancellation to a connection.
type socket struct {
	ctx  context.Context
	conn net.Conn
	// setupDeadline is zero once the encoder publishes.
	setupDeadline  time.Time
	setupBytes     int
	hasWriteFailed bool
	drainDuration  time.Duration
	drainedBytes   int
	inputWait      media.Stopwatch
	// remainingBytes is nil until limitInput.
	remainingBytes atomic.Pointer[atomic.Int64]
	// sendFailure, if not nil, sends an error to the encoder. announcedCause is the one that drainInput has sent.
	sendFailure    func(error)
	announcedCause error
	// idleDuration is the time that reads have taken since the last byte of a media message.
	idleDuration time.Duration
}

func newSocket(ctx context.Context, conn net.Conn) *socket {
	context.AfterFunc(ctx, func() { _ = conn.SetReadDeadline(time.Now()) })
	s := &socket{ctx: ctx, conn: conn, setupDeadline: time.Now().Add(setupTimeout)}
	_ = conn.SetWriteDeadline(s.setupDeadline) // The first read of a TLS connection also writes.
	return s
}

func (s *socket) Read(buffer []byte) (int, error) {
	if !s.setupDeadline.IsZero() {
		return s.readDuringSetup(buffer)
	}
	// A read counts for at most its timeout, so a pause of this process leaves recheckTimeout.
	for _, limit := range []time.Duration{media.IdleTimeout, media.IdleTimeout + recheckTimeout} {
		if timeout, startTime := limit-s.idleDuration, time.Now(); timeout > 0 {
			count, err := s.readUntil(buffer, startTime.Add(timeout), media.ErrIdle)
			s.idleDuration += min(time.Since(startTime), timeout)
			if count > 0 || !errors.Is(err, media.ErrIdle) {
				return count, err
			}
		}
	}
	return 0, media.ErrIdle
}

func (s *socket) resetIdleDuration() { s.idleDuration = 0 }

func (s *socket) readDuringSetup(buffer []byte) (int, error) {
	if s.setupBytes >= maxSetupBytes {
		return 0, errReadLimit
	}
	count, err := s.readUntil(buffer, s.setupDeadline, errSetupTimeout)
	s.setupBytes += count
	return count, err
}

func (s *socket) readUntil(buffer []byte, deadline time.Time, timeoutErr error) (count int, err error) {
	_ = s.conn.SetReadDeadline(deadline) // It may overwrite the cancellation, so that check follows it.
	if s.ctx.Err() == nil {
		s.inputWait.SetRunning(true)
		count, err = s.conn.Read(buffer)
		s.inputWait.SetRunning(false)
	}
	switch _, isGraceful := errors.AsType[media.GracefulError](context.Cause(s.ctx)); {
	case isGraceful && count > 0:
		return count, nil
	case isGraceful:
		return s.drainInput(buffer)
	case s.ctx.Err() != nil:
		return count, context.Cause(s.ctx)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return count, timeoutErr
	default:
		return count, err
	}
}

// drainInput reads the bytes that backpressure has left in the socket. For a drain or a shutdown it then announces
// the cause, and continues for lingerTimeout: an encoder sends further frames before it reads the error, or finishes.
func (s *socket) drainInput(buffer []byte) (int, error) {
	cause := context.Cause(s.ctx)
	if s.announcedCause == nil {
		count, err := s.readWithinDrainLimits(buffer, drainTimeout)
		if !errors.Is(err, cause) || s.sendFailure == nil || protocol.GetCode(cause) != protocol.CodeDraining {
			return count, err
		}
		s.sendFailure(cause)
		s.announcedCause, s.drainDuration, s.drainedBytes = cause, 0, 0
	}
	count, err := s.readWithinDrainLimits(buffer, lingerTimeout)
	if err != nil {
		err = cause
	}
	return count, err
}

// limitInput implements media.Request.LimitInput. Only its first call has an effect.
func (s *socket) limitInput() {
	unreadBytes, isKnown := connlimit.CountUnreadBytes(s.conn)
	if isKnown {
		var remainingBytes atomic.Int64
		remainingBytes.Store(int64(unreadBytes + maxBufferedBytes))
		s.remainingBytes.CompareAndSwap(nil, &remainingBytes)
	}
}

// readWithinDrainLimits returns the cause of the cancellation once reads have taken timeout, or returned maxDrainBytes
// or remainingBytes.
func (s *socket) readWithinDrainLimits(buffer []byte, timeout time.Duration) (int, error) {
	for s.drainDuration < timeout && s.drainedBytes < maxDrainBytes {
		remainingBytes := s.remainingBytes.Load()
		if remainingBytes != nil && remainingBytes.Load() <= 0 {
			break
		}
		startTime := time.Now()
		_ = s.conn.SetReadDeadline(startTime.Add(timeout - s.drainDuration)) // The cancellation may overwrite it once.
		count, err := s.conn.Read(buffer)
		s.drainDuration += time.Since(startTime)
		s.drainedBytes += count
		if remainingBytes != nil {
			remainingBytes.Add(-int64(count))
		}
		if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
	return 0, context.Cause(s.ctx)
}

// Write never fails, because an encoder that has closed its socket may have left media to read.
func (s *socket) Write(data []byte) (int, error) {
	if !s.hasWriteFailed {
		_ = s.conn.SetWriteDeadline(time.Now().Add(lingerTimeout))
		_, err := s.conn.Write(data)
		s.hasWriteFailed = err != nil
	}
	return len(data), nil
}

func (s *socket) endSetup() { s.setupDeadline = time.Time{} }

// discardInput prevents the TCP reset of a close with unread input, which can overtake the last write.
// It waits in steps, so that a stall of this process does not use up lingerTimeout.
func (s *socket) discardInput() (byteCount int64) {
	timeout := lingerTimeout
	if s.announcedCause != nil { // drainInput has already waited for the encoder.
		timeout = recheckTimeout
	}
	for range timeout / recheckTimeout {
		_ = s.conn.SetReadDeadline(time.Now().Add(recheckTimeout))
		count, err := io.Copy(io.Discard, s.conn)
		byteCount += count
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return byteCount
}
