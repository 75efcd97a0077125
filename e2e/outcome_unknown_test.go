package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangeWithoutAQuorumReportsAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.publishBytes(cluster.Nodes, "news", []byte("abc"))
	isolated, epochQuery := cluster.Nodes[:1], cluster.getEpochQuery("news")
	cluster.isolateNodes(isolated...)
	commands := []*process{
		cluster.startClient(isolated, "cluster", "undrain", string(cluster.Nodes[1].ID)),
		cluster.startClient(isolated, "token", "revoke", cluster.Token),
	}
	status, body := cluster.sendRequest(isolated[0], http.MethodDelete, "/v1/streams/news"+epochQuery)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, string(body), "outcome unknown")
	for _, command := range commands {
		command.requireFailure("outcome unknown")
	}
}
