package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// A segment that rolls just before the faults avoids the bug, so the expected failure is in package sim.
func TestKnownIssueRebootWithOneSiteDownBlocksStreams(t *testing.T) {
	knownissue.ReportOutcome(t, "K20")
	checkRestartOfAReplicaAfterItsOwnerDied(t, func(node *localcluster.Node) { require.NoError(t, node.RemoveWitness()) })
}

func TestProcessRestartOfAReplicaAfterItsOwnerDiedBlocksNoStream(t *testing.T) {
	t.Parallel()
	checkRestartOfAReplicaAfterItsOwnerDied(t, func(*localcluster.Node) {})
}

// checkRestartOfAReplicaAfterItsOwnerDied requires that every stream resumes and is readable with four of five sites.
func checkRestartOfAReplicaAfterItsOwnerDied(t *testing.T, beforeStart func(*localcluster.Node)) {
	cluster := startCluster(t, func(spec *localcluster.Spec) {
		spec.GetRoundTrip = func(_, _ topology.Node) time.Duration { return 40 * time.Millisecond }
	})
	owner, payload := cluster.Nodes[0], strings.Repeat("a", 1000)
	var sessions []*rawSession
	for index := range 10 {
		sessions = append(sessions, cluster.publishRawChunks(owner, fmt.Sprint("news-", index), 1, payload))
	}
	segments := cluster.waitForCommit(owner, sessions[0].stream, len(payload)).Segments
	replicas := slices.DeleteFunc(segments[len(segments)-1].Replicas, func(name string) bool { return name == string(owner.ID) })
	restarted := cluster.FindNode(topology.NodeID(replicas[0]))
	healthy := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *localcluster.Node) bool { return node != owner && node != restarted })]

	require.NoError(t, owner.Kill())
	require.NoError(t, restarted.Kill())
	beforeStart(restarted)
	cluster.startNode(restarted)

	// These subtests share one timeout, so they must not wait for a slot as those with t.Parallel do.
	var group sync.WaitGroup
	for _, session := range sessions {
		group.Go(func() {
			t.Run(session.stream, func(t *testing.T) {
				assert.NoError(t, session.resumeOn(t, healthy))
				statusCode, body := testCluster{cluster.Cluster, t}.sendRequest(healthy, http.MethodGet, "/v1/streams/"+session.stream+"/data")
				assert.Equal(t, http.StatusOK, statusCode)
				assert.Equal(t, payload, string(body))
			})
		})
	}
	group.Wait()
}
