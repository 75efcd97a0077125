package playout

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/protocol"
)

var errNoQuorum = protocol.Errorf(protocol.CodeNoQuorum, "no quorum")

// failingCursor fails every 2 s until recoveryTime, and then has a chunk.
type failingCursor struct{ recoveryTime time.Time }

func (c failingCursor) ReadChunks(context.Context, <-chan time.Time) ([]protocol.Chunk, error) {
	if time.Now().Before(c.recoveryTime) {
		time.Sleep(2 * time.Second)
		return nil, errNoQuorum
	}
	return make([]protocol.Chunk, 1), nil
}

func (failingCursor) Close() {}

func TestSourceFailsOnlyWhileTheNodeIsCutOff(t *testing.T) {
	for name, test := range map[string]struct {
		readOutage, isolation time.Duration
		expectedErr           error
	}{
		"blocked segment": {time.Minute, 0, nil},
		"short cut":       {5 * time.Second, 5 * time.Second, nil},
		"long cut":        {time.Minute, time.Minute, errIsolated},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				log := &Log{ReadRecord: func(context.Context, string) error {
					if time.Since(startTime) < test.isolation {
						return errNoQuorum
					}
					return nil
				}}
				_, err := logSource{failingCursor{startTime.Add(test.readOutage)}, log, "news"}.ReadChunks(t.Context())
				require.Equal(t, test.expectedErr, err)
				if err != nil {
					require.Equal(t, 6*time.Second, time.Since(startTime))
				}
			})
		})
	}
}

func TestBudgetAdmitsEveryOutputOf67Streams(t *testing.T) {
	const windowBytes, feedBytes = 9_000_000, 2_500_000
	frameBudget := &feed.Budget{MaxBytes: maxFrameBytes}
	for range 67 {
		require.NoError(t, frameBudget.CheckAdmission(""))
		ctx, account := frameBudget.OpenAccount(t.Context())
		t.Cleanup(account.Close)
		require.NoError(t, account.ChargeStep(ctx, windowBytes+feedBytes))
	}
}
