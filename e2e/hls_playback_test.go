package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/client/mpegts"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// playback is the Playback of browser/hls_playback.js.
type playback struct {
	Path              string  `json:"path"`
	DelayMilliseconds int     `json:"delay"`
	Rate              float64 `json:"rate"`
	Seconds           float64 `json:"seconds"`
	Position          float64 `json:"position"`
}

func (c testCluster) requirePlaybacks(playbacks []playback) {
	argument, err := json.Marshal(playbacks)
	require.NoError(c.t, err)
	c.startBrowserScript("hls_playback.js", string(argument)).requireSuccess()
}

// publishMPEGTS follows ExamplePublisher of package client.
func (c testCluster) publishMPEGTS(stream string, input io.Reader) error {
	publisher, err := client.NewPublisher(client.Config{Servers: localcluster.ListURLs(c.Nodes[:3]...), Token: c.Token}, stream, client.PublisherOptions{})
	if err != nil {
		return err
	}
	defer publisher.Close()
	writer := mpegts.NewWriter(publisher, mpegts.WriterOptions{OnWarning: func(text string) { c.t.Logf("stream %s: %s", stream, text) }})
	_, err = io.Copy(writer, input)
	return cmp.Or(err, writer.Close(), publisher.End(c.t.Context()))
}

func TestBrowserPlaysEverySampleFromItsStartAndItsLastSegment(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var playbacks []playback
	var publishers errgroup.Group
	for name, sample := range mediatest.Samples {
		if !sample.PlaysInBrowser {
			continue
		}
		input, path, delay := sample.Encode(t), name+"/hls/replay.m3u8", 100*len(playbacks)
		publishers.Go(func() error { return cluster.publishMPEGTS(name, bytes.NewReader(input)) })
		playbacks = append(playbacks, playback{path, delay, 4, sample.Seconds - 0.5, -1})
		if !sample.HasRecoveryPoints {
			playbacks = append(playbacks, playback{path, delay, 4, 0.5, sample.Seconds - 1})
		}
	}
	playbacks = append(playbacks, playback{"video-pauses-in-gop/hls/replay.m3u8", 0, 4, 10, 11}) // It joins during the pause.
	require.NoError(t, publishers.Wait())
	cluster.requirePlaybacks(playbacks)
}

// The joins are spread over one keyframe interval.
func TestBrowserJoinsALiveStreamWithLongGOPsFiftyTimes(t *testing.T) {
	t.Parallel()
	const joinCount, secondCount, backlogSeconds = 50, 100, 35
	cluster, clip := startCluster(t), readFile(t, encodeClip(t, secondCount, h264Options+aacOptions+"-g 250 -s 160x90"))
	input, output := io.Pipe()
	bytesPerSecond, stopped := len(clip)/secondCount/188*188, make(chan error)
	go func() { stopped <- cluster.publishMPEGTS("news", input) }()
	go func() {
		_, err := output.Write(clip[:backlogSeconds*bytesPerSecond])
		for part := range slices.Chunk(clip[backlogSeconds*bytesPerSecond:], bytesPerSecond/10/188*188) {
			if err == nil {
				time.Sleep(100 * time.Millisecond)
				_, err = output.Write(part)
			}
		}
	}()
	defer func() { require.NoError(t, cmp.Or(output.Close(), <-stopped)) }()
	cluster.waitForCommit(cluster.Nodes[4], "news", backlogSeconds*bytesPerSecond)
	var playbacks []playback
	for index := range joinCount {
		playbacks = append(playbacks, playback{"news/hls/index.m3u8", 200 * index, 1, 2, -1})
	}
	cluster.requirePlaybacks(playbacks)
}
