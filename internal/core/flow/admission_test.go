package flow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

const (
	roundTrip = 40 * time.Millisecond
	// burstInterval starts 143 streams a second on one node.
	burstInterval = 7 * time.Millisecond
	// maxDisturbance is how much other traffic may delay an established stream.
	maxDisturbance = 300 * time.Millisecond
)

func TestOverloadRefusesOnlyNewSessions(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := startThreeSites(t, 100, roundTrip)
	established := c.establishStreams(c.Nodes[0], 50)
	excess := c.offerStreams(c.Nodes[0], 400, burstInterval, 0)
	c.RunFor(2 * time.Second)
	resuming := c.offerStreams(c.Nodes[0], 1, 0, 0)
	resuming[0].hello.State.AdmittedAt, resuming[0].hello.State.BytesPerSecond = 1, streamRate
	c.RunFor(4 * time.Second)

	c.ackedBytes = 0
	var refusalDelays []time.Duration
	for _, s := range excess {
		c.RunFor(25 * time.Millisecond)
		if s.err != nil {
			require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(s.err))
			refusalDelays = append(refusalDelays, s.getAge(s.ackedCount)-(c.Now()-s.closedAt))
			s.connectTo(s.node)
		}
	}
	slices.Sort(refusalDelays)
	require.Less(t, refusalDelays[len(refusalDelays)*99/100], 1500*time.Millisecond)
	require.Greater(t, c.ackedBytes, 85*streamRate*10)
	require.NoError(t, resuming[0].err)
	c.RunFor(15 * time.Second) // Third copies yield to the backlogs of the sessions that were admitted last.
	require.Less(t, established.getMaxAckDelay(), roundTrip+350*time.Millisecond)
	require.Less(t, c.getMeanCopyLag(), time.Second)
}

// The replica candidates have room, but the encoders ignore the advice to move, as the protocol allows.
func TestOverloadClosesNewSessionsThatDoNotMove(t *testing.T) {
	c := startFiveSites(t, roundTrip)
	owner := c.Nodes[0]
	owner.SendBandwidth.BytesPerSecond = 60 * streamRate
	c.engines[owner].Flow.CanMoveSessions = func() bool { return true }
	established := c.establishStreams(owner, 20)
	c.offerStreams(owner, 80, burstInterval, 0)
	c.RunFor(1500 * time.Millisecond)
	require.Len(t, c.streams.listOpen(), len(c.streams), "a session was closed before it could move")
	c.RunFor(15 * time.Second)
	require.Len(t, established.listOpen(), len(established))
	require.Less(t, c.streams.listOpen().getMaxBacklog(), time.Second)
}

func TestResumingSessionWithoutAMeasuredBitrateIsNotRefused(t *testing.T) {
	c := startThreeSites(t, 100, roundTrip)
	c.establishStreams(c.Nodes[0], 50)
	c.offerStreams(c.Nodes[0], 200, burstInterval, 0)
	c.RunFor(100 * burstInterval)
	resuming := c.offerStreams(c.Nodes[0], 1, 0, 0)[0]
	resuming.hello.State.AdmittedAt = 1
	c.RunFor(5 * time.Second)
	require.Positive(t, c.GetCounter("baton_shed_sessions_total"))
	require.NoError(t, resuming.err)
	require.NotZero(t, resuming.hello.State.BytesPerSecond)
}

func TestStallOrLatencyStepDuringARampRefusesNobody(t *testing.T) {
	testenv.SkipSlowTest(t)
	for name, applyFault := range map[string]func(*cluster){
		"stall": func(c *cluster) {
			for _, node := range c.Nodes {
				node.Run(func() { // One append occupies the disk for 2 s.
					node.Disk.WriteBandwidth.BytesPerSecond = int(deltaChunk.Length) / 2
					node.Chunks.Append(record.SegmentKey{Stream: "stall"}, []protocol.Chunk{deltaChunk}, func(error) {})
					node.Disk.WriteBandwidth.BytesPerSecond = 130 * streamRate
				})
			}
		},
		"latency step": func(c *cluster) { c.setSyncLatency(250*time.Millisecond, c.Nodes...) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startThreeSites(t, 130, roundTrip)
			c.offerStreams(c.Nodes[0], 80, burstInterval, 0)
			c.RunFor(81 * burstInterval)
			applyFault(c)
			c.RunFor(6 * time.Second)
			c.offerStreams(c.Nodes[0], 20, burstInterval, 0)
			c.RunFor(10 * time.Second)
			require.Equal(t, 100, len(c.streams.listOpen()))
			require.Less(t, c.streams.getMaxAckDelay(), 2500*time.Millisecond)
		})
	}
}

