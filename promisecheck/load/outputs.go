package load

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/message"
	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/media"
)

const (
	rtmpPort, srtPort = "1935", "8890"
	// srtLatency is four times the longest round trip of a client.
	srtLatency = 240 * time.Millisecond
	// videoBytesPerSecond is approximate.
	videoBytesPerSecond = 250_000
)

// OutputSettings opens the listeners of RTMP and SRT.
const OutputSettings = `direct: {rtmp_listen: ":` + rtmpPort + `", srt_listen: ":` + srtPort + `"}`

// followOutput opens one reader after another until ctx ends. The last one may continue until readContext ends.
func (a *actor) followOutput(ctx, readContext context.Context, kind history.OutputKind) {
	for a.sleepUpTo(ctx, time.Second) {
		a.readOutput(readContext, a.pickNode(), kind)
	}
}

// readOutput reads for up to 40 s.
func (a *actor) readOutput(ctx context.Context, node *cluster.Node, kind history.OutputKind) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second+a.drawDuration(35*time.Second))
	defer cancel()
	output := &history.Output{Kind: kind, Nodes: []string{node.Name}, Interval: history.Interval{Start: a.History.Now()}}
	defer a.recordOutput(output)
	switch kind {
	case history.SRT:
		a.readSRT(ctx, node, output)
	case history.RTMP:
		a.readRTMP(ctx, node, output)
	case history.LiveRead:
		a.readVideoChunks(ctx, node, output, "follow=true&live=true")
	case history.HLS:
		a.playHLS(ctx, node, output)
	}
}

func (a *actor) recordOutput(output *history.Output) {
	output.End = a.History.Now()
	history.Append(a.History, &a.stream.Video.Outputs, output)
}

// readSRT stops at the first packet that SRT has not recovered within its latency.
func (a *actor) readSRT(ctx context.Context, node *cluster.Node, output *history.Output) {
	config := srt.DefaultConfig()
	config.StreamId, config.Latency = "read:"+a.stream.Name+":"+a.Cluster.Token, srtLatency
	var connection srt.Conn
	err := a.Cluster.ClientHost.Run(func() (err error) {
		connection, err = srt.DialWithContext(ctx, "srt", node.GetEndpoint(srtPort), config)
		return err
	})
	if err != nil {
		output.Message = err.Error()
		return
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	demuxer := a.newDemuxer(output)
	defer demuxer.Flush(false)
	var expectedNumber circular.Number
	for isFirst := true; ; isFirst = false {
		packet, err := connection.ReadPacket()
		if err != nil {
			output.IsComplete, output.Message = ctx.Err() == nil, fmt.Sprint(connection.CloseReason())
			return
		}
		number := packet.Header().PacketSequenceNumber
		if !isFirst && !number.Equals(expectedNumber) {
			output.Message = fmt.Sprintf("lost the packets from %d to %d", expectedNumber.Val(), number.Val())
			return
		}
		expectedNumber = number.Inc()
		recordFormatError(output, demuxer.AddBytes(packet.Data()))
	}
}

func (a *actor) readRTMP(ctx context.Context, node *cluster.Node, output *history.Output) {
	address := &url.URL{Scheme: "rtmp", Host: node.GetEndpoint(rtmpPort), Path: "/live/" + a.stream.Name, RawQuery: "token=" + a.Cluster.Token}
	client := &gortmplib.Client{URL: address, DialContext: a.Cluster.ClientHost.DialContext}
	err := client.Initialize(ctx)
	if err != nil {
		output.Message = err.Error()
		return
	}
	defer client.Close()
	defer context.AfterFunc(ctx, client.Close)()
	a.readMessages(ctx, client, output)
}

func (a *actor) readMessages(ctx context.Context, connection gortmplib.Conn, output *history.Output) {
	for {
		received, err := connection.Read()
		if err != nil {
			output.IsComplete, output.Message = ctx.Err() == nil, err.Error()
			return
		}
		switch tag := received.(type) {
		case *message.Video:
			if tag.Type == message.VideoTypeAU {
				sample := media.Sample{Payload: tag.AU, DecodeTime: tag.DTS.Milliseconds(), PresentationDelay: tag.PTSDelta.Milliseconds(), TimeScale: 1000}
				a.addFrames(output, sample.AppendFrames(nil)...)
			}
		case *message.Audio:
			if tag.AACType == message.AudioAACTypeAU {
				sample := media.Sample{IsAudio: true, Payload: tag.AU, DecodeTime: tag.DTS.Milliseconds(), TimeScale: 1000}
				a.addFrames(output, sample.AppendFrames(nil)...)
			}
		}
	}
}

// forwardVideo runs `baton forward` to an RTMP server of this process, until it exits or ctx ends.
func (a *actor) forwardVideo(ctx context.Context) {
	var listener net.Listener
	cluster.PanicOnError(a.Cluster.ClientHost.Run(func() (err error) {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
		return err
	}))
	var group sync.WaitGroup
	defer group.Wait()
	defer listener.Close()
	group.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			a.receiveForwardedVideo(ctx, connection)
		}
	})
	logPath := filepath.Join(a.Directory, a.stream.Name+".forward.log")
	arguments := []string{a.AgentExecutables[0], "forward", a.stream.Name, fmt.Sprintf("rtmp://%s/live/key", listener.Addr())}
	process := cluster.StartProcess(a.Cluster.ClientHost, arguments, a.buildClientEnvironment(), nil, logPath)
	defer context.AfterFunc(ctx, func() { process.Stop(syscall.SIGKILL) })()
	<-process.Exited
	if process.Error != nil {
		a.stream.Video.ForwardError = fmt.Sprintf("%v; see %s", process.Error, logPath)
	}
}

