package forward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/rtmp"
	"github.com/covey-live/baton/protocol"
)

// sender serves one target.
type sender struct {
	Target
	subscription *feed.Subscription
	report       func(text string)
	lastText     string
	hasSkipped   bool
	// hasAccepted is set once the target has taken a connection. closeErr is the last failure of one that it had confirmed.
	hasAccepted bool
	closeErr    error
}

func (s *sender) reportChange(text string) {
	if text != s.lastText {
		s.lastText = text
		s.report(s.Name + ": " + text)
	}
}

func (s *sender) run(ctx context.Context) error {
	s.subscription.OnSkip = func() { s.hasSkipped = true }
	var lastErr error
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		frames, err := s.subscription.ReadFrames(ctx, nil)
		if err != nil {
			return s.explainEnd(lastErr)
		}
		startTime := time.Now()
		err = s.sendFrames(ctx, frames)
		switch {
		case err == nil || ctx.Err() != nil:
			return s.explainEnd(cmp.Or(lastErr, err))
		case protocol.GetCode(err) == protocol.CodeBadRequest:
			s.reportChange(err.Error())
			return fmt.Errorf("%s: %w", s.Name, err)
		}
		lastErr = err
		s.reportChange("retrying: " + lastErr.Error())
		if time.Since(startTime) > maxRetryDelay {
			delay = minRetryDelay
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
		s.subscription.SkipToKeyframe()
	}
}

func (s *sender) explainEnd(lastErr error) error {
	switch {
	case s.hasAccepted || lastErr == nil:
		return nil
	case s.closeErr != nil:
		return fmt.Errorf("%s has ended every connection within %v: %w", s.Name, acceptanceDuration, s.closeErr)
	default:
		return fmt.Errorf("%s was never reached: %w", s.Name, lastErr)
	}
}

// sendFrames runs one connection, which starts with frames. It returns nil at the end of the broadcast.
func (s *sender) sendFrames(runCtx context.Context, frames []*demux.Frame) error {
	ctx, fail := context.WithCancelCause(runCtx)
	defer fail(nil)
	dialCtx, cancelDial := context.WithTimeoutCause(ctx, dialTimeout, errDialTimeout)
	defer cancelDial()
	output, err := s.dial(dialCtx, fail, s.reportChange)
	if err != nil {
		return err
	}
	defer output.Close()
	defer context.AfterFunc(ctx, output.Close)()
	acceptanceTime := time.Now().Add(acceptanceDuration)
	s.reportChange("connected")
	err = s.copyFrames(ctx, output, frames)
	if err == nil && !s.hasAccepted && s.closeErr != nil { // The target may be about to close this connection too.
		select {
		case <-time.After(time.Until(acceptanceTime)):
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	hasLasted := !time.Now().Before(acceptanceTime)
	if err == nil {
		output.Finish(ctx)
		if errors.Is(context.Cause(ctx), rtmp.ErrRefused) {
			err = context.Cause(ctx)
		}
	}
	isClosedByTarget := err != nil && runCtx.Err() == nil
	if isClosedByTarget {
		s.closeErr = err
	}
	s.hasAccepted = s.hasAccepted || hasLasted || s.closeErr == nil
	return err
}

// copyFrames returns nil at the end of the broadcast.
func (s *sender) copyFrames(ctx context.Context, output connection, frames []*demux.Frame) (err error) {
	for s.hasSkipped = false; err == nil; {
		writeErr := output.WriteFrames(frames)
		if writeErr != nil {
			return cmp.Or(context.Cause(ctx), writeErr)
		}
		frames, err = s.subscription.ReadFrames(ctx, nil)
		if s.hasSkipped {
			s.reportChange("too slow for the stream; skipping to keyframes")
		}
	}
	if ctx.Err() != nil || !feed.IsEnd(err) {
		return err
	}
	return nil
}
