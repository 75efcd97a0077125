package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/protocol"
)

func (c testCluster) runKeyCommand(arguments ...string) string {
	c.t.Helper()
	return strings.TrimSpace(string(c.startClient(c.Nodes[3:], append([]string{"key"}, arguments...)...).requireSuccess()))
}

func TestStreamKeys(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, 2, h264Options+aacOptions)
	for _, scheme := range []string{"rtmp", "srt"} {
		cluster.runSubtest(scheme, func(t *testing.T, cluster testCluster) {
			key := cluster.runKeyCommand("get", scheme)
			require.Equal(t, key, cluster.runKeyCommand("get", scheme))
			require.LessOrEqual(t, len(formatDirectURL(cluster.Nodes[0], scheme, scheme, key)), 128)
			encoder := cluster.startDirectEncoder(cluster.Nodes[0], scheme, scheme, key, clip)
			newKey := cluster.runKeyCommand("reset", scheme)
			require.NotZero(t, encoder.waitForExit())
			require.NotZero(t, startFFmpeg(t, clip, formatDirectURL(cluster.Nodes[1], scheme, scheme, key)).waitForExit())
			for _, node := range cluster.Nodes[:2] {
				cluster.waitForLog(node, fmt.Sprintf(`"stream":%q,"error":"token_revoked`, scheme))
				require.NotContains(t, string(readFile(t, node.LogFile)), key)
			}
			cluster.startDirectEncoder(cluster.Nodes[2], scheme, scheme, newKey, clip)
		})
	}
	cluster.runSubtest("compact token", func(t *testing.T, cluster testCluster) {
		token := cluster.runInDirectory("token", "--stream", "compact", "--action", "publish")
		require.LessOrEqual(t, len(formatDirectURL(cluster.Nodes[0], "rtmp", "compact", token)), 128)
		encoder := cluster.startDirectEncoder(cluster.Nodes[0], "rtmp", "compact", token, clip)
		cluster.startClient(cluster.Nodes, "key", "get", "compact", "--token", token).requireFailure("forbidden")
		cluster.startClient(cluster.Nodes, "token", "revoke", token).requireSuccess()
		require.NotZero(t, encoder.waitForExit())
	})
	cluster.runSubtest("agent", func(t *testing.T, cluster testCluster) {
		key, data := cluster.runKeyCommand("get", "agent"), generateRandomBytes(100_000)
		cluster.startClient(cluster.Nodes, "read", "agent").requireFailure("does not exist")
		publisher := cluster.startClient(cluster.Nodes, "publish", "agent", "--token", key)
		publisher.writeInput(data)
		cluster.waitForCommit(cluster.Nodes[0], "agent", len(data))
		cluster.startClient(cluster.Nodes, "end", "agent", "--token", key).requireFailure("forbidden")
		newKey := cluster.runKeyCommand("reset", "agent")
		publisher.requireFailure("token_revoked")
		requireEqualBytes(t, data, cluster.readStream(cluster.Nodes, "agent"))

		cluster.startClient(cluster.Nodes, "publish", "agent", "--token", newKey).requireSuccess()
		cluster.startClient(cluster.Nodes, "delete", "agent").requireSuccess()
		cluster.startClient(cluster.Nodes, "publish", "agent", "--token", newKey).requireFailure("token_revoked")
	})
	cluster.runSubtest("websocket", func(t *testing.T, cluster testCluster) {
		generation := cluster.getKeyGeneration("websocket")
		oldKey, key := cluster.runKeyCommand("get", "websocket"), cluster.runKeyCommand("reset", "websocket")
		code, body := cluster.sendRequest(cluster.Nodes[1], http.MethodPost, fmt.Sprint("/v1/streams/websocket/key/reset?generation=", generation))
		require.Equal(t, http.StatusOK, code)
		require.JSONEq(t, fmt.Sprintf(`{"stream": "websocket", "key": %q, "generation": %d}`, key, cluster.getKeyGeneration("websocket")), string(body))
		encoder := dialRawEncoder(t, cluster, "websocket", key)
		resumeToken := encoder.commitPrefix()
		encoder.sendFrame(&protocol.Authorize{Token: oldKey})
		encoder.requireRefusal(protocol.CodeTokenRevoked)
		encoder = dialRawEncoder(t, cluster, "websocket", oldKey)
		encoder.sendFrame(&protocol.Hello{ResumeToken: resumeToken, Attempt: 2, AckedOffset: 3})
		encoder.requireRefusal(protocol.CodeTokenRevoked)
	})
}

func TestBackendKeyIssuesStreamKeysThatSurviveARotation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useProductionConfiguration)
	oldKeyID := strings.TrimSuffix(cluster.runInDirectory("token", "key"), " (active)")
	backendKeyID, newKeyID := cluster.runInDirectory("token", "key", "add", "--backend"), cluster.runInDirectory("token", "key", "add")
	cluster.distributeCredentials()
	var keys auth.Keys
	require.NoError(t, config.LoadFile(filepath.Join(cluster.Directory, config.SigningKeysFileName), &keys))
	backend := auth.NewKeyring(auth.Keys{Active: backendKeyID, Secrets: keys.BackendSecrets})
	key := cluster.runKeyCommand("get", "news", "--token", issueStreamToken(t, backend, "*", auth.ActionKeys, time.Hour))
	cluster.startClient(cluster.Nodes, "delete", "news", "--token", issueStreamToken(t, backend, "*", auth.ActionAdmin, time.Hour)).requireFailure("cannot sign")

	cluster.runInDirectory("token", "key", "activate", newKeyID)
	cluster.runInDirectory("token", "key", "retire", oldKeyID)
	cluster.distributeCredentials()
	cluster.startClient(cluster.Nodes, "publish", "news").requireFailure("is retired")
	cluster.Token = key
	cluster.publishBytes(cluster.Nodes, "news", []byte("abc"))
}
