package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// A reader avoids a region without a quorum by the responses to its probe and its read.
func TestResponsesToReadersNameTheRegion(t *testing.T) {
	t.Parallel()
	node := startCluster(t).Nodes[0]
	for _, path := range []string{"/healthz", "/v1/streams/news/data"} {
		response, err := http.Get(node.URL + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.NotEmpty(t, response.Header.Get(protocol.RegionHeader), path)
	}
}
