package env_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

type (
	echoRequest struct{ Text string }
	echoReply   struct{ Text string }
)

func (*echoRequest) Route() env.Route { return env.Route{Kind: 1000} }
func (*echoReply) Route() env.Route   { return env.Route{Kind: 1001} }

// startEchoWorld returns a function that calls b/1 from a/1 and appends each outcome to results.
func startEchoWorld(results *[]string) (*world.World, func(text string)) {
	w := world.New(world.Config{Map: world.NewMap(3, 1, 1), EncodeMessages: true, OnStart: func(node *world.Node) {
		env.Serve(node.Env.Router, func(_ env.Sender, request *echoRequest, respond func(*echoReply)) {
			respond(&echoReply{Text: request.Text})
		})
	}})
	caller := w.GetNode("a/1")
	return w, func(text string) {
		caller.Run(func() {
			env.Call(caller.Env.Router, "b/1", &echoRequest{Text: text}, time.Second, func(_ env.Sender, reply *echoReply, err error) {
				if err != nil {
					reply = &echoReply{Text: err.Error()}
				}
				*results = append(*results, reply.Text)
			})
		})
	}
}

func TestCallCompletesOnce(t *testing.T) {
	var results []string
	w, callEcho := startEchoWorld(&results)
	w.Network.Faults = world.NetworkFaults{DuplicationProbability: 1, MaxDelay: time.Millisecond}
	callEcho("duplicated")
	w.Network.Isolate("a/1")
	callEcho("dropped")
	w.Network.Heal()
	w.RunFor(2 * time.Second)
	require.Equal(t, []string{"duplicated", env.ErrTimeout.Error()}, results)
}

func TestReplyToEarlierBootIsIgnored(t *testing.T) {
	var results []string
	w, callEcho := startEchoWorld(&results)
	callEcho("first boot")
	w.GetNode("a/1").Restart()
	callEcho("second boot")
	w.RunFor(2 * time.Second)
	require.Equal(t, []string{"second boot"}, results)
}

func TestOrderedMapAllowsChangesDuringIteration(t *testing.T) {
	var entries env.OrderedMap[string, int]
	for value, key := range []string{"a", "b", "c", "d"} {
		entries.Set(key, value)
	}
	var visited []int
	for key, value := range entries.All() {
		visited = append(visited, value)
		entries.Delete(key)
		entries.Delete("c")
		entries.Set("e", 4)
	}
	require.Equal(t, []int{0, 1, 3}, visited)
	require.Equal(t, 1, entries.Len())
}
