package revocation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/cluster/clock"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func generateIDs(prefix string, count int) (tokenIDs []string) {
	for index := range count {
		tokenIDs = append(tokenIDs, fmt.Sprint(prefix, index))
	}
	return tokenIDs
}

// startRevocations returns a function that waits for every result, and returns the first error.
func (c *testCluster) startRevocations(node *world.Node, keyID string, lifetime time.Duration, tokenIDs ...string) func() error {
	var results []error
	node.Run(func() {
		for _, tokenID := range tokenIDs {
			c.services[node].Revoke(Token{tokenID, c.WallTime().Add(lifetime), keyID}, func(err error) { results = append(results, err) })
		}
	})
	return func() error {
		require.True(c.t, c.RunUntil(time.Minute, func() bool { return len(results) == len(tokenIDs) }))
		return cmp.Or(results...)
	}
}

func TestOverflowPagesReachEveryNodeAndSurviveRestarts(t *testing.T) {
	c := newTestCluster(t)
	first, second := generateIDs("a", maxPageReadCount*maxPageEntryCount+1), generateIDs("b", 3000)
	for _, waitForResult := range []func() error{
		c.startRevocations(c.Nodes[0], "key", time.Hour, first...), c.startRevocations(c.Nodes[9], "key", time.Hour, second...),
		c.startRevocations(c.Nodes[0], "other", time.Hour, "c"),
	} {
		require.NoError(t, waitForResult())
	}
	expected := slices.Concat(first, second, []string{"c"})
	c.requireListsAfter(2*time.Second, expected...)

	wiped, isolated := c.Nodes[0], c.Nodes[1]
	wiped.Crash()
	wiped.Disk.Wipe()
	wiped.Start()
	c.Network.Isolate(isolated.ID)
	isolated.Restart()
	require.True(t, c.RunUntil(time.Minute, func() bool { return !c.verifiers[wiped].isStale }))
	c.requireListsAfter(0, expected...)
}

func TestFullListAcceptsTokensAfterRotationOrExpiry(t *testing.T) {
	c := newTestCluster(t)
	node, tokenIDs := c.Nodes[0], generateIDs("a", 2*maxPageEntryCount)
	c.services[node].maxPagesPerKey = 1
	require.NoError(t, c.startRevocations(node, "old", time.Hour, tokenIDs...)())
	require.ErrorContains(t, c.startRevocations(node, "old", 24*time.Hour, "b")(), "activate a new key")
	require.NoError(t, c.startRevocations(node, "new", 24*time.Hour, "c")())
	c.requireListsAfter(2*time.Second, append(tokenIDs, "c")...)

	advanceClocks := func(delta time.Duration) {
		for _, node := range c.Nodes {
			node.JumpWallClock(delta)
			node.AdvanceMonotonicClock(delta)
		}
		c.RunFor(5 * time.Second) // The nodes take that for a pause.
	}
	advanceClocks(time.Hour + expiryMargin - time.Minute)
	require.ErrorContains(t, c.startRevocations(node, "old", 24*time.Hour, "b")(), "activate a new key")
	advanceClocks(2 * time.Minute)
	require.NoError(t, c.startRevocations(node, "old", 24*time.Hour, "b")())
	c.requireListsAfter(2*time.Second, "b", "c")
}

func TestOneWrongClockPrunesNothing(t *testing.T) {
	for _, offset := range []time.Duration{8 * time.Hour, -8 * time.Hour} {
		c := newTestCluster(t)
		tokenIDs := generateIDs("a", maxPageEntryCount+1)
		require.NoError(t, c.startRevocations(c.Nodes[5], "key", time.Hour, tokenIDs...)())
		c.RunFor(2 * time.Second)
		c.Nodes[0].JumpWallClock(offset)
		require.NoError(t, c.startRevocation(c.Nodes[0], "b")())
		c.requireListsAfter(2*time.Second, append(tokenIDs, "b")...)
	}
}

func (c *testCluster) requireRevocationToOutlastFastClocks(restartedNodes []*world.Node) {
	require.NoError(c.t, c.startRevocation(c.Nodes[0], "a")())
	for _, node := range c.Nodes {
		node.JumpWallClock(8 * time.Hour)
	}
	for _, node := range restartedNodes {
		node.Restart()
	}
	c.RunFor(10 * time.Second)
	require.NoError(c.t, c.startRevocation(c.Nodes[0], "b")())
	c.requireListsAfter(2*time.Second, "a", "b")
}

func TestStepOfAllClocksPrunesNothing(t *testing.T) {
	c := newTestCluster(t)
	c.requireRevocationToOutlastFastClocks(c.Nodes[:4])
}

func TestKnownIssueClusterThatStartsWithFastClocksPrunesNothing(t *testing.T) {
	knownissue.ExpectFailure(t, "K1544", "has 1 entries, expected 2")
	c := newTestCluster(t)
	c.requireRevocationToOutlastFastClocks(c.Nodes)
}

type failingClock struct{}

func (failingClock) ReadBounds(done func(clock.Bounds, error)) {
	done(clock.Bounds{}, protocol.Errorf(protocol.CodeNoQuorum, "no clock answered"))
}

func TestRevocationWithoutClocksSucceedsAndPrunesNothing(t *testing.T) {
	c := newTestCluster(t)
	c.services[c.Nodes[0]].clock = failingClock{}
	require.NoError(t, c.startRevocations(c.Nodes[0], "key", -24*time.Hour, "a")())
	require.NoError(t, c.startRevocation(c.Nodes[0], "b")())
	c.requireListsAfter(2*time.Second, "a", "b")
}

func TestNodeThatKnowsOnlyTheRootKeepsItsReferences(t *testing.T) {
	expected := map[string]uint64{formatPageName("", 0): 7}
	value, err := page{entries: auth.Revocations{"expired": 1}, references: expected}.encodeSuccessor()
	require.NoError(t, err)
	var list auth.Revocations
	require.NoError(t, cbor.Unmarshal(value.Data, &list))
	maps.DeleteFunc(list, func(_ string, expiry int64) bool { return expiry < time.Now().Unix() })
	data, err := cbor.Marshal(list)
	require.NoError(t, err)
	root, err := decodePage(lease.ClusterValue{Version: 2, Data: data})
	require.NoError(t, err)
	require.Equal(t, expected, root.references)
	require.Empty(t, root.entries)
}
