package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/faults"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// publishAcrossFault sends a clip to node over RTMP. A part of its second half follows each of faultSteps.
func (c testCluster) publishAcrossFault(node *localcluster.Node, faultSteps ...func()) (clip string) {
	return c.publishAcrossFaultWith(func() string { return c.Token }, node, faultSteps...)
}

// publishAcrossFaultWith calls issueToken only after it has encoded the clip.
func (c testCluster) publishAcrossFaultWith(issueToken func() string, node *localcluster.Node, faultSteps ...func()) (clip string) {
	clip = encodeClip(c.t, 20, h264Options+aacOptions+"-vf scale=32:32 -b:a 8k")
	data, command := readFile(c.t, clip), newFFmpegCommand("", "pipe:0", formatDirectURL(node, "rtmp", "news", issueToken()))
	encoder := startProcess(c.t, command)
	_, err := encoder.stdin.Write(data[:len(data)/2])
	require.NoError(c.t, err)
	c.waitForCommit(node, "news", 1)
	rest := data[len(data)/2:]
	for index, runStep := range faultSteps {
		runStep()
		_, err = encoder.stdin.Write(rest[index*len(rest)/len(faultSteps) : (index+1)*len(rest)/len(faultSteps)])
		require.NoError(c.t, err)
	}
	require.NoError(c.t, encoder.stdin.Close())
	encoder.requireSuccess()
	return clip
}

func TestStoppingNodeCommitsTheDirectInputThatItHasReceived(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.DrainTimeout = waitTimeout }
	})
	owner := cluster.Nodes[0]
	clip := cluster.publishAcrossFault(owner, func() {
		for _, peer := range cluster.Nodes[1:] {
			require.NoError(t, peer.Kill())
		}
	}, func() {
		waitUntil(t, "the session has lost its lease", func() bool { return cluster.sumMetric(cluster.Nodes[:1], "baton_publish_refusals_total") > 0 })
	})
	var termination errgroup.Group
	termination.Go(owner.Terminate)
	cluster.waitForLog(owner, "drain started")
	for _, peer := range cluster.Nodes[1:] {
		require.NoError(t, peer.Start())
	}
	cluster.waitForLog(owner, "drain has no publisher left")
	require.NoError(t, termination.Wait())
	cluster.startClient(cluster.Nodes[1:], "end", "news").requireSuccess()
	cluster.requireEqualFrames("news", clip)
}

// The commits would take about 20 s, and never stall.
func TestStoppingNodeSpoolsTheDirectInputThatCommitsSlowly(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.DrainTimeout = time.Second }
	})
	owner, clip := cluster.Nodes[0], encodeClip(t, 20, h264Options+aacOptions+"-b:v 3M -minrate 3M -maxrate 3M -bufsize 300k -nal-hrd cbr")
	limitLinks := func(bitsPerSecond float64) {
		for _, peer := range cluster.Nodes[1:] {
			require.NoError(t, peer.SetConditions(faults.Conditions{LinkBitsPerSecond: bitsPerSecond}))
		}
	}
	limitLinks(3_000_000)
	startProcess(t, newFFmpegCommand("", clip, formatDirectURL(owner, "rtmp", "news", cluster.Token))).requireSuccess()
	cluster.waitForCommit(owner, "news", 1)
	require.NoError(t, owner.Terminate())
	spools, err := os.ReadDir(filepath.Join(owner.DataDirectory, "direct-input"))
	require.NoError(t, err)
	require.NotEmpty(t, spools)
	limitLinks(0)
	cluster.startNode(owner)
	cluster.waitForLog(owner, "input of a disconnected direct encoder is committed")
	cluster.startClient(cluster.Nodes, "end", "news").requireSuccess()
	cluster.requireEqualFrames("news", clip)
}

func TestDirectInputOutlastsALongLossOfTheQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	clip := cluster.publishAcrossFault(cluster.Nodes[0], cluster.isolateEveryNode)
	cluster.waitForLog(cluster.Nodes[0], "direct encoder failed")
	cluster.isolateNodes()
	cluster.waitForLog(cluster.Nodes[0], "input of a disconnected direct encoder is committed")
	cluster.startClient(cluster.Nodes, "end", "news").requireSuccess()
	cluster.requireEqualFrames("news", clip)
}

func TestEndWaitsForTheDirectInputOfAPausedNode(t *testing.T) {
	t.Parallel()
	const pauseDuration = 5 * time.Second // It exceeds the timeout of a probe.
	cluster := startCluster(t, enableDirectIngest)
	clip := cluster.publishAcrossFault(cluster.Nodes[0], func() { require.NoError(t, cluster.Nodes[0].Pause()) })
	end := cluster.startClient(cluster.Nodes[1:], "end", "news")
	time.Sleep(pauseDuration)
	require.NoError(t, cluster.Nodes[0].Resume())
	end.requireSuccess()
	cluster.requireEqualFrames("news", clip)
}

func TestEndIsRefusedWhileANodeWithoutAQuorumHasDirectInput(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	owner, neighbor := cluster.Nodes[0], cluster.Nodes[1]
	var epochQuery string
	clip := cluster.publishAcrossFault(owner, func() {
		epochQuery = cluster.getEpochQuery("news")
		cluster.isolateEveryNode()
	})
	cluster.waitForLog(owner, "direct encoder failed")
	cluster.blockPairs(func(a, b *localcluster.Node) bool {
		return (a == owner) != (b == owner) && a != neighbor && b != neighbor
	})
	waitUntil(t, "the end is refused because of the input", func() bool {
		status, body := cluster.sendRequest(neighbor, http.MethodPost, "/v1/streams/news/end"+epochQuery)
		require.NotEqual(t, http.StatusNoContent, status)
		return strings.Contains(string(body), "is still being committed")
	})
	cluster.isolateNodes()
	cluster.startClient(cluster.Nodes, "end", "news").requireSuccess()
	cluster.requireEqualFrames("news", clip)
}

func TestDrainedMemberSendsItsPublishersAway(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, 4, h264Options+aacOptions)
	node := cluster.Nodes[0]
	encoder, publisher := cluster.startDirectEncoder(node, "rtmp", "news", cluster.Token, clip), dialRawEncoder(t, cluster, "sports", cluster.Token)
	publisher.commitPrefix()
	publisher.repeatFrame(&protocol.Heartbeat{})
	cluster.startClient(cluster.Nodes[1:], "cluster", "drain", string(node.ID), "--no-wait").requireSuccess()
	receiveFrame[*protocol.Drain](publisher)
	encoder.waitForExit()
	cluster.waitForLog(node, `"error":"draining`)

	cluster.startClient(cluster.Nodes[1:], "cluster", "undrain", string(node.ID), "--no-wait").requireSuccess()
	waitUntil(t, "the node admits an encoder", func() bool {
		return startProcess(t, newFFmpegCommand("", clip, formatDirectURL(node, "rtmp", "weather", cluster.Token))).waitForExit() == 0
	})
}
