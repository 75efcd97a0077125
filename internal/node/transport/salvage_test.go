package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

type (
	salvageRequest struct{}
	salvageReply   struct{}
)

func (*salvageRequest) Route() env.Route { return env.Route{Kind: 1001, IsSalvage: true} }
func (*salvageReply) Route() env.Route {
	return env.Route{Kind: 1002, Lane: env.LaneBulk, IsSalvage: true}
}

func (n *testNode) callSalvage(to *testNode, timeout time.Duration) error {
	results := make(chan error, 1)
	n.loop.Run(func() {
		env.Call(n.router, to.entry.ID, &salvageRequest{}, timeout, func(_ env.Sender, _ *salvageReply, err error) { results <- err })
	})
	return receiveValue(n, results)
}

func TestLostNodeOnlyAnswersSalvageRequestsUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	member, lost := cluster.newNode("a/1"), cluster.newNode("b/1")
	for _, node := range []*testNode{member, lost} {
		env.Serve(node.router, func(_ env.Sender, _ *salvageRequest, respond func(*salvageReply)) { respond(&salvageReply{}) })
	}
	startWithOneDialer(lost, member)
	exchangeOnEveryLane(lost, member)
	lost.entry.State = topology.NodeLost
	member.SetMap(buildMap(member, lost))
	require.Equal(t, lost.entry.ID, receiveValue(t, member.disconnects))

	require.NoError(t, member.callSalvage(lost, time.Minute))
	for lane := range env.LaneCount {
		lost.sendMessage(member, lane, 0, nil)
		member.sendMessage(lost, lane, 0, nil)
	}
	require.ErrorIs(t, lost.callSalvage(member, observationPeriod), env.ErrTimeout)
	require.NoError(t, member.callSalvage(lost, time.Minute))
	require.Empty(t, member.messages)
	require.Empty(t, lost.messages)

	lost.entry.IsRepaired = true
	member.SetMap(buildMap(member, lost))
	require.Equal(t, lost.entry.ID, receiveValue(t, member.disconnects))
	require.ErrorIs(t, member.callSalvage(lost, observationPeriod), env.ErrTimeout)
}
