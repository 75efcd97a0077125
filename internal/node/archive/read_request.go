package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// maxConcurrentScans keeps the header scans of a long replay from queueing before other reads.
	maxConcurrentScans = maxConcurrentRequests * 3 / 4
	// A read fails once the store has sent no byte to any read for silenceTimeout. Until it answers
	// again, others fail after outageTimeout, so that they hold no memory or slot that local reads need.
	silenceTimeout = 5 * time.Second
	outageTimeout  = 500 * time.Millisecond
)

// readProgress distinguishes a busy store from a silent one.
type readProgress struct {
	byteCount atomic.Int64
	isSilent  atomic.Bool
}

// Write counts received bytes.
func (p *readProgress) Write(data []byte) (int, error) {
	p.byteCount.Add(int64(len(data)))
	return len(data), nil
}

// startRead waits for a slot for as long as the store serves other reads.
func (a *Archive) startRead(name string, isScan bool, request func(context.Context) error, done func(error)) (cancel func()) {
	ctx, cancelWithCause := context.WithCancelCause(a.ctx)
	a.requests.Go(func() { cancelWithCause(a.waitForSilence(ctx, name)) })
	a.requests.Go(func() {
		err := a.runRead(ctx, isScan, request)
		if err != nil {
			err = fmt.Errorf("archive object %s: %w", name, cmp.Or(context.Cause(ctx), err))
		}
		cancelWithCause(nil)
		a.loop.Run(func() { done(err) })
	})
	return func() { cancelWithCause(nil) }
}

func (a *Archive) runRead(ctx context.Context, isScan bool, request func(context.Context) error) error {
	if isScan {
		err := a.scanSlots.Acquire(ctx, 1)
		if err != nil {
			return err
		}
		defer a.scanSlots.Release(1)
	}
	err := a.readSlots.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer a.readSlots.Release(1)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return request(ctx)
}

// waitForSilence returns nil at the end of ctx. It counts ticks, so a pause of this process is no silence.
func (a *Archive) waitForSilence(ctx context.Context, name string) error {
	for silence, byteCount := time.Duration(0), a.progress.byteCount.Load(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(outageTimeout):
		}
		if current := a.progress.byteCount.Load(); current != byteCount {
			silence, byteCount = 0, current
		} else {
			silence += outageTimeout
			if silence >= silenceTimeout || a.progress.isSilent.Load() {
				hasBecomeSilent := silence >= silenceTimeout && a.progress.isSilent.CompareAndSwap(false, true)
				if hasBecomeSilent {
					a.requests.Go(func() { a.probeUntilAnswered(name) })
				}
				return fmt.Errorf("the store has sent nothing for %v or longer: %w", silenceTimeout, context.DeadlineExceeded)
			}
		}
	}
}

// probeUntilAnswered takes an error, such as that of a deleted object, for an answer.
func (a *Archive) probeUntilAnswered(name string) {
	defer a.progress.isSilent.Store(false)
	for hasTimedOut := true; hasTimedOut; {
		ctx, cancel := context.WithTimeout(a.ctx, silenceTimeout)
		_, _ = a.readRange(ctx, name, byteRange{length: 1})
		hasTimedOut = errors.Is(ctx.Err(), context.DeadlineExceeded)
		cancel()
	}
}
