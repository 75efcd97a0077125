package load

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/media"
	"github.com/covey-live/baton/promisecheck/wire"
)

const (
	pictureInterval = time.Second * history.VideoFrameTicks / history.TicksPerSecond
	// outputEndTimeout is how long the readers of a video may take to reach its end.
	outputEndTimeout = 15 * time.Second
)

// runVideoStream publishes one broadcast until ctx ends, and reads it through every output. Each node then serves its last playlist.
func (l *Load) runVideoStream(ctx context.Context, name string, isLiveFirst bool) {
	a := &actor{Load: l, random: rand.New(rand.NewPCG(l.Seed, uint64(history.ComputeChecksum([]byte(name))))), isLiveFirst: isLiveFirst}
	a.stream = &history.Stream{Name: name, Video: &history.Video{IsLiveFirst: isLiveFirst}}
	l.History.Update(func() { l.History.Streams[name] = a.stream })

	readContext, stopReaders := context.WithCancel(context.Background())
	defer stopReaders()
	var group sync.WaitGroup
	for _, kind := range []history.OutputKind{history.SRT, history.SRT, history.RTMP, history.RTMP, history.LiveRead, history.HLS, history.HLS} {
		reader := a.fork()
		group.Go(func() { reader.followOutput(ctx, readContext, kind) })
	}
	others := a.startActors(ctx, (*actor).downloadFiles, (*actor).cutUplink)
	forwarder := a.fork()
	group.Go(func() { forwarder.forwardVideo(readContext) })
	for ctx.Err() == nil {
		a.publishVideoSession(ctx)
	}
	defer time.AfterFunc(outputEndTimeout, stopReaders).Stop()
	group.Wait()
	others.Wait()
	for _, node := range l.Cluster.Nodes {
		reader := a.fork()
		group.Go(func() { reader.readOutput(readContext, node, history.HLS) })
	}
	group.Wait()
}

// publishVideoSession kills its agent after up to a minute. If ctx ends first, the agent ends the stream.
func (a *actor) publishVideoSession(ctx context.Context) {
	video, host := a.stream.Video, a.Cluster.ClientHost
	arguments := []string{a.AgentExecutables[0], "publish", a.stream.Name, "--transport", []string{"auto", "quic", "tcp"}[a.random.IntN(3)]}
	if a.isLiveFirst {
		host, arguments = a.Cluster.UplinkHost, append(arguments, "--live-first")
	}
	session := &history.VideoSession{Interval: history.Interval{Start: a.History.Now()}, ContentSeed: a.random.Uint32() | 1}
	video.Sessions = append(video.Sessions, session)
	logPath := filepath.Join(a.Directory, a.stream.Name+".log")
	reader, writer, err := os.Pipe()
	cluster.PanicOnError(err)
	process := cluster.StartProcess(host, arguments, a.buildClientEnvironment(), reader, logPath)
	reader.Close()
	err = a.writeVideo(ctx, writer, session, 15*time.Second+a.drawDuration(45*time.Second))
	session.End = a.History.Now()
	if err == nil && ctx.Err() == nil {
		process.Stop(syscall.SIGKILL)
		writer.Close()
		return
	}
	writer.Close()
	defer time.AfterFunc(finishTimeout, func() { process.Stop(syscall.SIGKILL) }).Stop()
	<-process.Exited
	if process.Error != nil || err != nil {
		video.PublishError = fmt.Sprintf("exit error: %v, write error: %v; see %s", process.Error, err, logPath)
	}
}

// writeVideo writes in real time, and at least two keyframes. In half of the sessions, the timestamps wrap around.
func (a *actor) writeVideo(ctx context.Context, writer *os.File, session *history.VideoSession, duration time.Duration) error {
	startTicks := a.random.Int64N(history.TickModulus)
	if a.drawChance(2) {
		startTicks = history.TickModulus - a.random.Int64N(15*history.TicksPerSecond)
	}
	muxer, err := media.NewMuxer(session.ContentSeed, startTicks)
	cluster.PanicOnError(err)
	start := time.Now()
	for index := 0; index <= history.FramesPerKeyframe || ctx.Err() == nil && time.Since(start) < duration; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * pictureInterval)))
		data, err := muxer.MuxNextPicture()
		cluster.PanicOnError(err)
		session.WriteTimes = append(session.WriteTimes, a.History.Now())
		_, err = writer.Write(data)
		if err != nil {
			return err
		}
	}
	return nil
}

// cutUplink gives a live-first publisher a backlog.
func (a *actor) cutUplink(ctx context.Context) {
	if !a.isLiveFirst {
		return
	}
	defer a.Cluster.WidenUplink()
	for a.sleepUpTo(ctx, 40*time.Second) {
		video := a.stream.Video
		video.UplinkOutages = append(video.UplinkOutages, a.Cluster.CutUplink(3*time.Second+a.drawDuration(5*time.Second)))
	}
}

// ReadRecordings reads the frames of each video stream from nodes. It requires that Run has returned.
func (l *Load) ReadRecordings(nodes []*cluster.Node) {
	l.visitStreams(func(ctx context.Context, a *actor) {
		video := a.stream.Video
		for video != nil && (video.Recording == nil || !video.Recording.IsComplete) && a.sleepUpTo(ctx, 300*time.Millisecond) {
			video.Recording = &history.Output{}
			a.readVideoChunks(ctx, nodes[a.random.IntN(len(nodes))], video.Recording, "offset=0")
		}
	})
}

// readVideoChunks adds the frames of a read with format=chunks to output. Only a live read omits truncated frames.
func (a *actor) readVideoChunks(ctx context.Context, node *cluster.Node, output *history.Output, query string) {
	response := a.openOutput(ctx, a.Cluster.HTTPClient, node, output, "/data?format=chunks&"+query)
	if response == nil {
		return
	}
	defer response.Body.Close()
	demuxer, read := a.newDemuxer(output), &history.Read{}
	a.readChunks(response.Body, read, func(chunk wire.Frame) {
		if chunk.Header.Flags&wire.FlagDiscontinuity != 0 {
			demuxer.Flush(output.Kind != history.LiveRead)
		}
		recordFormatError(output, demuxer.AddBytes(chunk.Payload))
	})
	demuxer.Flush(false)
	output.IsComplete, output.Failure, output.FormatError = read.IsComplete, read.Failure, output.FormatError+read.FormatError
}

func (a *actor) newDemuxer(output *history.Output) *media.Demuxer {
	return &media.Demuxer{OnFrame: func(frame history.Frame) {
		if output.Kind != "" {
			frame.Offset, frame.EndOffset = 0, 0
		}
		a.addFrames(output, frame)
	}}
}

// addFrames omits the silence that fills the gaps between sessions.
func (a *actor) addFrames(output *history.Output, frames ...history.Frame) {
	for _, frame := range slices.DeleteFunc(frames, history.Frame.IsSilence) {
		frame.At = a.History.Now()
		output.Frames = append(output.Frames, frame)
	}
}

func recordFormatError(output *history.Output, err error) {
	if err != nil && output.FormatError == "" {
		output.FormatError = err.Error()
	}
}

// openOutput returns a reply with status 200 to a request below the stream's path, or else nil.
func (a *actor) openOutput(ctx context.Context, client *http.Client, node *cluster.Node, output *history.Output, suffix string) *http.Response {
	response, err := a.Cluster.OpenWithClient(ctx, client, node, http.MethodGet, "/v1/streams/"+a.stream.Name+suffix)
	if err != nil {
		return nil
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&output.Failure) // A truncated error is no reply.
		return nil
	}
	return response
}
