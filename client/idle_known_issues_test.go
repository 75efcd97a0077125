package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
)

// runWithInputTimeout runs test with a publisher whose Config.InputTimeout is the agent's.
func runWithInputTimeout(t *testing.T, test func(*testing.T, *fakeCluster, *Publisher)) {
	t.Helper()
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		config := cluster.getConfig()
		config.InputTimeout = 6 * time.Second
		publisher, err := NewPublisher(config, "news", PublisherOptions{})
		require.NoError(t, err)
		t.Cleanup(func() { _ = publisher.Close() }) // A refused session has unacked bytes.
		test(t, cluster, publisher)
	})
}

func TestKnownIssuePublisherWithoutInputDisconnects(t *testing.T) {
	const failureText = "the publisher is connected after a minute without input"
	knownissue.ExpectFailure(t, "K35", failureText)
	runWithInputTimeout(t, func(t *testing.T, _ *fakeCluster, publisher *Publisher) {
		time.Sleep(time.Minute)
		require.False(t, publisher.GetStatus().IsConnected, failureText)
	})
}

func TestKnownIssueIdlePublisherRefusesInputAfterItsReplacement(t *testing.T) {
	const failureText = "WriteChunk accepted input a minute after the replacement"
	knownissue.ExpectFailure(t, "K610", failureText)
	runWithInputTimeout(t, func(t *testing.T, cluster *fakeCluster, publisher *Publisher) {
		commitText(t, publisher, "a")
		time.Sleep(time.Minute)
		cluster.runLocked(func() { cluster.session++ })
		cluster.nodes[0].broadcastFrame(createRefusal(protocol.CodeSessionReplaced))
		time.Sleep(time.Minute)
		err := publisher.WriteChunk(t.Context(), []byte("c"), 0, protocol.FlagDiscontinuity)
		require.Error(t, err, failureText)
		require.Equal(t, protocol.CodeSessionReplaced, protocol.GetCode(err))
	})
}

func TestKnownIssueIdlePublisherEndsWithoutAResume(t *testing.T) {
	const failureText = "End resumed the session"
	knownissue.ExpectFailure(t, "K611", failureText)
	runWithInputTimeout(t, func(t *testing.T, _ *fakeCluster, publisher *Publisher) {
		commitText(t, publisher, "a")
		time.Sleep(time.Minute)
		require.NoError(t, publisher.End(t.Context()))
		require.EqualValues(t, 1, publisher.GetStatus().LastResume.Attempt, failureText)
	})
}
