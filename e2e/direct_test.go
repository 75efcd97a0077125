package e2e

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

func (c testCluster) waitForLog(node *localcluster.Node, expected string) {
	c.t.Helper()
	waitUntil(c.t, "the log contains "+expected, func() bool { return strings.Contains(string(readFile(c.t, node.LogFile)), expected) })
}

// endDirectStream ends stream once connectionCount of its connections have closed cleanly.
func (c testCluster) endDirectStream(stream string, connectionCount int) {
	c.t.Helper()
	waitUntil(c.t, "every connection has closed cleanly", func() bool {
		closedCount := 0
		for _, node := range c.Nodes {
			for line := range strings.Lines(string(readFile(c.t, node.LogFile))) {
				if strings.Contains(line, "direct encoder disconnected") && strings.Contains(line, `"stream":"`+stream+`"`) {
					closedCount++
				}
			}
		}
		return closedCount == connectionCount
	})
	c.waitForStream(c.Nodes[0], stream, func(status protocol.StreamStatus) bool { return status.State == protocol.StreamDisconnected })
	c.startClient(c.Nodes, "end", stream).requireSuccess()
}

// startDirectEncoder sends clip in a loop, and returns once node has committed some of it.
func (c testCluster) startDirectEncoder(node *localcluster.Node, scheme, stream, token, clip string) *process {
	c.t.Helper()
	encoder := startProcess(c.t, newFFmpegCommand("-re -stream_loop -1", clip, formatDirectURL(node, scheme, stream, token)))
	status := c.waitForStream(node, stream, func(status protocol.StreamStatus) bool {
		return status.State == protocol.StreamLive && status.Owner == string(node.ID)
	})
	c.waitForCommit(node, stream, int(status.CommittedOffset)+1)
	return encoder
}

func TestThirtyOneSecondDirectPublishesFormOneRecording(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	var clips []string
	for index := range 6 {
		clips = append(clips, encodeClip(t, 1, fmt.Sprint(h264Options, aacOptions, "-vf hue=h=", 60*index)))
	}
	for stream, variant := range map[string]struct {
		scheme, inputOptions, urlOptions string
		publishCount                     int
	}{
		"rtmp":         {"rtmp", "-re", "", 30},
		"rtmp-unpaced": {"rtmp", "", "", 30},
		// Each publish is shorter than its latency. ffmpeg takes 1 s to exit after SRT.
		"srt": {"srt", "-re", "&latency=3000000", 18},
	} {
		cluster.runSubtest(stream, func(t *testing.T, cluster testCluster) {
			clips := slices.Repeat(clips, variant.publishCount/len(clips))
			for index, clip := range clips {
				url := formatDirectURL(cluster.Nodes[index%len(cluster.Nodes)], variant.scheme, stream, cluster.Token)
				startProcess(t, newFFmpegCommand(variant.inputOptions, clip, url+variant.urlOptions)).requireSuccess()
			}
			cluster.endDirectStream(stream, len(clips))
			cluster.requireEqualFrames(stream, clips...)
			require.Equal(t, len(clips), cluster.requireValidMarks(stream))
		})
	}
}

func TestDirectIngest(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, 4, h264Options+aacOptions)
	for name, check := range map[string]func(cluster testCluster, scheme, stream, clip string){
		"gstreamer": checkDirectGStreamer, "flapping": checkFlappingEncoder, "contention": checkCompetingEncoders,
		"access": checkDirectAccess, "bad-input": checkDirectBadInput,
	} {
		for _, scheme := range []string{"rtmp", "srt"} {
			stream := name + "-" + scheme
			cluster.runSubtest(stream, func(_ *testing.T, cluster testCluster) { check(cluster, scheme, stream, clip) })
		}
	}
}

func checkDirectGStreamer(cluster testCluster, scheme, stream, _ string) {
	scope := []string{stream}
	for index := 0; scheme == "rtmp" && index < 20; index++ { // The token has about 3.7 KB.
		scope = append(scope, fmt.Sprintf("%0128d", index))
	}
	token, err := cluster.Keyring.IssueToken(scope, []auth.Action{auth.ActionPublish}, time.Now().Add(time.Hour))
	require.NoError(cluster.t, err)
	encoder, recording := startGStreamer(cluster.t, 3, formatDirectURL(cluster.Nodes[1], scheme, stream, token))
	encoder.requireSuccess()
	cluster.endDirectStream(stream, 1)
	cluster.requireEqualFrames(stream, recording)
}