func (a *actor) receiveForwardedVideo(ctx context.Context, connection net.Conn) {
	defer connection.Close()
	output := &history.Output{Kind: history.Forward, Interval: history.Interval{Start: a.History.Now()}}
	defer a.recordOutput(output)
	server := &gortmplib.ServerConn{RW: connection}
	for _, step := range []func() error{server.Initialize, server.AcceptConn, server.AcceptAction} {
		recordFormatError(output, step())
		if output.FormatError != "" {
			return
		}
	}
	a.readMessages(ctx, server, output)
}

// downloadFiles requests recent ranges as MP4, each from two nodes. Some have no end, or one that the stream has not reached.
func (a *actor) downloadFiles(ctx context.Context) {
	for a.sleepUpTo(ctx, 2*time.Second) {
		committedOffset := a.getStatus(ctx).Reply.CommittedOffset
		if committedOffset == 0 {
			continue
		}
		request := history.Output{Kind: history.MP4, CommittedOffset: committedOffset, Offset: max(0, committedOffset-1-a.random.Int64N(15*videoBytesPerSecond))}
		if !a.drawChance(4) {
			request.EndOffset = request.Offset + 1 + a.random.Int64N(8*videoBytesPerSecond)
		}
		a.downloadFile(ctx, request)
		a.downloadFile(ctx, request)
	}
}

func (a *actor) downloadFile(ctx context.Context, output history.Output) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	node, suffix := a.pickNode(), fmt.Sprint("/data?format=mp4&offset=", output.Offset)
	if output.EndOffset != 0 {
		suffix += fmt.Sprint("&end_offset=", output.EndOffset)
	}
	output.Nodes, output.Start = []string{node.Name}, a.History.Now()
	defer a.recordOutput(&output)
	response := a.openOutput(ctx, a.Cluster.HTTPClient, node, &output, suffix)
	if response == nil {
		return
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return
	}
	frames, err := media.ParseFile(data)
	recordFormatError(&output, err)
	a.addFrames(&output, frames...)
	output.IsComplete, output.IsMarkedIncomplete = true, response.Header.Get("Baton-Incomplete") == "true"
	if response.Header.Get("Accept-Ranges") == "bytes" {
		a.recordFile(suffix, node, data)
	}
}

func (a *actor) recordFile(name string, node *cluster.Node, data []byte) {
	history.Append(a.History, &a.stream.Video.Files, history.File{Name: name, Node: node.Name, Checksum: history.ComputeChecksum(data)})
}
