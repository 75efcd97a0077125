package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// browserActions are what a scenario can request by name. The result is sent to the scenario.
type browserActions map[string]func() (string, error)

func newBrowserAction(action func() error) func() (string, error) {
	return func() (string, error) { return "", action() }
}

// runStatusScenario runs a scenario of browser/status_scenarios.js on the page of the last node.
func (c testCluster) runStatusScenario(name string, actions browserActions) {
	c.serveBrowserActions(c.startBrowserScript("status_scenarios.js", name), actions)
}

// serveBrowserActions performs the actions that browser requests, until it exits.
func (c testCluster) serveBrowserActions(browser *process, actions browserActions) {
	for index := 0; ; index++ {
		var lines []string
		waitUntil(c.t, "the scenario requests an action or is done", func() bool {
			hasExited := false
			select {
			case <-browser.exited:
				hasExited = true
			default:
			}
			lines = strings.Split(string(browser.stdout.getBytes()), "\n")
			return hasExited || len(lines) > index+1
		})
		if lines[index] == "" || lines[index] == "done" {
			browser.requireSuccess()
			return
		}
		require.Contains(c.t, actions, lines[index])
		result, err := actions[lines[index]]()
		require.NoError(c.t, err, lines[index])
		browser.writeInput([]byte(result + "\n"))
	}
}

// startFrames publishes "news" until the test ends. disconnect stops without ending the stream.
func (c testCluster) startFrames(chunks []protocol.Chunk, backlog time.Duration) (disconnect func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		c.t.Logf("the publisher stopped: %v", c.publishFrames(ctx, c.Nodes[:3], "news", chunks, backlog))
	})
	c.t.Cleanup(group.Wait)
	return cancel
}

func TestBrowserStatusPageOffersOtherNodesWhenItsNodeDies(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startLiveVideo()
	node := cluster.Nodes[4]
	cluster.runStatusScenario("killServingNode", browserActions{"pause": newBrowserAction(node.Pause), "resume": newBrowserAction(node.Resume), "kill": newBrowserAction(node.Kill)})
}

func TestBrowserStatusPageShowsALostQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startLiveVideo()
	cluster.runStatusScenario("loseQuorum", browserActions{
		"partition": func() (string, error) { cluster.isolateNodes(cluster.Nodes[3:]...); return "", nil },
		"heal":      func() (string, error) { cluster.isolateNodes(); return "", nil },
	})
}

func TestBrowserStatusPageExplainsTokenErrors(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startLiveVideo()
	cluster.runStatusScenario("useTokens", browserActions{"issue expiring token": func() (string, error) {
		return cluster.Keyring.IssueToken([]string{auth.AllStreams}, []auth.Action{auth.ActionRead}, time.Now().Add(12*time.Second))
	}})
}

func TestBrowserStatusPagePlayerFollowsTheStreamState(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var disconnect func()
	cluster.runStatusScenario("followStreamState", browserActions{
		"publish": func() (string, error) {
			disconnect = cluster.startFrames(encodeFrameChunks(t, "-t 90"), 11*time.Second)
			waitUntil(t, "the playlist has five segments", func() bool { return cluster.countListedSegments() >= 5 })
			return "", nil
		},
		"publish at width 320": func() (string, error) {
			cluster.startFrames(encodeFrameChunks(t, "-t 90 -s 320x180"), 0)
			return "", nil
		},
		"disconnect": func() (string, error) { disconnect(); return "", nil },
		"end":        cluster.newCommandAction("end", "news"),
		"delete":     cluster.newCommandAction("delete", "news"),
	})
}