// checkFlappingEncoder leaves each old connection open and silent, as a lost cellular link does.
func checkFlappingEncoder(cluster testCluster, scheme, stream, clip string) {
	for index := range 8 {
		cluster.startDirectEncoder(cluster.Nodes[index%3], scheme, stream, cluster.Token, clip).sendSignal(syscall.SIGSTOP)
	}
}

func checkCompetingEncoders(cluster testCluster, scheme, stream, clip string) {
	current := cluster.startDirectEncoder(cluster.Nodes[0], scheme, stream, cluster.Token, clip)
	for _, nodeIndex := range []int{1, 0, 1} {
		evicted := current
		current = cluster.startDirectEncoder(cluster.Nodes[nodeIndex], scheme, stream, cluster.Token, clip)
		evicted.waitForExit()
	}
	before := cluster.waitForCommit(cluster.Nodes[1], stream, 1)
	for range 2 {
		startProcess(cluster.t, newFFmpegCommand("-re -stream_loop -1", clip, formatDirectURL(cluster.Nodes[0], scheme, stream, cluster.Token))).waitForExit()
	}
	cluster.waitForLog(cluster.Nodes[0], `conflict: two encoders publish stream \"`+stream)
	require.Equal(cluster.t, before.Epoch, cluster.waitForCommit(cluster.Nodes[1], stream, int(before.CommittedOffset)+1).Epoch)

	current.sendSignal(syscall.SIGSTOP)
	cluster.startDirectEncoder(cluster.Nodes[0], scheme, stream, cluster.Token, clip)
}

func checkDirectAccess(cluster testCluster, scheme, stream, clip string) {
	t, node := cluster.t, cluster.Nodes[2]
	requireRefusal := func(encoder *process, code protocol.Code) {
		require.NotZero(t, encoder.waitForExit())
		if scheme == "rtmp" {
			encoder.requireEncoderFailure(string(code))
		}
		name := fmt.Sprintf(`"stream":%q,`, stream)
		if code == protocol.CodeInvalidToken || code == protocol.CodeForbidden {
			name = "" // Without a credential for it, the name may be one.
		}
		line := regexp.MustCompile(fmt.Sprintf(`"protocol":%q,"remote_address":"[^"]+",%s"error":"%s`, scheme, name, code))
		waitUntil(t, "the log matches "+line.String(), func() bool { return line.Match(readFile(t, node.LogFile)) })
	}
	for code, token := range map[protocol.Code]string{
		protocol.CodeInvalidToken: "",
		protocol.CodeForbidden:    issueStreamToken(t, cluster.Keyring, stream, auth.ActionRead, time.Hour),
		protocol.CodeTokenExpired: issueStreamToken(t, cluster.Keyring, stream, auth.ActionPublish, -time.Hour),
	} {
		requireRefusal(startFFmpeg(t, clip, formatDirectURL(node, scheme, stream, token)), code)
	}
	token := issueStreamToken(t, cluster.Keyring, stream, auth.ActionPublish, time.Hour)
	encoder := cluster.startDirectEncoder(node, scheme, stream, token, clip)
	cluster.startClient(cluster.Nodes, "token", "revoke", token).requireSuccess()
	requireRefusal(encoder, protocol.CodeTokenRevoked)
	require.NotContains(t, string(readFile(t, node.LogFile)), token)
}

func checkDirectBadInput(cluster testCluster, scheme, stream, clip string) {
	node := cluster.Nodes[0]
	encoder := startFFmpeg(cluster.t, clip, formatDirectURL(node, scheme, stream, cluster.Token))
	sendBadInputs(cluster.t, scheme, formatDirectURL(node, scheme, "other-"+stream, cluster.Token), func(expected string) { cluster.waitForLog(node, expected) })
	encoder.requireSuccess()
	cluster.endDirectStream(stream, 1)
	cluster.requireEqualFrames(stream, clip)
}

func TestDirectConnectionsSurviveALostLease(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, 12, h264Options+aacOptions)
	node, encoders := cluster.Nodes[0], map[string]*process{}
	for _, scheme := range []string{"rtmp", "srt"} {
		encoders[scheme] = startFFmpeg(t, clip, formatDirectURL(node, scheme, scheme, cluster.Token))
	}
	for stream := range encoders {
		cluster.waitForCommit(node, stream, 1)
	}
	cluster.isolateNodes(node)
	refused := startFFmpeg(t, clip, formatDirectURL(node, "rtmp", "refused", cluster.Token))
	for stream := range encoders {
		cluster.waitForStream(cluster.Nodes[1], stream, func(status protocol.StreamStatus) bool { return status.State == protocol.StreamDisconnected })
	}
	refused.requireEncoderFailure("no_quorum")
	cluster.isolateNodes()
	for stream, encoder := range encoders {
		encoder.requireSuccess()
		cluster.endDirectStream(stream, 1)
		cluster.requireEqualFrames(stream, clip)
		require.Equal(t, 1, cluster.requireValidMarks(stream))
	}
}

