package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestWatchIsPaddedUpToALimit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	code, body := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, fmt.Sprint("/v1/streams/news/watch?padding=", protocol.MaxWatchPaddingBytes))
	require.Equal(t, http.StatusOK, code)
	require.InDelta(t, protocol.MaxWatchPaddingBytes, len(body), 32)
	code, _ = cluster.sendRequest(cluster.Nodes[0], http.MethodGet, fmt.Sprint("/v1/streams/news/watch?padding=", protocol.MaxWatchPaddingBytes+1))
	require.Equal(t, http.StatusBadRequest, code)
}
