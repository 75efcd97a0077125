package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// recreateWithoutLastNode gives every node the disk of a new cluster, and starts all but the last.
func (c testCluster) recreateWithoutLastNode() (running []*localcluster.Node, absent *localcluster.Node) {
	for _, node := range c.Nodes {
		require.NoError(c.t, node.Kill())
		require.NoError(c.t, os.RemoveAll(node.DataDirectory))
		require.NoError(c.t, os.MkdirAll(node.DataDirectory, 0o700))
		require.NoError(c.t, os.WriteFile(filepath.Join(node.DataDirectory, config.BootstrapFileName), nil, 0o600))
	}
	running = c.Nodes[:len(c.Nodes)-1]
	for _, node := range running {
		require.NoError(c.t, node.Start())
	}
	return running, c.Nodes[len(running)]
}

func TestNewClusterNamesAnAbsentNodeAndContinuesAfterItsDeclaration(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	running, absent := c.recreateWithoutLastNode()
	waitUntil(t, "/readyz names only the absent node", func() bool {
		_, err := running[0].ReadMetrics(t.Context())
		if err != nil { // The node does not listen yet.
			return false
		}
		_, body := c.sendRequest(running[0], http.MethodGet, "/readyz")
		return strings.Contains(string(body), "awaits ["+string(absent.ID)+"]") && strings.Contains(string(body), "declare-lost")
	})
	c.startClient(running, "cluster", "declare-lost", string(absent.ID), "--accept-data-loss", "unconfirmed,unread").requireSuccess()
	for _, node := range running {
		c.waitUntilReady(node)
	}
	data, publisher := generateRandomBytes(1000), c.startClient(running, "publish", "news")
	publisher.writeInput(data)
	publisher.requireSuccess()
	requireEqualBytes(t, data, c.readStream(running, "news"))
}
