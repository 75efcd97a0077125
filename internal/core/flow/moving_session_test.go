package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/standby"
)

// The advised moves themselves fill the targets, so no further session can move.
func TestNewSessionThatIsMovingKeepsItsAdmission(t *testing.T) {
	c := startThreeSites(t, 30, roundTrip)
	owner := c.Nodes[0]
	c.establishStreams(owner, 20)
	offered := c.offerStreams(owner, 30, time.Millisecond, 0)
	c.RunFor(100 * time.Millisecond)
	moving := offered[len(offered)-1]
	owner.Run(func() { moving.owner.RecordAdvice(standby.Advice{MoveTo: c.Nodes[1].ID}) })
	require.True(t, c.RunUntil(5*time.Second, func() bool { return offered[len(offered)-2].err != nil }))
	c.RunFor(500 * time.Millisecond)
	require.NoError(t, moving.err)
	require.NotZero(t, moving.hello.State.AdmittedAt)
}