func TestBrowserStatusPageExtendsAReplayWhenItsStreamEnds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startFrames(encodeFrameChunks(t, "-t 150 -s 160x90"), 15*time.Second)
	waitUntil(t, "the playlist has five segments", func() bool { return cluster.countListedSegments() >= 5 })
	countReplaySegments := func() int {
		_, playlist := cluster.sendRequest(cluster.Nodes[4], http.MethodGet, "/v1/streams/news/hls/replay.m3u8")
		return strings.Count(string(playlist), "#EXTINF")
	}
	cluster.runStatusScenario("replayAcrossTheEnd", browserActions{
		"wait for more segments": func() (string, error) {
			initialCount := countReplaySegments()
			waitUntil(t, "the replay has two more segments", func() bool { return countReplaySegments() >= initialCount+2 })
			return "", nil
		},
		"end": func() (string, error) {
			cluster.startClient(cluster.Nodes, "end", "news").requireSuccess()
			return "", nil
		},
	})
}

func TestBrowserStatusPageKeepsThePositionOfAReplay(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	disconnect := cluster.startFrames(encodeFrameChunks(t, "-t 150 -s 160x90"), 15*time.Second)
	waitUntil(t, "the playlist has five segments", func() bool { return cluster.countListedSegments() >= 5 })
	disconnect()
	cluster.waitForStream(cluster.Nodes[4], "news", func(status protocol.StreamStatus) bool { return status.State == protocol.StreamDisconnected })
	cluster.runStatusScenario("keepReplayPosition", browserActions{
		"end": func() (string, error) {
			cluster.startClient(cluster.Nodes, "end", "news").requireSuccess()
			return "", nil
		},
		"publish at width 320": func() (string, error) {
			cluster.startFrames(encodeFrameChunks(t, "-t 150 -g 25 -s 320x180"), 0)
			return "", nil
		},
	})
}

func TestBrowserStatusPageFindsAndExplainsAnyStream(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, size := range []string{"160x90", "320x180"} {
		require.NoError(t, cluster.publishFrames(t.Context(), cluster.Nodes, "Evening-News", encodeFrameChunks(t, "-t 30 -s "+size), time.Hour))
	}
	config := client.Config{Servers: localcluster.ListURLs(cluster.Nodes[0]), Token: cluster.Token}
	startPublisher := func(name string) *client.Publisher {
		publisher, err := client.NewPublisher(config, name, client.PublisherOptions{})
		require.NoError(t, err)
		t.Cleanup(func() { publisher.Close() })
		require.NoError(t, publisher.WriteChunk(t.Context(), []byte("data"), 0, 0))
		return publisher
	}
	for index := range 24 {
		startPublisher(fmt.Sprintf("camera-%02d", index))
	}
	disconnected := startPublisher("evening-sport")
	require.NoError(t, cmp.Or(disconnected.Flush(t.Context()), disconnected.Close()))

	limiter := rate.NewLimiter(30_000, 10_000)
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return throttledConn{conn, limiter}, err
	}
	_, err := startPublisher("late").Write(make([]byte, 10_000_000))
	require.NoError(t, err)
	cluster.runStatusScenario("supportACreator", nil)
}

func TestBrowserStatusPageReportsATrimmedReplay(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.Retention.MaxAge = 10 * time.Second }
	})
	require.NoError(t, cluster.publishFrames(t.Context(), cluster.Nodes, "news", encodeFrameChunks(t, "-t 30 -s 160x90"), time.Hour))
	cluster.waitForStream(cluster.Nodes[4], "news", func(status protocol.StreamStatus) bool { return status.StartOffset > 0 })
	cluster.runStatusScenario("replayTrimmedStream", nil)
}

func TestBrowserStatusPageSaysWhatRemainsOfAReplay(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	disconnect := cluster.startFrames(encodeFrameChunks(t, "-t 150 -s 160x90"), 15*time.Second)
	waitUntil(t, "the playlist has five segments", func() bool { return cluster.countListedSegments() >= 5 })
	disconnect()
	cluster.waitForStream(cluster.Nodes[4], "news", func(status protocol.StreamStatus) bool { return status.State == protocol.StreamDisconnected })
	cluster.runStatusScenario("trimPastAReplay", browserActions{"end": cluster.newCommandAction("end", "news")})
}

