//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// measureDiskUsage returns the allocated bytes of all data directories.
func (c testCluster) measureDiskUsage() (byteCount int) {
	for _, node := range c.Nodes {
		// du fails if a file is deleted during its walk, and still prints the total.
		output, _ := exec.Command(testenv.RequireProgram(c.t, "du"), "-sk", node.DataDirectory).Output()
		var kibibytes int
		_, err := fmt.Sscan(string(output), &kibibytes)
		require.NoError(c.t, err)
		byteCount += kibibytes << 10
	}
	return byteCount
}

func TestDeleteReturnsDiskSpace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withPromptRepair(func(*config.Node) {}))
	deleted, retained := generateRandomBytes(32<<20), generateRandomBytes(1<<20)
	c.publishBytes(c.Nodes[:1], "news", deleted)
	c.publishBytes(c.Nodes[:1], "sports", retained)
	usedBytes := c.measureDiskUsage()

	c.startClient(c.Nodes, "delete", "news").requireSuccess()
	c.startClient(c.Nodes, "read", "news").requireFailure("not_found")
	c.startClient(c.Nodes, "delete", "weather").requireFailure("not_found")
	waitUntil(t, "90% of the three copies is freed", func() bool { return usedBytes-c.measureDiskUsage() > 3*len(deleted)*9/10 })
	requireEqualBytes(t, retained, c.readStream(c.Nodes, "sports"))
}

func TestRetentionBySizeKeepsTheLatestBytes(t *testing.T) {
	t.Parallel()
	const maxStreamSize = 2 << 20
	c := startCluster(t, withPromptRepair(func(settings *config.Node) { settings.Retention.MaxStreamSize = maxStreamSize }))
	expired, retained := generateRandomBytes(3<<20), generateRandomBytes(maxStreamSize)
	c.publishBytes(c.Nodes, "news", expired)
	c.publishBytes(c.Nodes, "news", retained)
	c.waitForStream(c.Nodes[4], "news", func(status protocol.StreamStatus) bool { return int(status.StartOffset) == len(expired) })

	requireEqualBytes(t, retained, c.startClient(c.Nodes, "read", "news", "--offset", fmt.Sprint(len(expired))).requireSuccess())
	_, body := c.sendRequest(c.Nodes[4], http.MethodGet, "/v1/streams/news/data?offset=1")
	require.Contains(t, string(body), protocol.CodeOffsetTrimmed)
	require.Contains(t, string(body), fmt.Sprint(len(expired)))
}

func TestRetentionByAgeTrimsLiveAndEndedStreams(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withPromptRepair(func(settings *config.Node) {
		settings.Retention.MaxAge, settings.Storage.MaxSegmentAge = 2*time.Second, time.Second
	}))
	publisher := c.startClient(c.Nodes[:1], "publish", "news")
	publisher.writeInput(generateRandomBytes(1000))
	c.waitForStream(c.Nodes[4], "news", func(status protocol.StreamStatus) bool {
		return status.StartOffset == 1000 && hasPublisher(status)
	})
	publisher.writeInput(generateRandomBytes(1000))
	publisher.requireSuccess()
	c.waitForStream(c.Nodes[4], "news", func(status protocol.StreamStatus) bool { return status.StartOffset == 2000 })
}

func TestShortRetentionOfOneSiteDeletesNothing(t *testing.T) {
	t.Parallel()
	const streamCount = 30
	c := startCluster(t, withPromptRepair(func(settings *config.Node) { settings.Retention.MaxAge = 720 * time.Hour }))
	shortenRetention := func(node *localcluster.Node) {
		editConfiguration(t, node, func(settings *config.Node) { settings.Retention.MaxAge = time.Second })
		require.NoError(t, node.Terminate())
		c.startNode(node)
	}
	shortenRetention(c.Nodes[4])
	for index := range streamCount {
		c.publishBytes(c.Nodes[:1], fmt.Sprint("news", index), []byte("data"))
	}
	time.Sleep(6 * time.Second) // A slow machine can only hide a deletion.
	require.Zero(t, c.sumMetric(c.Nodes, "baton_retention_trimmed_bytes_total"))
	require.EqualValues(t, 1, c.sumMetric(c.Nodes[4:], "baton_deletion_restricted"))

	for _, node := range c.Nodes[:4] {
		shortenRetention(node)
	}
	for index := range streamCount {
		c.waitForStream(c.Nodes[0], fmt.Sprint("news", index), func(status protocol.StreamStatus) bool { return status.StartOffset > 0 })
	}
}