func TestBurstThatFitsIsNotSlowed(t *testing.T) {
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 120 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			c := startThreeSites(t, 150, roundTrip) // Each stream starts with a keyframe.
			c.offerStreams(c.Nodes[0], 100, burstInterval, 0)
			c.RunFor(10 * time.Second)
			// The takeover takes two round trips, and the commit one. A window of 2 MiB needs two more to reach 9 MB.
			require.Less(t, c.streams.getMaxAckDelay(), 3*roundTrip+max(2*flow.TickInterval, 2*roundTrip+3*flow.TickInterval/2))
		})
	}
}

func TestSlowCommitsWithoutQueueAreNotOverload(t *testing.T) {
	c := startThreeSites(t, 150, roundTrip)
	c.setSyncLatency(400*time.Millisecond-roundTrip, c.Nodes...)
	c.offerStreams(c.Nodes[0], 100, burstInterval, 0)
	c.RunFor(10 * time.Second)
	require.Equal(t, 100, len(c.streams.listOpen()))
	require.Less(t, c.streams.getMaxBacklog(), 500*time.Millisecond)
}

func TestBacklogOnAnIdleNodeCatchesUpAfterSyncsBecomeSlow(t *testing.T) {
	c := startThreeSites(t, 150, roundTrip)
	c.establishStreams(c.Nodes[0], 1)
	c.setSyncLatency(400*time.Millisecond-roundTrip, c.Nodes...)
	backlog := c.offerStreams(c.Nodes[0], 1, 0, 20*time.Second)
	c.RunFor(10 * time.Second)
	require.Less(t, backlog.getMaxBacklog(), time.Second)
}

func TestBacklogsUseOnlySpareBandwidth(t *testing.T) {
	c := startThreeSites(t, 100, roundTrip)
	established := c.establishStreams(c.Nodes[0], 60)
	backlogs := c.offerStreams(c.Nodes[0], 10, burstInterval, 30*time.Second)
	c.RunFor(3 * time.Second)
	added := c.offerStreams(c.Nodes[0], 2, burstInterval, 0)
	c.RunFor(9 * time.Second) // The spare bandwidth carries the backlogs in 10.5 s.
	require.Less(t, backlogs.getMaxBacklog(), time.Second)
	require.Less(t, append(established, added...).getMaxAckDelay(), roundTrip+maxDisturbance)
}

func TestStreamLimitReservesCapacityForResumingSessions(t *testing.T) {
	var controller *flow.Controller
	world.New(world.Config{Map: world.NewMap(3, 1, 1), OnStart: func(node *world.Node) {
		controller = flow.NewController(node.Env, node.Registers, flow.Options{MaxStreams: 1})
	}})
	require.NoError(t, controller.CheckAdmission(false))
	first := controller.OpenSession(0, true, nil)
	require.ErrorContains(t, controller.CheckAdmission(false), "max_streams=1")
	require.NoError(t, controller.CheckAdmission(true))
	controller.OpenSession(streamRate, true, nil)
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(controller.CheckAdmission(true)))
	first.Close()
	first.Close()
	require.NoError(t, controller.CheckAdmission(true))
	require.Error(t, controller.CheckAdmission(false))
}

// starveNodes pauses each node in turn for 400 ms, as a host without spare CPU time does.
func (c *cluster) starveNodes() {
	for index, node := range c.Nodes {
		c.AfterFunc(time.Duration(index)*300*time.Millisecond, node.Pause)
		c.AfterFunc(time.Duration(index)*300*time.Millisecond+400*time.Millisecond, node.Resume)
	}
	c.AfterFunc(time.Duration(len(c.Nodes))*200*time.Millisecond, c.starveNodes)
}

// K1212
func TestStarvedNodeWithFewStreamsRefusesNoSession(t *testing.T) {
	c := startThreeSites(t, 100, roundTrip)
	controller := c.engines[c.Nodes[0]].Flow
	c.establishStreams(c.Nodes[0], 2)
	c.starveNodes()
	c.offerStreams(c.Nodes[0], 3, time.Second, 0)
	wasLate := false
	for range 200 {
		c.RunFor(flow.TickInterval / 2)
		wasLate = wasLate || controller.IsLate()
		require.NoError(t, controller.CheckAdmission(false))
	}
	require.True(t, wasLate)
	for _, s := range c.streams {
		require.NoError(t, s.err)
	}
}

// K1212
func TestSessionIsNotLateBeforeItsFirstChunk(t *testing.T) {
	c := startThreeSites(t, 100, roundTrip)
	silent := &stream{cluster: c, startedAt: time.Hour, hello: ingest.Hello{Stream: "silent", State: ingest.ResumeState{Session: 1}}}
	silent.connectTo(c.Nodes[0])
	c.RunFor(protocol.InputTimeout / 2)
	require.True(t, silent.isResumed)
	require.Zero(t, silent.owner.GetLateness())
}
