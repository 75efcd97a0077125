package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/media/forward"
	"github.com/covey-live/baton/protocol"
)

// broadcastPollInterval is shorter than a GOP, so the first keyframe of the next broadcast is still its latest.
const broadcastPollInterval = 500 * time.Millisecond

func newForwardCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "forward STREAM URL...",
		Short: "Publish a broadcast to RTMP, RTMPS and SRT servers",
		Long: `Publish the current or next broadcast of a stream to other servers, until it ends.
The command reconnects to nodes and targets by itself, and no target delays another.`,
		Example: `  baton forward news rtmps://a.rtmps.youtube.com/live2/KEY
  baton forward news rtmp://studio.example.com/live/news 'srt://mixer.example.com:9000?streamid=news&latency=200'`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			targets, err := forward.ParseTargets(arguments[1:])
			if err != nil {
				return err
			}
			config, err := flags.getConfig()
			if err != nil {
				return err
			}
			surviveClosedPipes()
			report := func(text string) { fmt.Fprintln(command.ErrOrStderr(), text) }
			source := &broadcastSource{config: config, stream: arguments[0], report: report}
			source.reader, err = client.NewReader(config, source.stream, client.ReaderOptions{
				Follow: true, UsesLiveLog: true, OnDisconnect: newRetryReporter(command.ErrOrStderr(), true),
			})
			if err != nil {
				return err
			}
			return forward.Run(command.Context(), source, targets, report)
		},
	}
	flags.registerFlags(command)
	return command
}

// broadcastSource is a feed.Source for the open broadcast of a stream, or else the next one.
type broadcastSource struct {
	config     client.Config
	stream     string
	report     func(text string)
	reader     *client.Reader
	hasStarted bool
}

func (s *broadcastSource) ReadChunks(ctx context.Context) ([]protocol.Chunk, error) {
	if !s.hasStarted {
		s.waitForBroadcast(ctx)
		s.hasStarted = true
	}
	chunk, err := s.reader.ReadChunk(ctx)
	if err != nil {
		return nil, err
	}
	return []protocol.Chunk{chunk}, nil
}

// waitForBroadcast leaves a stream that does not exist, and a failure that is final, to the reader.
func (s *broadcastSource) waitForBroadcast(ctx context.Context) {
	for lastText := ""; ctx.Err() == nil; time.Sleep(broadcastPollInterval) {
		status, err := client.GetStreamStatus(ctx, s.config, s.stream)
		text := "waiting for the next broadcast"
		if protocol.GetCode(err).IsRetryable() {
			text = "retrying: " + err.Error()
		} else if err != nil || status.State != protocol.StreamEnded {
			return
		}
		if text != lastText && ctx.Err() == nil {
			lastText = text
			s.report(text)
		}
	}
}

func (s *broadcastSource) Close() { s.reader.Close() }
