package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// epochChange raises the epoch of the stream of previous, whose connection is closed.
type epochChange func(cluster testCluster, previous *rawSession)

func waitForBroadcastTimeout(cluster testCluster, previous *rawSession) {
	cluster.waitForStream(cluster.Nodes[1], previous.stream, func(status protocol.StreamStatus) bool { return status.State == protocol.StreamEnded })
}

func reconnectPreviousSession(cluster testCluster, previous *rawSession) {
	require.NoError(cluster.t, previous.resumeOn(cluster.t, cluster.Nodes[1]))
}

func keepEpoch(testCluster, *rawSession) {}

func startClusterWithBroadcastTimeout(t *testing.T) testCluster {
	return startCluster(t, useThreeNearSites, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.Broadcasts.Timeout = 3 * time.Second }
	})
}

// requireFirstTakeover has a new session lose its connection after Session, and resume on another node.
func (c testCluster) requireFirstTakeover(stream string, beforeSession, afterSession epochChange) {
	previous := c.publishRawChunks(c.Nodes[0], stream, 10, strings.Repeat("a", 1000))
	previous.closeConnection()
	beforeSession(c, previous)
	session := c.requestSession(c.Nodes[0], stream)
	afterSession(c, previous)
	require.NoError(c.t, session.resumeOn(c.t, c.Nodes[1]), "the first takeover of stream %s", stream)
	require.EqualValues(c.t, 10_000, session.hello.AckedOffset)
}

func TestNewSessionResumesAfterThePreviousOneTimesOutOrReconnects(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithBroadcastTimeout(t)
	cluster.requireFirstTakeover("timeout-after-session", keepEpoch, waitForBroadcastTimeout)
	cluster.requireFirstTakeover("timeout-before-session", waitForBroadcastTimeout, keepEpoch)
	cluster.requireFirstTakeover("reconnect-before-session", reconnectPreviousSession, keepEpoch)
}

// The control is the stream reconnect-before-session above.
func TestKnownIssueReconnectOfThePreviousSessionRefusesANewOne(t *testing.T) {
	knownissue.ExpectFailure(t, "K403", string(protocol.CodeSessionReplaced))
	startClusterWithBroadcastTimeout(t).requireFirstTakeover("reconnect-after-session", keepEpoch, reconnectPreviousSession)
}