func (c testCluster) newCommandAction(arguments ...string) func() (string, error) {
	return func() (string, error) {
		c.startClient(c.Nodes, arguments...).requireSuccess()
		return "", nil
	}
}

func TestBrowserStatusPageKeepsItsSearchCurrent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(cluster.Nodes[0]), Token: cluster.Token}, "news-east", client.PublisherOptions{})
	require.NoError(t, err)
	require.NoError(t, cmp.Or(publisher.WriteChunk(t.Context(), []byte("data"), 0, 0), publisher.Flush(t.Context()), publisher.Close()))
	cluster.runStatusScenario("followSearchResults", browserActions{
		"end":    cluster.newCommandAction("end", "news-east"),
		"delete": cluster.newCommandAction("delete", "news-east"),
		"publish news-west": func() (string, error) {
			cluster.publishBytes(cluster.Nodes, "news-west", []byte("data"))
			return "", nil
		},
	})
}

func TestBrowserStatusPageTellsAStoppedEncoderFromAKilledOne(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDirectIngest)
	startFFmpeg(t, encodeClip(t, 1, h264Options+aacOptions), formatDirectURL(cluster.Nodes[0], "rtmp", "stopped", cluster.Token)).requireSuccess()
	killed := startFFmpeg(t, encodeClip(t, 120, h264Options+aacOptions), formatDirectURL(cluster.Nodes[0], "rtmp", "killed", cluster.Token))
	cluster.waitForCommit(cluster.Nodes[0], "killed", 1)
	killed.sendSignal(os.Kill)
	cluster.runStatusScenario("tellAStopFromAKill", nil)
}

func TestBrowserStatusPageJoinsAfterALongSegmentWithALowTarget(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startFrames(encodeFrameChunks(t, "-t 150 -s 160x90 -g 1000 -force_key_frames expr:gte(t,n_forced+3*gt(n_forced,2))"), 12*time.Second)
	waitUntil(t, "the playlist has eight segments", func() bool { return cluster.countListedSegments() >= 8 })
	cluster.runStatusScenario("joinAfterALongSegment", nil)
}

func (c testCluster) countListedSegments() int {
	_, playlist := c.sendRequest(c.Nodes[4], http.MethodGet, "/v1/streams/news/hls/index.m3u8")
	return strings.Count(string(playlist), "#EXTINF")
}

func TestBrowserStatusPagePlayerNamesTheCauseOfAnError(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.publishBytes(cluster.Nodes, "text", []byte("not video"))
	cluster.publishBytes(cluster.Nodes, "mpeg2", readFile(t, encodeClip(t, 10, "-map 0 -c:v mpeg2video")))
	cluster.publishBytes(cluster.Nodes, "h264", readFile(t, encodeClip(t, 10, h264Options+aacOptions)))
	cluster.runStatusScenario("explainPlayerErrors", nil)
}

func TestBrowserStatusPageReplaysOneWholeBroadcastAfterTheNextBegins(t *testing.T) {
	t.Parallel()
	for _, state := range []protocol.StreamState{protocol.StreamDisconnected, protocol.StreamEnded} {
		t.Run(string(state), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			endStream := func() { cluster.startClient(cluster.Nodes, "end", "news").requireSuccess() }
			disconnect := cluster.startFrames(encodeFrameChunks(t, "-t 150 -s 160x90"), 15*time.Second)
			waitUntil(t, "the playlist has five segments", func() bool { return cluster.countListedSegments() >= 5 })
			disconnect()
			if state == protocol.StreamEnded {
				endStream()
			}
			cluster.waitForStream(cluster.Nodes[4], "news", func(status protocol.StreamStatus) bool { return status.State == state })
			cluster.runStatusScenario("replayAcrossAMissedEnd", browserActions{"start the next broadcast": func() (string, error) {
				endStream()
				_, playlist := cluster.sendRequest(cluster.Nodes[4], http.MethodGet, "/v1/streams/news/hls/replay.m3u8")
				cluster.startFrames(encodeFrameChunks(t, "-t 150 -s 160x90"), 15*time.Second)
				cluster.waitForStream(cluster.Nodes[4], "news", func(status protocol.StreamStatus) bool { return status.BroadcastStartOffset > 0 })
				return fmt.Sprint(strings.Count(string(playlist), "#EXTINF")), nil
			}})
		})
	}
}

