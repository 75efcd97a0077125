//go:build unix

package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/node/archive"
	"github.com/covey-live/baton/internal/node/archive/localstore"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// generateFixtureBytes returns the content of a stream in testdata/42c205a.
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
