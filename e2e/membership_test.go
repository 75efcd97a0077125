package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/node/api"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// withSites gives the cluster one node per letter of initial and of added, 20 to 120 ms apart.
func withSites(initial, added string) func(*localcluster.Spec) {
	return func(spec *localcluster.Spec) {
		spec.Sites = nil
		for index, letter := range initial + added {
			spec.Sites = append(spec.Sites, localcluster.Site{Name: string(letter), NodeCount: 1, JoinsLater: index >= len(initial)})
		}
		spec.GetRoundTrip = func(a, b topology.Node) time.Duration {
			return time.Duration(1+(a.Site[0]+b.Site[0])%6) * 20 * time.Millisecond
		}
	}
}

func (c testCluster) startAddition(servers []*localcluster.Node, targets ...string) *process {
	arguments := []string{"cluster", "add", "--directory", c.Directory, "--topology", filepath.Join(c.Directory, localcluster.TopologyFileName)}
	return c.startClient(servers, append(arguments, targets...)...)
}

func (c testCluster) waitForMembership(node *localcluster.Node, isExpected func(membership.Progress) bool) {
	c.t.Helper()
	waitUntil(c.t, "the membership has the expected progress", func() bool {
		var progress membership.Progress
		code, body := c.sendRequest(node, http.MethodGet, api.MembershipPath)
		require.NoError(c.t, json.Unmarshal(body, &progress))
		return code == http.StatusOK && isExpected(progress)
	})
}

// startSessionChurn appends to several streams in short sessions, each through the next node. The
// result stops that, and checks every byte through the given servers.
func (c testCluster) startSessionChurn(streamCount int) (stopAndVerify func(servers []*localcluster.Node)) {
	running, stop := context.WithCancel(c.t.Context())
	published, maxDurations := make([][]byte, streamCount), make([]time.Duration, streamCount)
	urls := localcluster.ListURLs(c.Nodes...)
	var group errgroup.Group
	for index := range streamCount {
		group.Go(func() error {
			for first := index % len(urls); running.Err() == nil; first = (first + 1) % len(urls) {
				data, startedAt := generateRandomBytes(4096), time.Now()
				config := client.Config{Servers: slices.Concat(urls[first:], urls[:first]), Token: c.Token}
				err := publishSession(c.t.Context(), config, fmt.Sprint("churn-", index), data)
				if err != nil {
					return err
				}
				published[index], maxDurations[index] = append(published[index], data...), max(maxDurations[index], time.Since(startedAt))
				time.Sleep(300 * time.Millisecond)
			}
			return nil
		})
	}
	c.t.Cleanup(func() { _ = group.Wait() })
	return func(servers []*localcluster.Node) {
		stop()
		require.NoError(c.t, group.Wait())
		c.t.Log("longest time from a session's start to its ack:", slices.Max(maxDurations))
		for index, expected := range published {
			requireEqualBytes(c.t, expected, c.readStream(servers, fmt.Sprint("churn-", index)))
		}
	}
}

func publishSession(ctx context.Context, config client.Config, stream string, data []byte) error {
	publisher, err := client.NewPublisher(config, stream, client.PublisherOptions{Timeout: waitTimeout})
	if err != nil {
		return err
	}
	defer publisher.Close()
	_, err = publisher.Write(data)
	if err != nil {
		return err
	}
	return publisher.Flush(ctx)
}

func TestEverySiteIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abcde", "fghij"))
	original, added := c.Nodes[:5], c.Nodes[5:]
	archive := generateRandomBytes(1 << 20)
	c.publishBytes(original, "archive", archive)
	stopAndVerify := c.startSessionChurn(6)

	addition := c.startAddition(original, "f", "g", "h", "i", "j")
	waitUntil(t, "the command names the stopped nodes", func() bool { return strings.Contains(string(addition.stdout.getBytes()), "waiting for [") })
	require.NoError(t, original[0].Kill())
	for _, node := range added {
		require.NoError(t, node.Start())
	}
	t.Log(string(addition.requireSuccess()))
	c.startNode(original[0])

	c.startClient(original, "cluster", "remove", "a", "b", "c", "d", "e", "--no-wait").requireSuccess()
	require.NoError(t, added[0].Kill())
	c.startNode(added[0])
	c.startClient(added, "cluster", "remove", "a", "b", "c", "d", "e").requireSuccess()
	for _, node := range original {
		require.NoError(t, node.Kill())
	}

	stopAndVerify(added)
	requireEqualBytes(t, archive, c.readStream(added, "archive"))
}

func TestLostSiteIsDeclaredWithoutQuorumAndReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", "d"))
	survivors, data := c.Nodes[:2], generateRandomBytes(100_000)
	c.publishBytes(c.Nodes[2:3], "news", data)
	c.startClient(survivors, "cluster", "declare-lost", "c").requireFailure("is running")
	require.NoError(t, c.Nodes[2].Kill())
	require.NoError(t, c.Nodes[0].Kill())
	require.NoError(t, c.Nodes[0].RemoveWitness())
	require.NoError(t, c.Nodes[0].Start())
	c.startAddition(survivors, "d").requireFailure("no_quorum")
	waitUntil(t, "b/1 reaches a/1 and is not ready", func() bool {
		metrics, _ := c.Nodes[1].ReadMetrics(t.Context())
		return metrics["baton_unreachable_peers"] == 1 && metrics["baton_ready"] == 0
	})

	c.startClient(survivors, "cluster", "declare-lost", "c", "--no-wait").requireFailure("[obstacle unconfirmed:a/1")
	c.startClient(survivors, "cluster", "declare-lost", "c", "--accept-data-loss", "all").requireFailure(`obstacle "all"`)
	c.startClient(survivors, "cluster", "declare-lost", "c", "--no-wait", "--accept-data-loss", "unconfirmed,unread").requireSuccess()
	c.publishBytes(survivors, "news", data)
	require.Contains(t, string(c.startClient(survivors, "cluster", "status").requireSuccess()), "baton cluster add")
	c.startAddition(survivors, "c").requireFailure("new name")
	require.NoError(t, c.Nodes[3].Start())
	c.startAddition(survivors, "d").requireSuccess()
	requireEqualBytes(t, slices.Concat(data, data), c.readStream(c.Nodes[3:], "news"))
}

