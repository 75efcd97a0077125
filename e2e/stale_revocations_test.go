package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

func TestRestartedNodeRefusesARevokedAdminTokenWithoutTheListsQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useThreeNearSites, func(spec *localcluster.Spec) {
		spec.Sites = slices.Clone(spec.Sites)
		for index := range spec.Sites {
			spec.Sites[index].NodeCount = 2
		}
	})
	var entries []topology.Node
	for _, node := range cluster.Nodes {
		entries = append(entries, node.Node)
	}
	acceptors := topology.NewMap(entries, topology.DefaultShardCount).GetAcceptors("revocations.v1")
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *localcluster.Node) bool { return slices.Contains(acceptors, node.ID) })
	token := cluster.runInDirectory("token", "--stream", "*", "--action", "admin")
	require.NoError(t, others[0].Kill())
	cluster.startClient(others[1:2], "token", "revoke", token).requireSuccess()
	for _, id := range acceptors[1:] {
		require.NoError(t, cluster.FindNode(id).Kill())
	}

	require.NoError(t, others[0].Start())
	waitUntil(t, "the restarted node accepts requests", func() bool {
		_, err := others[0].ReadMetrics(t.Context())
		return err == nil
	})
	cluster.startClient(others[:1], "cluster", "drain", string(others[1].ID), "--no-wait", "--token", token).requireFailure("token_revoked")
}
