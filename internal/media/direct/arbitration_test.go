package direct

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// fakePublisher commits for sendDuration, and then closes or stays silent.
type fakePublisher struct {
	sendDuration time.Duration
	// Snapshots fail during the first errorDuration.
	errorDuration       time.Duration
	closes, isOwnerDead bool
	startTime           time.Time
}

func (p fakePublisher) ResolveSnapshot(ctx context.Context, _ string) (read.Snapshot, error) {
	if p.isOwnerDead {
		<-ctx.Done()
	}
	elapsed := time.Since(p.startTime)
	if elapsed < p.errorDuration {
		return read.Snapshot{}, protocol.Errorf(protocol.CodeNoQuorum, "no majority replied")
	}
	snapshot := read.Snapshot{CommittedOffset: protocol.Offset(min(elapsed, p.sendDuration))}
	if !p.closes || elapsed < p.sendDuration {
		snapshot.Record.Open = &record.Descriptor{}
	}
	return snapshot, ctx.Err()
}

func TestArbitrateTakeover(t *testing.T) {
	sending := fakePublisher{sendDuration: time.Hour}
	for name, test := range map[string]struct {
		publisher            fakePublisher
		count, expectedCount uint8
		evictionAge          time.Duration
		expectedCode         protocol.Code
	}{
		"first eviction":       {publisher: sending, expectedCount: 1},
		"intermittent":         {publisher: fakePublisher{sendDuration: 100 * time.Millisecond}, count: 1, expectedCount: 2},
		"silent":               {count: 2, expectedCount: 2},
		"dead owner":           {publisher: fakePublisher{isOwnerDead: true}},
		"closing":              {publisher: fakePublisher{sendDuration: 600 * time.Millisecond, closes: true}, count: 2},
		"old evictions":        {publisher: sending, count: 2, evictionAge: time.Hour, expectedCount: 1},
		"protected":            {publisher: sending, count: 3, evictionAge: time.Hour, expectedCount: 3, expectedCode: protocol.CodeConflict},
		"protected, error":     {publisher: fakePublisher{sendDuration: time.Hour, errorDuration: 300 * time.Millisecond}, count: 3, expectedCount: 3, expectedCode: protocol.CodeConflict},
		"protected, flapping":  {publisher: fakePublisher{sendDuration: 1500 * time.Millisecond}, count: 3},
		"protected, dead node": {publisher: fakePublisher{isOwnerDead: true}, count: 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			test.publisher.startTime = time.Now()
			annotation := encodeHistory(evictionHistory{test.count, time.Now().Add(-test.evictionAge)})
			history, err := arbitrateTakeover(t.Context(), test.publisher, "news", decodeHistory(annotation))
			require.Equal(t, test.expectedCode, protocol.GetCode(err), name)
			require.Equal(t, test.expectedCount, history.count, name)
			if test.count < maxEvictionCount {
				require.Less(t, time.Since(test.publisher.startTime), time.Second, name)
			}
		})
	}
}