func (p *process) waitUntilRecorded(t *testing.T) {
	waitUntil(t, "the change is recorded", func() bool { return strings.Contains(string(p.stdout.getBytes()), "is recorded") })
}

func TestDeclarationOfASiteExcludesItsReplacement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", "d"), func(spec *localcluster.Spec) { spec.Sites[3].NodeCount = 2 })
	servers, lost, replacement := c.Nodes[:3], c.Nodes[3], c.Nodes[4]
	require.NoError(t, lost.Start())
	c.startAddition(servers, "d/1").requireSuccess()
	c.publishBytes(c.Nodes[3:4], "news", []byte("data"))
	require.NoError(t, lost.Kill())
	waitUntil(t, "no node reaches d/1", func() bool { return c.sumMetric(servers, "baton_unreachable_peers") == 3 })
	declaration := c.startClient(servers, "cluster", "declare-lost", "d")
	declaration.waitUntilRecorded(t)

	c.startAddition(servers, "d/2", "--no-wait").requireSuccess()
	require.Contains(t, string(c.startClient(servers, "cluster", "declare-lost", "d", "--no-wait").requireSuccess()), "d/2 was added after")
	c.startNode(replacement)
	declaration.requireSuccess()
	require.Regexp(t, `d/2 +active`, string(c.startClient(servers, "cluster", "status").requireSuccess()))
}

func TestSiteWithARemovedNodeIsUndrained(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abcd", ""), func(spec *localcluster.Spec) { spec.Sites[3].NodeCount = 2 })
	servers := c.Nodes[:3]
	c.startClient(servers, "cluster", "remove", "d/1").requireSuccess()
	c.startClient(servers, "cluster", "drain", "d").requireSuccess()
	c.startClient(servers, "cluster", "undrain", "d", "d/1").requireFailure("new name")
	c.startClient(servers, "cluster", "undrain", "d").requireSuccess()
	c.waitUntilReady(c.Nodes[4])
}

func TestDrainFailsAfterAnUndrain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", "d"))
	servers := c.Nodes[:2]
	c.startAddition(servers, "d", "--no-wait").requireSuccess()
	drain := c.startClient(servers, "cluster", "drain", "c")
	drain.waitUntilRecorded(t)
	c.startClient(servers, "cluster", "undrain", "c", "--no-wait").requireSuccess()
	drain.requireFailure("active again")
	c.startNode(c.Nodes[3])
}

func TestNodeIsRemovedThroughItself(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abcd", ""))
	require.Contains(t, string(c.startClient(c.Nodes[:1], "cluster", "remove", "a/1").requireSuccess()), "Removed.")
	require.Regexp(t, `a/1 +removed +0`, string(c.startClient(c.Nodes, "cluster", "status").requireSuccess()))
	c.startClient(c.Nodes[1:], "cluster", "drain", "b").requireFailure("would leave 2 active sites")
	c.publishBytes(c.Nodes, "news", []byte("data"))
}

func TestBadMembershipRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", ""))
	readToken, err := c.Keyring.IssueToken([]string{auth.AllStreams}, []auth.Action{auth.ActionRead}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	for _, test := range []struct{ token, action, body, expected string }{
		{readToken, "drain", `{"targets": ["a"]}`, "forbidden"},
		{c.Token, "rename", `{"targets": ["a"]}`, "not_found"},
		{c.Token, "drain", `{}`, "targets is empty"},
		{c.Token, "drain", `{"target": "a"}`, "unknown field"},
		{c.Token, "drain", `{"targets": ["z"]}`, "no node or site is named"},
		{c.Token, "add", `{}`, "nodes is empty"},
		{c.Token, "add", `{"nodes": [{"name": "../z"}]}`, "expected SITE/ID"},
		{c.Token, "add", `{"nodes": [{"name": "z/1"}]}`, "nodes[0]"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Nodes[0].URL+api.MembershipPath+"/"+test.action, strings.NewReader(test.body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+test.token)
		response, err := c.HTTPClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(t, err)
		require.Contains(t, string(body), test.expected)
	}
	c.startAddition(c.Nodes, "a", "--directory", t.TempDir()).requireFailure("'baton init' created")
	c.waitForMembership(c.Nodes[0], func(progress membership.Progress) bool { return progress.MapVersion == 1 })
}

func TestReadinessOfARemovedNodeNamesTheRemoval(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abcd", ""))
	c.startClient(c.Nodes[:3], "cluster", "remove", "d/1").requireSuccess()
	waitUntil(t, "/readyz of d/1 names the removal", func() bool {
		code, body := c.sendRequest(c.Nodes[3], http.MethodGet, "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, code)
		return strings.Contains(string(body), "removed")
	})
}
