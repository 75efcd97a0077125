package direct

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// fakePublisher sends for sendDuration, and then closes or stays silent.
type fakePublisher struct {
	sendDuration time.Duration
	// During the first blockedDuration its node reads nothing, as when a disk stalls.
	blockedDuration time.Duration
	// With hasBacklog, its node waits only for the duration of the reads.
	hasBacklog, closes, isOwnerDead bool
}

func (p fakePublisher) describeInput(elapsed time.Duration) directinput.Reply {
	elapsed = max(0, elapsed-p.blockedDuration)
	reply := directinput.Reply{
		HasSession: !p.closes || elapsed < p.sendDuration,
		InputWait:  elapsed,
		Received:   1 + protocol.Offset(min(elapsed, p.sendDuration).Milliseconds()),
	}
	if p.hasBacklog {
		reply.InputWait, reply.HasEncoderClosed = elapsed/50, p.closes
	}
	return reply
}

// watchFakePublisher watches publisher from another node of a simulated cluster.
func watchFakePublisher(t *testing.T, publisher fakePublisher, rules arbitration, hasLostLease bool) (state directinput.PublisherState, duration time.Duration, err error) {
	cluster := sim.NewCluster(sim.ClusterConfig{Seed: 1, Map: world.NewMap(3, 1, 1), Options: engine.DefaultOptions(), EncodeMessages: true})
	cluster.RunFor(3 * time.Second)
	ownerNode, nextNode := cluster.Nodes[0], cluster.Nodes[1]
	latest := rules.previous
	latest.Owner = ownerNode.ID
	if !hasLostLease {
		latest.Open = &record.Descriptor{Owner: ownerNode.ID}
	}
	if publisher.isOwnerDead {
		ownerNode.Crash()
		cluster.RunFor(3 * time.Second)
	} else {
		ownerNode.Run(func() {
			startTime := cluster.Now()
			cluster.GetEngine(ownerNode).Ingest.DirectInputs.AddSession(latest.Session, func(*directinput.Probe) directinput.Reply {
				return publisher.describeInput(cluster.Now() - startTime)
			})
		})
	}
	nextNode.Run(func() {
		startTime := cluster.Now()
		cluster.GetEngine(nextNode).Ingest.DirectInputs.WatchPublisher(latest, rules.getLimits(), func(result directinput.PublisherState, watchErr error) {
			state, duration, err = result, cluster.Now()-startTime, watchErr
		})
	})
	cluster.RunFor(directinput.WatchTimeout + 5*time.Second)
	require.NotZero(t, duration)
	return state, duration, err
}

func TestArbitration(t *testing.T) {
	sending := fakePublisher{sendDuration: time.Hour}
	for name, test := range map[string]struct {
		publisher             fakePublisher
		count, expectedCount  uint8
		evictionAge           time.Duration
		isStale, hasLostLease bool
		expectedCode          protocol.Code
		// The watch takes from minDuration to one second more.
		minDuration time.Duration
	}{
		"first eviction":        {publisher: sending, expectedCount: 1},
		"intermittent":          {publisher: fakePublisher{sendDuration: 100 * time.Millisecond}, count: 1, expectedCount: 2},
		"silent":                {count: 2, expectedCount: 2},
		"dead owner":            {publisher: fakePublisher{isOwnerDead: true}},
		"closing":               {publisher: fakePublisher{sendDuration: 600 * time.Millisecond, closes: true}, count: 2},
		"backlog":               {publisher: fakePublisher{sendDuration: 18 * time.Second, hasBacklog: true, closes: true}, minDuration: 17500 * time.Millisecond},
		"long backlog":          {publisher: fakePublisher{sendDuration: time.Minute, hasBacklog: true, closes: true}, expectedCode: protocol.CodeUnavailable, minDuration: directinput.WatchTimeout},
		"endless backlog":       {publisher: fakePublisher{sendDuration: time.Hour, hasBacklog: true}, expectedCount: 1, minDuration: directinput.WatchTimeout},
		"backlog, lost lease":   {publisher: fakePublisher{blockedDuration: 3 * time.Second, sendDuration: time.Millisecond, closes: true}, hasLostLease: true, minDuration: 2900 * time.Millisecond},
		"old evictions":         {publisher: sending, count: 2, evictionAge: time.Hour, expectedCount: 1},
		"protected":             {publisher: sending, count: 3, evictionAge: time.Hour, expectedCode: protocol.CodeConflict, minDuration: 2 * time.Second},
		"protected, disk stall": {publisher: fakePublisher{sendDuration: time.Hour, blockedDuration: 2 * time.Second}, count: 3, expectedCode: protocol.CodeConflict, minDuration: 3900 * time.Millisecond},
		"protected, lost lease": {publisher: sending, count: 3, hasLostLease: true, expectedCode: protocol.CodeConflict, minDuration: 2 * time.Second},
		"protected, flapping":   {publisher: fakePublisher{sendDuration: 1500 * time.Millisecond}, count: 3, minDuration: 2600 * time.Millisecond},
		"protected, dead node":  {publisher: fakePublisher{isOwnerDead: true}, count: 3, minDuration: time.Second},
		"stale":                 {publisher: sending, isStale: true, expectedCode: protocol.CodeUnavailable, minDuration: 2 * time.Second},
		"stale, silent":         {isStale: true, minDuration: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			annotation := encodeHistory(evictionHistory{test.count, time.Now().Add(-test.evictionAge)})
			previous := record.Record{Session: 7, Attributes: record.SessionAttributes{ReconnectWindow: reconnectWindow, Annotation: annotation}}
			rules := arbitration{stream: "news", previous: previous, isStale: test.isStale}
			var history evictionHistory
			state, duration, err := watchFakePublisher(t, test.publisher, rules, test.hasLostLease)
			if err == nil {
				history, err = rules.decideTakeover(state)
			}
			require.Equal(t, test.expectedCode, protocol.GetCode(err))
			require.Equal(t, test.expectedCount, history.count)
			require.GreaterOrEqual(t, duration, test.minDuration)
			require.Less(t, duration, test.minDuration+time.Second)
		})
	}
}

func TestOnlyAFreshConnectionReplacesAResumableSession(t *testing.T) {
	rules := arbitration{previous: record.Record{Open: &record.Descriptor{}}}
	_, err := rules.decideTakeover(directinput.PublisherNotDirect)
	require.NoError(t, err)
	rules.isStale = true
	_, err = rules.decideTakeover(directinput.PublisherNotDirect)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
}
