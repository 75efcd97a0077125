package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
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
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/node/archive/localstore"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// TestGenerateFixture is for commit 39bfb1f. See README.md.
func TestGenerateFixture(t *testing.T) {
	directory := t.TempDir()
	saveAnswer := func(name string, data []byte) {
		require.NoError(t, provision.WriteFile(filepath.Join(directory, "answers", name), data))
	}
	store, err := localstore.Start(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer store.Close()
	receiver := httptest.NewServer(&webhookReceiver{}) // Without a secret it confirms no event.
	defer receiver.Close()
	startNodes := func(archive config.Archive) testCluster {
		return startCluster(t, withPromptRepair(func(settings *config.Node) {
			settings.Archive, settings.Storage = archive, config.Storage{MaxSegmentSize: 64 << 10, MaxSegmentAge: time.Hour}
			settings.Webhook.URL = receiver.URL
		}), func(spec *localcluster.Spec) { spec.Directory, spec.Sites = directory, spec.Sites[:3] })
	}
	store.Settings.SurvivesSiteLoss = true
	c := startNodes(store.Settings)
	startPublisher := func(stream string, offset, end int, flags ...string) *process {
		publisher := c.startClient(c.Nodes[:1], append([]string{"publish", stream}, flags...)...)
		for data := generateFixtureBytes(stream, end); offset < end; offset += 10_000 {
			publisher.writeInput(data[offset:][:10_000])
			c.waitForCommit(c.Nodes[0], stream, offset+10_000)
		}
		return publisher
	}
	startPublisher("archived", 0, 30_000).requireSuccess()
	waitUntil(t, "the local copies are deleted", func() bool { return c.sumMetric(c.Nodes, "baton_deleted_copies_total") == 3 })
	names, err := store.ListObjects(t.Context())
	require.NoError(t, err)
	require.Len(t, names, 1)
	bucket, err := minio.New(strings.TrimPrefix(store.Settings.Endpoint, "http://"), &minio.Options{Creds: credentials.NewStaticV4("baton", store.SecretKey, "")})
	require.NoError(t, err)
	require.NoError(t, bucket.FGetObject(t.Context(), store.Settings.Bucket, names[0], filepath.Join(directory, "bucket", names[0]), minio.GetObjectOptions{}))
	c.Close()

	c = startNodes(config.Archive{})
	saveKey := func(name string, arguments ...string) string {
		key := strings.TrimSpace(string(c.startClient(c.Nodes, append([]string{"key"}, arguments...)...).requireSuccess()))
		saveAnswer(name, []byte(key))
		return key
	}
	saveKey("reset-key", "get", "daily")
	key := saveKey("current-key", "reset", "daily")
	for index := range 20 {
		startPublisher("daily", index*10_000, (index+1)*10_000, "--token", key).requireSuccess()
	}
	startPublisher("sealed", 0, 100_000).requireSuccess()
	time.Sleep(2 * time.Second)
	saveAnswer("time-in-gap", []byte(time.Now().UTC().Format(time.RFC3339Nano)))
	time.Sleep(2 * time.Second)
	startPublisher("sealed", 100_000, 700_000).requireSuccess()
	startPublisher("deleted", 0, 20_000, "--token", saveKey("deleted-key", "get", "deleted")).requireSuccess()
	c.startClient(c.Nodes, "delete", "deleted").requireSuccess()
	for _, tokenID := range []string{"revoked-1", "revoked-2"} {
		require.NoError(t, client.Call(t.Context(), client.Config{Servers: []string{c.Nodes[0].URL}, Token: c.Token},
			http.MethodPost, "/v1/revocations", map[string]string{"id": tokenID, "expires_at": "2200-01-01T00:00:00Z"}, nil))
	}
	waitUntil(t, "events have moved to their log", func() bool { return c.sumMetric(c.Nodes, "baton_events_logged_total") > 0 })
	time.Sleep(25 * time.Second) // Descriptors and broadcasts move to their registers.
	startPublisher("open", 0, 90_000)
	spooled := startPublisher("spooled", 0, 20_000, "--spool-directory", filepath.Join(directory, "spool"))
	waitUntil(t, "every broadcast is listed", func() bool { return len(c.listBroadcasts()) == 25 })
	saveAnswer("broadcasts.json", c.startClient(c.Nodes, "list", "--json").requireSuccess())
	for _, node := range c.Nodes {
		require.NoError(t, node.Pause())
	}
	c.Close()
	spooled.writeInput(generateFixtureBytes("spooled", 5_000_000)[20_000:])
	time.Sleep(5 * time.Second) // The publisher drains the pipe.
	spooled.sendSignal(syscall.SIGKILL)
	spooled.waitForExit()
	arguments := []string{"--create", "--gzip", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "--file", os.Getenv("FIXTURE"), "--directory", directory, "answers", "bucket", "spool", config.SigningKeysFileName}
	for _, node := range c.Nodes {
		arguments = append(arguments, fmt.Sprintf("nodes/%s/data", node.ID))
	}
	startProcess(t, exec.Command("tar", arguments...)).requireSuccess()
}
