//go:build unix

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/node/archive"
	"github.com/covey-live/baton/internal/node/archive/localstore"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// generateFixtureBytes returns the content of a stream in a fixture of testdata.
func generateFixtureBytes(stream string, byteCount int) (data []byte) {
	for len(data) < byteCount {
		data = fmt.Appendf(data, "%-500s%499d\n", stream, len(data))
	}
	return data[:byteCount]
}

func TestDataOfTheFirstReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "tar")
	directory := t.TempDir()
	startProcess(t, exec.Command("tar", "-xzf", "testdata/42c205a/fixture.tar.gz", "-C", directory)).requireSuccess()
	startNodes := func(t *testing.T, archiveSettings config.Archive) testCluster {
		return startCluster(t, func(spec *localcluster.Spec) {
			spec.Directory, spec.Sites = directory, spec.Sites[:3]
			spec.Configure = func(settings *config.Node) { settings.Archive = archiveSettings }
		})
	}
	t.Run("data directories and spool", func(t *testing.T) {
		c := startNodes(t, config.Archive{})
		c.startClient(c.Nodes, "publish", "spooled", "--spool-directory", filepath.Join(directory, "spool")).requireSuccess()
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
		require.ElementsMatch(t, []string{"sealed 0-700000", "open 0-null", "spooled 0-5000000", "archived 0-30000"}, c.listBroadcasts())
		sealed := generateFixtureBytes("sealed", 700_000)
		requireEqualBytes(t, sealed, c.startClient(c.Nodes, "read", "sealed", "--start-time", "2020-01-01T00:00:00Z", "--end-time", "2100-01-01T00:00:00Z").requireSuccess())
		require.Empty(t, c.startClient(c.Nodes, "read", "sealed", "--start-time", "2100-01-01T00:00:00Z").requireSuccess())
		extended := generateFixtureBytes("open", 100_000)
		c.publishBytes(c.Nodes, "open", extended[90_000:])
		requireEqualBytes(t, extended, c.readStream(c.Nodes, "open"))
	})
	t.Run("archive", func(t *testing.T) {
		c := startNodes(t, startStoreWithFixture(t, filepath.Join(directory, "bucket")))
		for stream, byteCount := range map[string]int{"archived": 30_000, "sealed": 700_000} {
			requireEqualBytes(t, generateFixtureBytes(stream, byteCount), c.readStream(c.Nodes, stream))
		}
	})
}

func TestDataOfLaterReleasesOpensWhole(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "tar")
	for _, commit := range []string{"39bfb1f", "3028b0d", "21b13ca5"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			startProcess(t, exec.Command("tar", "-xzf", filepath.Join("testdata", commit, "fixture.tar.gz"), "-C", directory)).requireSuccess()
			for range 2 { // The second start opens what the first has written, after the raise of min_release.
				c := startCluster(t, func(spec *localcluster.Spec) {
					spec.Directory, spec.Sites = directory, spec.Sites[:3]
				})
				for stream, spool := range map[string]string{"spooled": "spool", "upload": "upload-spool"} {
					c.startClient(c.Nodes, "publish", stream, "--spool-directory", filepath.Join(directory, spool)).requireSuccess()
				}
				for _, node := range c.Nodes {
					c.requireFixtureContent(node)
					c.waitForMinRelease(node, topology.CurrentRelease)
				}
				c.Close()
			}
		})
	}
}

// requireFixtureContent checks what testdata/generate-fixture has stored, and the replies that it has recorded.
func (c testCluster) requireFixtureContent(node *localcluster.Node) {
	t, server := c.t, []*localcluster.Node{node}
	readReply := func(name string) string {
		return strings.TrimSpace(string(readFile(t, filepath.Join(c.Directory, "replies", name))))
	}
	for stream, byteCount := range map[string]int{"sealed": 700_000, "open": 90_000, "spooled": 500_000, "upload": 200_000} {
		requireEqualBytes(t, generateFixtureBytes(stream, byteCount), c.readStream(server, stream))
	}
	code, _ := c.sendRequest(node, http.MethodGet, "/v1/streams/deleted/data")
	require.Equal(t, http.StatusNotFound, code)
	_, broadcasts := c.sendRequest(node, http.MethodGet, "/v1/broadcasts?stream=sealed")
	require.JSONEq(t, readReply("broadcasts.json"), string(broadcasts))
	clip := c.startClient(server, "read", "sealed", "--start-time", readReply("time")).requireSuccess()
	require.Equal(t, readReply("clip-byte-count"), strconv.Itoa(len(clip)))
	for _, tokenID := range []string{"revoked-1", "revoked-2"} {
		c.startClient(server, "status", "sealed", "--token", c.issueTokenWithID(tokenID)).requireFailure("token_revoked")
	}
	c.startClient(server, "status", "sealed", "--token", c.issueTokenWithID("valid")).requireSuccess()
	for name, isValid := range map[string]bool{"key": true, "revoked-key": false} {
		publisher := c.startClient(server, "publish", "keyed", "--token", readReply(name))
		publisher.writeInput([]byte("x"))
		if isValid {
			publisher.requireSuccess()
		} else {
			publisher.requireFailure("token_revoked")
		}
	}
}

func (c testCluster) waitForMinRelease(node *localcluster.Node, release topology.Release) {
	waitUntil(c.t, fmt.Sprintf("node %s has min_release=%d", node.ID, release), func() bool {
		var status protocol.ClusterStatus
		_, body := c.sendRequest(node, http.MethodGet, "/v1/cluster")
		return json.Unmarshal(body, &status) == nil && status.MinRelease == int(release)
	})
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