func TestDirectSessionRegainsItsLeaseOnAFullNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest, limitNodesToOneStream)
	node, clip := cluster.Nodes[0], encodeClip(t, 1, h264Options)
	cluster.startDirectEncoder(node, "rtmp", "direct", cluster.Token, clip)

	// A session that resumes on node exceeds its limit. It is idle, so it stays open without a quorum
	// unless a roll is under way.
	var target atomic.Pointer[localcluster.Node]
	target.Store(cluster.Nodes[1])
	dialTarget := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(target.Load().URL, "http://"))
	}
	idle, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(node), Token: cluster.Token, Dial: dialTarget}, "idle", client.PublisherOptions{})
	require.NoError(t, err)
	defer idle.Close()
	commitByte := func() {
		_, err := idle.Write([]byte{0})
		require.NoError(t, errors.Join(err, idle.Flush(t.Context())))
	}
	commitByte()
	require.NoError(t, target.Swap(node).Kill())
	commitByte()
	startFFmpeg(t, clip, formatDirectURL(node, "rtmp", "new", cluster.Token)).requireEncoderFailure("overloaded")

	countRefusals := func(code protocol.Code) float64 {
		return cluster.sumMetric(cluster.Nodes[:1], fmt.Sprintf("baton_publish_refusals_total{code=%q}", code))
	}
	before := cluster.waitForCommit(node, "direct", 1)
	cluster.isolateEveryNode()
	waitUntil(t, "the direct session has retried", func() bool { return countRefusals(protocol.CodeNoQuorum)+countRefusals(protocol.CodeOverloaded) >= 5 })
	require.Equal(t, 1, int(countRefusals(protocol.CodeOverloaded)), "only the new session may be refused as overloaded")
	cluster.isolateNodes()
	after := cluster.waitForStream(node, "direct", func(status protocol.StreamStatus) bool {
		return status.State == protocol.StreamLive && status.Epoch > before.Epoch
	})
	cluster.waitForCommit(node, "direct", int(after.CommittedOffset)+1)
}

func TestDirectRTMPSAndDrain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest, func(spec *localcluster.Spec) { spec.ClientTLS = true })
	node, clip, rawPath := cluster.Nodes[0], encodeClip(t, 1, h264Options+aacOptions), filepath.Join(t.TempDir(), "raw.ts")
	require.Contains(t, node.RTMPURL, "rtmps://")
	startFFmpeg(t, clip, formatDirectURL(node, "rtmp", "news", cluster.Token)).requireSuccess()
	cluster.endDirectStream("news", 1)
	require.NoError(t, os.WriteFile(rawPath, cluster.readStream(cluster.Nodes, "news"), 0o600))
	require.Equal(t, hashTracks(t, clip), hashTracks(t, rawPath))

	encoder := cluster.startDirectEncoder(node, "rtmp", "news", cluster.Token, clip)
	require.NoError(t, node.Terminate())
	encoder.requireEncoderFailure("draining")
}

// librtmp with GnuTLS fails if a TLS 1.3 session ticket precedes the RTMP handshake.
func TestRTMPSListenerSendsNoSessionTicket(t *testing.T) {
	t.Parallel()
	const rtmpVersion, handshakeBytes = 3, 1536
	cluster := startCluster(t, enableDirectIngest, func(spec *localcluster.Spec) { spec.ClientTLS = true })
	target, err := url.Parse(cluster.Nodes[0].RTMPURL)
	require.NoError(t, err)
	tlsConfig := cluster.TLS.Clone()
	tlsConfig.ServerName, tlsConfig.ClientSessionCache = target.Hostname(), tls.NewLRUClientSessionCache(1)
	conn, err := tls.Dial("tcp", target.Host, tlsConfig)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(append([]byte{rtmpVersion}, make([]byte, handshakeBytes)...))
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 1))
	require.NoError(t, err)
	_, hasTicket := tlsConfig.ClientSessionCache.Get(tlsConfig.ServerName)
	require.False(t, hasTicket)
}
