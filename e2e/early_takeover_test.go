package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

func withEarlyTakeover(isEnabled bool) func(*localcluster.Spec) {
	return func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.EarlyTakeover = isEnabled }
	}
}

// watchSilentOwner commits "abc" on the second node and kills it. It returns a connection to the first node, which has
// noticed that, and the Watch with the early Hello.
func (c testCluster) watchSilentOwner() (standby rawEncoder, watch *protocol.Watch) {
	rotated := *c.Cluster
	rotated.Nodes = c.Nodes[1:]
	token := dialRawEncoder(c.t, testCluster{&rotated, c.t}, "news", c.Token).commitPrefix()
	require.NoError(c.t, c.Nodes[1].Kill())
	standby, watch = dialWithSubprotocol(c.t, c, "news", c.Token, protocol.SubprotocolV2), &protocol.Watch{Node: string(c.Nodes[1].ID)}
	standby.sendFrame(watch)
	for receiveFrame[*protocol.Notice](standby).Owner != protocol.OwnerSilent {
	}
	watch.Sequence, watch.Hello = 1, &protocol.Hello{ResumeToken: token, Attempt: 2, AckedOffset: 3}
	return standby, watch
}

func TestHelloResumesAfterAnEarlyHello(t *testing.T) {
	t.Parallel()
	for name, isEnabled := range map[string]bool{"enabled": true, "disabled": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, withEarlyTakeover(isEnabled))
			standby, watch := cluster.watchSilentOwner()
			var notice *protocol.Notice
			waitUntil(t, "the standby has confirmed the early Hello", func() bool { // A stall of the node makes the owner unknown.
				watch.Sequence++
				standby.sendFrame(watch)
				for notice = receiveFrame[*protocol.Notice](standby); notice.Sequence != watch.Sequence; {
					notice = receiveFrame[*protocol.Notice](standby)
				}
				return notice.Owner == protocol.OwnerSilent
			})
			require.Equal(t, isEnabled, notice.AcceptsHello)
			require.Equal(t, isEnabled, notice.IsTakingOver)

			standby.sendFrame(&protocol.Hello{ResumeToken: watch.Hello.ResumeToken, Attempt: 3, AckedOffset: 3})
			require.EqualValues(t, 3, receiveFrame[*protocol.Resume](standby).CommittedOffset)
			chunk := protocol.NewChunk(3, []byte("def"))
			chunk.Attempt = 3
			standby.sendFrame(&chunk)
			standby.sendFrame(&protocol.End{})
			receiveFrame[*protocol.Ended](standby)
			require.Equal(t, "abcdef", string(cluster.readStream(cluster.Nodes[:1], "news")))
			require.Equal(t, isEnabled, cluster.sumMetric(cluster.Nodes[:1], "baton_early_takeovers_total") == 1)
		})
	}
}

func TestInvalidEarlyHelloIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withEarlyTakeover(true))
	token, owner := dialRawEncoder(t, cluster, "news", cluster.Token).commitPrefix(), string(cluster.Nodes[1].ID)
	for _, test := range []struct {
		stream   string
		watch    protocol.Watch
		expected protocol.Code
	}{
		{"news", protocol.Watch{Node: owner, Hello: &protocol.Hello{Attempt: 2}}, protocol.CodeBadRequest},
		{"news", protocol.Watch{Hello: &protocol.Hello{ResumeToken: token, Attempt: 2}}, protocol.CodeBadRequest},
		{"news", protocol.Watch{Node: owner, Hello: &protocol.Hello{ResumeToken: token, Attempt: 1}}, protocol.CodeStaleAttempt},
		{"other", protocol.Watch{Node: owner, Hello: &protocol.Hello{ResumeToken: token, Attempt: 2}}, protocol.CodeInvalidToken},
	} {
		standby := dialWithSubprotocol(t, cluster, test.stream, cluster.Token, protocol.SubprotocolV2)
		standby.sendFrame(&test.watch)
		standby.requireRefusal(test.expected)
	}
	require.Zero(t, cluster.sumMetric(cluster.Nodes, "baton_early_takeovers_total"))
}
