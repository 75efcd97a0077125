package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

func TestProcessRestartWithDeadSitesBlocksNoStream(t *testing.T) {
	t.Parallel()
	const partBytes = 64 << 10
	for signalName, stopNode := range map[string]func(*localcluster.Node) error{"SIGKILL": (*localcluster.Node).Kill, "SIGTERM": (*localcluster.Node).Terminate} {
		for _, test := range []struct{ siteCount, deadCount int }{{3, 1}, {5, 1}, {5, 2}} {
			t.Run(fmt.Sprintf("%s,%d_of_%d_sites_dead", signalName, test.deadCount, test.siteCount), func(t *testing.T) {
				t.Parallel()
				cluster := startCluster(t, func(spec *localcluster.Spec) {
					spec.Sites = spec.Sites[:test.siteCount]
					// With two sites left, segments cannot leave a draining node.
					spec.Configure = func(settings *config.Node) { settings.DrainTimeout = 2 * time.Second }
				})
				// One of two sites fails before any segment lists it, since a replica set survives only one loss.
				for _, node := range cluster.Nodes[:test.deadCount-1] {
					require.NoError(t, node.Kill())
				}
				owners, survivors, data := cluster.Nodes[test.deadCount-1:], cluster.Nodes[test.deadCount:], generateRandomBytes(3*partBytes)
				publishers := map[string]*process{}
				for index := range owners {
					stream := fmt.Sprint("news", index)
					publishers[stream] = cluster.startClient(slices.Concat(owners[index:], owners[:index]), "publish", stream)
				}
				publishPart := func(index int) {
					for _, publisher := range publishers {
						publisher.writeInput(data[index*partBytes:][:partBytes])
					}
					for stream := range publishers {
						cluster.waitForCommit(survivors[0], stream, (index+1)*partBytes)
					}
				}
				publishPart(0)

				require.NoError(t, owners[0].Kill())
				for index, node := range survivors[:2] {
					require.NoError(t, stopNode(node))
					cluster.startNode(node)
					publishPart(index + 1)
				}
				for stream := range publishers {
					requireEqualBytes(t, data, cluster.readStream(survivors, stream))
				}
			})
		}
	}
}

func TestRestartOnAnotherDiskOrAfterARebootAwaitsTheDeadSite(t *testing.T) {
	t.Parallel()
	replaceDisk := func(c testCluster, node *localcluster.Node, directory string) {
		require.NoError(c.t, os.RemoveAll(node.DataDirectory))
		require.NoError(c.t, os.Rename(directory, node.DataDirectory))
	}
	for name, injectFault := range map[string]func(c testCluster, node *localcluster.Node, snapshotDirectory string){
		"rolled_back": replaceDisk,
		"empty":       func(c testCluster, node *localcluster.Node, _ string) { replaceDisk(c, node, c.t.TempDir()) },
		"swapped": func(c testCluster, node *localcluster.Node, snapshotDirectory string) {
			replaceDisk(c, node, c.t.TempDir())
			c.startUnreadyNode(node)
			require.NoError(c.t, node.Kill())
			replaceDisk(c, node, snapshotDirectory)
		},
		"rebooted": func(c testCluster, node *localcluster.Node, _ string) { require.NoError(c.t, node.RemoveWitness()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, data := startCluster(t, useThreeNearSites), generateRandomBytes(64<<10)
			restarted, intact, behind := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			snapshotDirectory := filepath.Join(t.TempDir(), "snapshot")
			cluster.publishBytes(cluster.Nodes[:2], "earlier", data)
			require.NoError(t, restarted.Terminate())
			require.NoError(t, os.CopyFS(snapshotDirectory, os.DirFS(restarted.DataDirectory)))
			cluster.startNode(restarted)
			require.NoError(t, behind.Kill())
			cluster.publishBytes(cluster.Nodes[:2], "news", data)

			require.NoError(t, intact.Kill())
			require.NoError(t, restarted.Kill())
			injectFault(cluster, restarted, snapshotDirectory)
			require.Zero(t, cluster.startUnreadyNode(restarted)["baton_lease_verified_restarts_total"])
			cluster.startUnreadyNode(behind)
			// With a vote of the restarted node, the answer would be that the stream does not exist.
			statusCode, body := cluster.sendRequest(behind, http.MethodGet, "/v1/streams/news")
			require.Equal(t, http.StatusServiceUnavailable, statusCode, "%s", body)
			statusCode, body = cluster.sendRequest(restarted, http.MethodGet, "/readyz")
			require.Equal(t, http.StatusServiceUnavailable, statusCode, "%s", body)

			cluster.startNode(intact)
			cluster.waitUntilReady(restarted)
			requireEqualBytes(t, data, cluster.readStream(cluster.Nodes[:1], "news"))
		})
	}
}

// startUnreadyNode starts a stopped node, and returns its first metrics.
func (c testCluster) startUnreadyNode(node *localcluster.Node) (metrics map[string]float64) {
	c.t.Helper()
	require.NoError(c.t, node.Start())
	waitUntil(c.t, "the node serves metrics", func() bool {
		var err error
		metrics, err = node.ReadMetrics(c.t.Context())
		return err == nil
	})
	return metrics
}
