package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const typeScriptDirectory = "../typescript"

var runTypeScriptBuild = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("npm", "run", "build", "--prefix", typeScriptDirectory).CombinedOutput()
})

func buildTypeScript(t *testing.T) {
	t.Helper()
	testenv.RequireProgram(t, "npm")
	testenv.RequireProgram(t, typeScriptDirectory+"/node_modules/.bin/esbuild") // npm ci --prefix typescript
	output, err := runTypeScriptBuild()
	require.NoError(t, err, "%s", output)
}

func startTypeScript(t *testing.T, script string, servers []*localcluster.Node, token string, arguments ...string) *process {
	t.Helper()
	buildTypeScript(t)
	command := exec.Command("node", append([]string{typeScriptDirectory + "/dist/" + script}, arguments...)...)
	command.Env = append(os.Environ(), "BATON_SERVER="+strings.Join(localcluster.ListURLs(servers...), ","), "BATON_TOKEN="+token)
	return startProcess(t, command)
}

func TestTypeScriptPublisher(t *testing.T) {
	t.Parallel()
	startPublisher := func(t *testing.T, servers []*localcluster.Node, token string) *process {
		return startTypeScript(t, "main.js", servers, token, "news")
	}

	t.Run("resumes after a killed and a paused server", func(t *testing.T) {
		const partBytes = 500_000
		cluster := startCluster(t)
		data := generateRandomBytes(4 * partBytes)
		// The publisher does not start on the observer, so that is not the node that is killed.
		observer, servers := cluster.Nodes[4], cluster.Nodes[:4]
		waitForOwner := func(byteCount int) *localcluster.Node {
			return cluster.FindNode(topology.NodeID(cluster.waitForCommit(observer, "news", byteCount).Owner))
		}
		cluster.publishBytes(cluster.Nodes, "news", data[:partBytes]) // The session starts at a nonzero offset.
		publisher := startPublisher(t, servers, cluster.Token)
		publisher.writeInput(data[partBytes : 2*partBytes])

		// The pause ensures that chunks are unacked when the server dies.
		owner := waitForOwner(2 * partBytes)
		require.NoError(t, owner.Pause())
		publisher.writeInput(data[2*partBytes : 3*partBytes])
		require.NoError(t, owner.Kill())
		cluster.waitForCommit(observer, "news", 3*partBytes)
		cluster.startNode(owner)

		owner = waitForOwner(3 * partBytes)
		require.NoError(t, owner.Pause())
		publisher.writeInput(data[3*partBytes:])
		require.Equal(t, fmt.Sprintln("ended at offset", len(data)), string(publisher.requireSuccess()))
		require.NoError(t, owner.Resume())
		requireEqualBytes(t, data, cluster.readStream(cluster.Nodes, "news"))
	})

	t.Run("stops on an error that is not retryable", func(t *testing.T) {
		cluster := startCluster(t)
		startPublisher(t, cluster.Nodes, "invalid").requireFailure("invalid_token")

		publisher := startPublisher(t, cluster.Nodes, cluster.Token)
		publisher.writeInput([]byte("old"))
		cluster.waitForCommit(cluster.Nodes[0], "news", 3)
		cluster.publishBytes(cluster.Nodes, "news", []byte("new"))
		publisher.stdin.Close()
		publisher.requireFailure("session_replaced")
		require.Equal(t, "oldnew", string(cluster.readStream(cluster.Nodes, "news")))
	})
}
