package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// Three nodes have enough open segments to be paced fully, and one of them stalls for 150 ms in each 800 ms.
func TestCheckBeforeAnErasureIsNotPaced(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := newClusterWithMap(t, world.NewMap(4, 1, 512))
	erased, owner, stalling := c.Nodes[3], c.Nodes[0], c.Nodes[2]
	c.RunFor(time.Minute)
	erased.Disk.IsFull = true
	c.RunFor(2 * time.Second)
	for index := range 64 {
		name := fmt.Sprint("live", index)
		state, err := awaitResult(c, func(e *engine.Engine, done func(ingest.ResumeState, error)) {
			e.Ingest.CreateSession(name, func(state ingest.ResumeState, _ record.Record, err error) { done(state, err) })
		})
		require.NoError(t, err)
		owner.Run(func() {
			c.engines[owner].Ingest.Connect(ingest.Hello{Stream: name, State: state, Attempt: 1}, &testEncoder{})
		})
	}
	var stall func()
	stall = func() {
		stalling.Pause()
		c.AfterFunc(150*time.Millisecond, stalling.Resume)
		c.AfterFunc(800*time.Millisecond, stall)
	}
	stall()
	c.RunFor(time.Second)

	erased.Crash()
	crashedAt := c.Now()
	for c.checkErase(erased) != "" {
		require.Less(t, c.Now()-crashedAt, 16*time.Second, c.checkErase(erased))
		c.RunFor(time.Second)
	}
}
