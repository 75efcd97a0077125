package clock

import (
	"context"
	"time"
)

// Wait returns after delay, or with the cause of ctx when that ends.
func Wait(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