func TestBrowserStatusPageReplaysTheLatestBroadcast(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, size := range []string{"160x90", "320x180"} {
		require.NoError(t, cluster.publishFrames(t.Context(), cluster.Nodes, "news", encodeFrameChunks(t, "-t 30 -s "+size), time.Hour))
	}
	cluster.runStatusScenario("replayReusedName", nil)
}

func TestBrowserStatusPageSearchesAndPagesTheList(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var names []string
	for index := range 56 {
		names = append(names, fmt.Sprintf("camera-%02d-%s", index, []string{"even", "odd"}[index%2]))
	}
	names = append(names, strings.Repeat("w", 128))
	for _, name := range names {
		publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(cluster.Nodes[len(name)%3]), Token: cluster.Token}, name, client.PublisherOptions{})
		require.NoError(t, err)
		t.Cleanup(func() { publisher.Close() })
		require.NoError(t, publisher.WriteChunk(t.Context(), []byte("data"), 0, 0))
	}
	cluster.runStatusScenario("searchAndPageList", browserActions{"list names": func() (string, error) { return strings.Join(names, " "), nil }})
}

func TestBrowserStatusPageJoinsALiveStreamWithLongGOPs(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startFrames(encodeFrameChunks(t, "-t 150 -g 250 -s 160x90"), 45*time.Second)
	waitUntil(t, "the playlist has four segments", func() bool { return cluster.countListedSegments() >= 4 })
	cluster.runStatusScenario("joinLongGOPs", nil)
}

func TestBrowserStatusPageWaitsForTheSegmentsOfANewStream(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startFrames(encodeFrameChunks(t, "-t 150 -g 250 -s 160x90"), 0)
	cluster.runStatusScenario("joinNewStream", nil)
}

func TestBrowserStatusPageRequestsPlaybackBeforeThePlaylistLoads(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startFrames(encodeFrameChunks(t, "-t 150 -s 160x90"), 9*time.Second)
	cluster.runStatusScenario("joinLiveStream", nil)
}

func TestReadTokenAllowsOneStreamUntilItsParentIsRevoked(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.publishBytes(cluster.Nodes, "news", []byte("data"))
	code, body := cluster.sendRequest(cluster.Nodes[0], http.MethodPost, "/v1/streams/news/read-token")
	require.Equal(t, http.StatusOK, code)
	var reply struct{ Token string }
	require.NoError(t, json.Unmarshal(body, &reply))

	expected, err := cluster.Keyring.ParseToken(cluster.Token)
	require.NoError(t, err)
	expected.Streams, expected.Actions = []string{"news"}, []auth.Action{auth.ActionRead}
	claims, err := cluster.Keyring.ParseToken(reply.Token)
	require.NoError(t, err)
	require.NotEqual(t, expected.ID, claims.ID)
	expected.ID, expected.ParentIDs = claims.ID, []string{expected.ID}
	require.Equal(t, expected, claims)

	viewer := client.Config{Servers: localcluster.ListURLs(cluster.Nodes[0]), Token: reply.Token}
	getCode := func(method, path string) protocol.Code {
		return protocol.GetCode(client.Call(t.Context(), viewer, method, path, nil, new(any)))
	}
	require.Empty(t, getCode(http.MethodGet, "/v1/streams/news"))
	require.Equal(t, protocol.CodeForbidden, getCode(http.MethodPost, "/v1/streams/sports/read-token"))
	cluster.startClient(cluster.Nodes, "token", "revoke", cluster.Token).requireSuccess()
	waitUntil(t, "the read token is revoked", func() bool { return getCode(http.MethodGet, "/v1/streams/news") == protocol.CodeTokenRevoked })
}
