//go:build unix

package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// createSpool commits "acked " to stream, and returns a spool directory that also holds unsent.
func (c testCluster) createSpool(stream, unsent string) string {
	directory := c.t.TempDir()
	publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(c.Nodes...), Token: c.Token, TLS: c.TLS}, stream,
		client.PublisherOptions{SpoolDirectory: directory, Timeout: waitTimeout})
	require.NoError(c.t, err)
	require.NoError(c.t, publisher.WriteChunk(c.t.Context(), []byte("acked "), 0, 0))
	require.NoError(c.t, publisher.Flush(c.t.Context()))
	require.NoError(c.t, publisher.Close())

	offline := client.Config{Resolve: func(context.Context) ([]client.Endpoint, error) { return nil, nil }}
	publisher, err = client.NewPublisher(offline, stream, client.PublisherOptions{SpoolDirectory: directory})
	require.NoError(c.t, err)
	_, err = publisher.Write([]byte(unsent))
	require.NoError(c.t, err)
	require.NoError(c.t, publisher.Close())
	return directory
}

func TestSpoolSurvivesSigningKeyRotation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useProductionConfiguration)
	directories := map[string]string{}
	for stream, unsent := range map[string]string{"open": "unsent ", "idle": "", "replaced": "unsent ", "deleted": "unsent ", "truncated": "unsent "} {
		directories[stream] = cluster.createSpool(stream, unsent)
	}
	startPublisher := func(stream, input string) *process {
		publisher := cluster.startClient(cluster.Nodes, "publish", stream, "--spool-directory", directories[stream])
		publisher.writeInput([]byte(input))
		publisher.stdin.Close()
		return publisher
	}
	cluster.startClient(cluster.Nodes, "end", "idle").requireSuccess()
	cluster.startClient(cluster.Nodes, "delete", "deleted").requireSuccess()
	cluster.publishBytes(cluster.Nodes, "replaced", []byte("other "))

	oldKeyID := strings.TrimSuffix(cluster.runInDirectory("token", "key"), " (active)")
	cluster.runInDirectory("token", "key", "activate", cluster.runInDirectory("token", "key", "add"))
	cluster.runInDirectory("token", "key", "remove", oldKeyID)
	cluster.distributeCredentials()
	startPublisher("open", "").requireFailure(string(protocol.CodeInvalidToken))
	cluster.Token = cluster.runInDirectory("token", "--stream", "*", "--action", "admin")

	for stream, code := range map[string]protocol.Code{"replaced": protocol.CodeSessionReplaced, "deleted": protocol.CodeStreamEnded} {
		startPublisher(stream, "").requireFailure(string(code))
		paths, err := filepath.Glob(filepath.Join(directories[stream], "unacked-6-*.bin"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		require.Equal(t, "unsent ", string(readFile(t, paths[0])))
	}
	require.NoError(t, os.Truncate(filepath.Join(directories["truncated"], "00000000000000000000.chunks"), 60))
	startPublisher("truncated", "").requireFailure("7 bytes are corrupt or missing")

	for stream, expected := range map[string]string{
		"open": "acked unsent next", "idle": "acked next", "replaced": "acked other next", "truncated": "acked next",
	} {
		startPublisher(stream, "next").requireSuccess()
		require.Equal(t, expected, string(cluster.readStream(cluster.Nodes, stream)))
	}
	startPublisher("deleted", "next").requireSuccess()
	require.Equal(t, "next", string(cluster.startClient(cluster.Nodes, "read", "deleted", "--offset", "6").requireSuccess()))
	path := startBaton(t, "spool", "export", cluster.createSpool("exported", "unsent ")).requireSuccess()
	require.Equal(t, "unsent ", string(readFile(t, strings.TrimSpace(string(path)))))
}
