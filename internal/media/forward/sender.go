package forward

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/protocol"
)

// sender serves one target.
type sender struct {
	Target
	subscription             *feed.Subscription
	report                   func(text string)
	lastText                 string
	hasConnected, hasSkipped bool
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
	if s.hasConnected || lastErr == nil {
		return nil
	}
	return fmt.Errorf("%s was never reached: %w", s.Name, lastErr)
}

// sendFrames runs one connection, which starts with frames. It returns nil at the end of the broadcast.
func (s *sender) sendFrames(ctx context.Context, frames []*demux.Frame) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	output, err := s.dial(ctx, fail, s.reportChange)
	if err != nil {
		return err
	}
	defer output.Close()
	defer context.AfterFunc(ctx, output.Close)()
	s.hasConnected, s.hasSkipped = true, false
	s.reportChange("connected")
	for err == nil {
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
	output.Finish(ctx)
	return nil
}
