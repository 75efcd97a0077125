//go:build unix

package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/node/archive"
	"github.com/covey-live/baton/internal/node/webhook"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/localstore"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// generateFixtureBytes returns the content of a stream in the fixtures of testdata/.
func generateFixtureBytes(stream string, byteCount int) (data []byte) {
	for len(data) < byteCount {
		data = fmt.Appendf(data, "%-500s%499d\n", stream, len(data))
	}
	return data[:byteCount]
}

// fixture is a directory with the data of a release.
type fixture struct{ directory string }

func extractFixture(t *testing.T, release string) fixture {
	directory := t.TempDir()
	startProcess(t, exec.Command(testenv.RequireProgram(t, "tar"), "-xzf", filepath.Join("testdata", release, "fixture.tar.gz"), "-C", directory)).requireSuccess()
	return fixture{directory}
}

func (f fixture) startNodes(t *testing.T, configure func(*config.Node)) testCluster {
	return startCluster(t, func(spec *localcluster.Spec) {
		spec.Directory, spec.Sites, spec.Configure = f.directory, spec.Sites[:3], configure
	})
}

func TestDataOfEachReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	for release, sealedBroadcasts := range map[string][]string{"42c205a": {"sealed 0-700000"}, "39bfb1f": {"sealed 0-100000", "sealed 100000-700000"}} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			extractFixture(t, release).checkStreams(t, sealedBroadcasts)
		})
	}
}

func (f fixture) checkStreams(t *testing.T, sealedBroadcasts []string) {
	t.Run("data directories and spool", func(t *testing.T) {
		c := f.startNodes(t, nil)
		c.startClient(c.Nodes, "publish", "spooled", "--spool-directory", filepath.Join(f.directory, "spool")).requireSuccess()
		for index, node := range c.Nodes {
			server := c.Nodes[index : index+1]
			for stream, byteCount := range map[string]int{"sealed": 700_000, "open": 90_000, "spooled": 5_000_000} {
				requireEqualBytes(t, generateFixtureBytes(stream, byteCount), c.readStream(server, stream))
			}
			code, _ := c.sendRequest(node, http.MethodGet, "/v1/streams/deleted/data")
			require.Equal(t, http.StatusNotFound, code)
			for _, tokenID := range []string{"revoked-1", "revoked-2"} {
				c.startClient(server, "status", "sealed", "--token", c.issueTokenWithID(tokenID)).requireFailure("token_revoked")
			}
			c.startClient(server, "status", "sealed", "--token", c.issueTokenWithID("valid")).requireSuccess()
		}
		require.ElementsMatch(t, append(sealedBroadcasts, "open 0-null", "spooled 0-5000000", "archived 0-30000"),
			slices.DeleteFunc(c.listBroadcasts(), func(description string) bool { return strings.HasPrefix(description, "daily ") }))
		sealed := generateFixtureBytes("sealed", 700_000)
		requireEqualBytes(t, sealed, c.startClient(c.Nodes, "read", "sealed", "--start-time", "2020-01-01T00:00:00Z", "--end-time", "2100-01-01T00:00:00Z").requireSuccess())
		require.Empty(t, c.startClient(c.Nodes, "read", "sealed", "--start-time", "2100-01-01T00:00:00Z").requireSuccess())
		extended := generateFixtureBytes("open", 100_000)
		c.publishBytes(c.Nodes, "open", extended[90_000:])
		requireEqualBytes(t, extended, c.readStream(c.Nodes, "open"))
	})
	t.Run("archive", func(t *testing.T) {
		archiveSettings := startStoreWithFixture(t, filepath.Join(f.directory, "bucket"))
		c := f.startNodes(t, func(settings *config.Node) { settings.Archive = archiveSettings })
		for stream, byteCount := range map[string]int{"archived": 30_000, "sealed": 700_000} {
			requireEqualBytes(t, generateFixtureBytes(stream, byteCount), c.readStream(c.Nodes, stream))
		}
	})
}

