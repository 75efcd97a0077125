package archive

import (
	"context"
	"fmt"
	"time"
)

type progressKey struct{}

// withIdleTimeout returns a context that ends once timeout passes without a call of reportProgress.
func withIdleTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no byte was transferred for %v: %w", timeout, context.DeadlineExceeded)) })
	return context.WithValue(ctx, progressKey{}, func() { timer.Reset(timeout) }), func() {
		timer.Stop()
		cancel(nil)
	}
}

// reportProgress has no effect unless ctx descends from withIdleTimeout.
func reportProgress(ctx context.Context) {
	if resetTimer, found := ctx.Value(progressKey{}).(func()); found {
		resetTimer()
	}
}
