package e2e

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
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

func TestIsolatedNodeShowsItsStateOnlyToTokensThatItCanTrust(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	node := cluster.Nodes[0]
	for _, other := range cluster.Nodes {
		require.NoError(t, other.Kill())
	}
	require.NoError(t, node.Start())
	waitUntil(t, "the restarted node accepts requests", func() bool {
		_, err := node.ReadMetrics(t.Context())
		return err == nil
	})
	oldToken := cluster.Token
	sendRequest := func(token, path string) (int, string) {
		cluster.Token = token
		status, body := cluster.sendRequest(node, http.MethodGet, path)
		return status, string(body)
	}
	for _, path := range []string{"/v1/cluster", "/v1/cluster/membership", "/v1/cluster/can-erase?targets=" + string(node.ID)} {
		status, body := sendRequest(oldToken, path)
		require.Equal(t, http.StatusServiceUnavailable, status, "%s: %s", path, body)
	}
	waitUntil(t, "a token of a later second than the start is accepted", func() bool {
		status, _ := sendRequest(cluster.issueAdminToken(), "/v1/cluster")
		return status == http.StatusOK
	})
	for token, hasReason := range map[string]bool{"": false, oldToken: true} {
		status, body := sendRequest(token, "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Equal(t, hasReason, strings.Contains(body, string(node.ID)), body)
	}
}

// issueAdminToken returns a new token, as a node without a quorum may require.
func (c testCluster) issueAdminToken() string {
	return issueStreamToken(c.t, c.Keyring, auth.AllStreams, auth.ActionAdmin, time.Hour)
}
