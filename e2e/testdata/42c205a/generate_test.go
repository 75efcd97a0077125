package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/archive/localstore"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/localcluster"
	"github.com/covey-live/baton/protocol"
)

// generateFixtureBytes must match the function in e2e/released_data_test.go.
func generateFixtureBytes(stream string, byteCount int) (data []byte) {
	for len(data) < byteCount {
		data = fmt.Appendf(data, "%-500s%499d\n", stream, len(data))
	}
	return data[:byteCount]
}

// TestGenerateFixture compiles only at commit 42c205a. See README.md.
func TestGenerateFixture(t *testing.T) {
	directory := t.TempDir()
	store, err := localstore.Start(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer store.Close()
	startNodes := func(archive config.Archive) testCluster {
		return startCluster(t, withPromptRepair(func(settings *config.Node) {
			settings.Archive, settings.Storage = archive, config.Storage{MaxSegmentSize: 64 << 10, MaxSegmentAge: time.Hour}
		}), func(spec *localcluster.Spec) {
			spec.Directory, spec.Sites, spec.Executable = directory, spec.Sites[:3], os.Getenv("BATON")
		})
	}
	store.Settings.SurvivesSiteLoss = true
	c := startNodes(store.Settings)
	startPublisher := func(stream string, data []byte, offset int, flags ...string) *process {
		publisher := startProcess(t, exec.Command(os.Getenv("BATON"), append([]string{"publish", stream, "--server", c.Nodes[0].URL, "--token", c.Token}, flags...)...))
		for ; offset < len(data); offset += 10_000 {
			publisher.writeInput(data[offset:][:10_000])
			c.waitForCommit(c.Nodes[0], stream, offset+10_000)
		}
		return publisher
	}
	startPublisher("archived", generateFixtureBytes("archived", 30_000), 0).requireSuccess()
	c.waitForStream(c.Nodes[0], "archived", func(status protocol.StreamStatus) bool {
		return status.Segments[0].IsArchived && len(status.Segments[0].Replicas) == 0
	})
	names, err := store.ListObjects(t.Context())
	require.NoError(t, err)
	require.Len(t, names, 1)
	bucket, err := minio.New(strings.TrimPrefix(store.Settings.Endpoint, "http://"), &minio.Options{Creds: credentials.NewStaticV4("baton", store.SecretKey, "")})
	require.NoError(t, err)
	require.NoError(t, bucket.FGetObject(t.Context(), store.Settings.Bucket, names[0], filepath.Join(directory, "bucket", names[0]), minio.GetObjectOptions{}))
	c.Close()

	c = startNodes(config.Archive{})
	startPublisher("sealed", generateFixtureBytes("sealed", 100_000), 0).requireSuccess()
	startPublisher("sealed", generateFixtureBytes("sealed", 700_000), 100_000).requireSuccess()
	startPublisher("deleted", generateFixtureBytes("deleted", 20_000), 0).requireSuccess()
	c.startClient(c.Nodes, "delete", "deleted").requireSuccess()
	for _, tokenID := range []string{"revoked-1", "revoked-2"} {
		require.NoError(t, client.Call(t.Context(), client.Config{Servers: []string{c.Nodes[0].URL}, Token: c.Token},
			http.MethodPost, "/v1/revocations", map[string]string{"id": tokenID, "expires_at": "2200-01-01T00:00:00Z"}, nil))
	}
	startPublisher("open", generateFixtureBytes("open", 90_000), 0)
	spooled := startPublisher("spooled", generateFixtureBytes("spooled", 20_000), 0, "--spool-directory", filepath.Join(directory, "spool"))
	for _, node := range c.Nodes {
		require.NoError(t, node.Pause())
	}
	c.Close()
	spooled.writeInput(generateFixtureBytes("spooled", 5_000_000)[20_000:])
	time.Sleep(5 * time.Second) // The publisher drains the pipe.
	spooled.sendSignal(syscall.SIGKILL)
	spooled.waitForExit()
	startProcess(t, exec.Command("tar", "--create", "--gzip", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "--file", os.Getenv("FIXTURE"), "--directory", directory,
		"bucket", "spool", "nodes/ams/1/data", "nodes/mil/1/data", "nodes/sto/1/data")).requireSuccess()
}
