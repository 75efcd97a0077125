package broadcast_test

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
)

func TestKnownIssueFirstReleaseNodeDropsUndeliveredEvents(t *testing.T) {
	const message = "IDs of events that the recovered receiver never got"
	knownissue.ExpectFailure(t, "K14", message)
	c := newCluster(t, 3, true)
	c.answerEvent = func(protocol.Event) (time.Duration, error) { return time.Millisecond, errors.New("status 503") }
	c.publishBroadcast("news")
	c.waitUntil(func() bool { return len(c.eventIDs) > 0 })
	undeliveredIDs := maps.Clone(c.eventIDs)
	c.proposeWithoutHistory("news", 50)
	c.RunFor(time.Minute)

	c.answerEvent = func(event protocol.Event) (time.Duration, error) {
		delete(undeliveredIDs, event.ID)
		return time.Millisecond, nil
	}
	c.RunUntil(30*time.Minute, func() bool { return len(undeliveredIDs) == 0 })
	require.Empty(t, undeliveredIDs, message)
}