func TestBroadcastsAndKeysOfTheSecondReleaseAreUnchanged(t *testing.T) {
	t.Parallel()
	const broadcastCount, broadcastBytes = 20, 10_000
	f, receiver := extractFixture(t, "39bfb1f"), &webhookReceiver{}
	readAnswer := func(name string) string { return string(readFile(t, filepath.Join(f.directory, "answers", name))) }
	// The receiver has its secret from the start, since these events expire at their first failure.
	receiver.setSecret(webhook.GenerateSecret())
	require.NoError(t, provision.WriteFile(filepath.Join(f.directory, config.WebhookSecretsFileName), []byte(receiver.secret)))
	server := httptest.NewServer(receiver)
	t.Cleanup(server.Close)
	c := f.startNodes(t, func(settings *config.Node) { settings.Webhook.URL = server.URL })

	expected, _ := describeBroadcasts(t, []byte(readAnswer("broadcasts.json")))
	actual, _ := describeBroadcasts(t, c.startClient(c.Nodes, "list", "--json").requireSuccess())
	require.Equal(t, expected, actual)
	sealed := generateFixtureBytes("sealed", 700_000)
	requireEqualBytes(t, sealed[100_000:], c.startClient(c.Nodes, "read", "sealed", "--start-time", readAnswer("time-in-gap")).requireSuccess())

	daily := generateFixtureBytes("daily", (broadcastCount+1)*broadcastBytes)
	c.startClient(c.Nodes, "publish", "daily", "--token", readAnswer("reset-key")).requireFailure("token_revoked")
	c.startClient(c.Nodes, "publish", "deleted", "--token", readAnswer("deleted-key")).requireFailure("token_revoked")
	require.Equal(t, readAnswer("current-key"), strings.TrimSpace(string(c.startClient(c.Nodes, "key", "get", "daily").requireSuccess())))
	publisher := c.startClient(c.Nodes, "publish", "daily", "--token", readAnswer("current-key"))
	publisher.writeInput(daily[broadcastCount*broadcastBytes:])
	publisher.requireSuccess()
	requireEqualBytes(t, daily, c.readStream(c.Nodes, "daily"))

	var expectedEvents []string
	for start := 0; start < len(daily); start += broadcastBytes {
		expectedEvents = append(expectedEvents, fmt.Sprintf("broadcast.started daily~%d %[1]d", start), fmt.Sprintf("broadcast.ended daily~%d %d", start, start+broadcastBytes))
	}
	events := receiver.waitForEvent(t, expectedEvents[len(expectedEvents)-1])
	require.Equal(t, expectedEvents, slices.DeleteFunc(events, func(description string) bool { return !strings.Contains(description, " daily~") }))
}

func startStoreWithFixture(t *testing.T, bucketDirectory string) config.Archive {
	testenv.RequireProgram(t, localstore.Program)
	server, err := localstore.Start(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(server.Close)
	store, err := archive.OpenS3(archive.S3Config{Endpoint: server.Settings.Endpoint, Bucket: server.Settings.Bucket, CredentialsFile: server.Settings.CredentialsFile})
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(bucketDirectory, "archived", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	object := readFile(t, paths[0])
	_, err = store.PutObject(t.Context(), "archived/"+filepath.Base(paths[0]), bytes.NewReader(object), int64(len(object)))
	require.NoError(t, err)
	return server.Settings
}

func (c testCluster) issueTokenWithID(tokenID string) string {
	var keys auth.Keys
	require.NoError(c.t, config.LoadFile(filepath.Join(c.Directory, config.SigningKeysFileName), &keys))
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{
		"jti": tokenID, "exp": time.Now().Add(time.Hour).Unix(), "streams": []string{auth.AllStreams}, "actions": []auth.Action{auth.ActionRead},
	})
	token.Header["kid"] = keys.Active
	encoded, err := token.SignedString([]byte(keys.Secrets[keys.Active]))
	require.NoError(c.t, err)
	return encoded
}
