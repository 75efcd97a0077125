package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/faults"
)

func TestPauseOfAClientDoesNotCountTowardItsTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 10 * time.Second
	cluster := startCluster(t)
	publisher := cluster.startClient(cluster.Nodes, "publish", "news", "--timeout", timeout.String())
	follower := cluster.startClient(cluster.Nodes, "read", "news", "--follow", "--timeout", timeout.String())
	publisher.writeInput([]byte("first"))
	follower.waitForOutput(len("first"))

	// The write returns once the publisher has read most of it, long before an ack.
	for _, node := range cluster.Nodes {
		require.NoError(t, node.SetConditions(faults.Conditions{SyncDelay: 300 * time.Millisecond}))
	}
	unacked := generateRandomBytes(512 << 10)
	publisher.writeInput(unacked)
	publisher.sendSignal(syscall.SIGSTOP)
	follower.sendSignal(syscall.SIGSTOP)
	for _, node := range cluster.Nodes {
		require.NoError(t, node.SetConditions(faults.Conditions{}))
	}
	time.Sleep(timeout + 2*time.Second) // The fault: it outlasts the timeout and a heartbeat interval.
	publisher.sendSignal(syscall.SIGCONT)
	follower.sendSignal(syscall.SIGCONT)

	publisher.writeInput([]byte("last"))
	publisher.requireSuccess()
	requireEqualBytes(t, []byte("first"+string(unacked)+"last"), follower.requireSuccess())
}
