package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/clienthooks"
	"github.com/covey-live/baton/internal/media/agent"
	"github.com/covey-live/baton/internal/testkit/synthetic"
)

var errPublisherStopped = errors.New("the publisher stopped")

// publishSource writes to publisher until its input or ctx ends.
type publishSource func(ctx context.Context, publisher *client.Publisher) error

type publishFlags struct {
	clientFlags
	options          client.PublisherOptions
	syntheticBitrate string
	listenURL        string
	bufferSize       string
	transport        string
	interfaceNames   []string
}

func newPublishCommand() *cobra.Command {
	var flags publishFlags
	command := &cobra.Command{
		Use:   "publish STREAM",
		Short: "Send standard input to a stream, reconnecting as needed",
		Long: `Send standard input to a stream as it arrives, reconnecting as needed. An existing
stream is appended to. At the end of the input the command waits until every byte is acked,
and ends the stream. Only then does it exit with status 0. Without a byte of input, it replaces
no publisher and ends nothing.

An interrupt or a hangup is the end of an input that has no end of its own. If standard input does
not end within 2 s of it, what was read is committed and the stream stays open. If an encoder is
still connected 2 s after its backlog has arrived, the stream is ended after what was read. The
exit status is 1 in both cases. A second interrupt stops waiting for acks.

A run with the spool directory of an unfinished one continues its session. If the input is the
same file, it skips the bytes that the session has. Any other input is appended after them.
The directory remembers its last finished file, so a repetition of that upload stores nothing.

Without a spool directory, any input but a file is kept in the user's state directory until it is
acked. An exit moves the rest to a file, and names it. After a crash, the next run for the stream
delivers the rest first if its broadcast is still open, and otherwise moves it to a file.
If the buffer is full, the input is paused. If an encoder of --listen then drops input, the
command says how much, and exits with status 1.

While the uplink is too slow for a live input, the command warns, and recommends a bitrate.`,
		Example: `  ffmpeg -re -i input.mp4 -c copy -f mpegts - | baton publish news
  baton publish news --listen rtmp://127.0.0.1:1935
  baton publish news --listen srt://127.0.0.1:9000 --interface wwan0 --interface wwan1
  baton publish test --synthetic 6Mbps
  baton publish news --spool-directory spool --token-file token.txt < recording.ts`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runPublish(command, arguments[0], &flags)
		},
	}
	flags.registerFlags(command)
	command.Flags().StringVar(&flags.syntheticBitrate, "synthetic", "", "generate the input at this `bitrate`, such as 6Mbps, until interrupted")
	command.Flags().StringVar(&flags.listenURL, "listen", "", "take the input from an encoder at this `URL`, rtmp://HOST:PORT or srt://HOST:PORT, until interrupted")
	command.MarkFlagsMutuallyExclusive("synthetic", "listen")
	command.Flags().StringArrayVar(&flags.interfaceNames, "interface", nil, "send through the network interface with this `name`; repeat the flag to bond several (default: the system's route)")
	command.Flags().StringVar(&flags.transport, "transport", string(client.TransportAuto), "use this `transport`: auto for QUIC where TCP falls behind, quic wherever UDP passes, or tcp")
	command.Flags().StringVar(&flags.options.SpoolDirectory, "spool-directory", "", "sync unacked bytes and the session to this `directory` before sending, to resume after any exit or a power loss")
	command.Flags().StringVar(&flags.bufferSize, "buffer-size", "", "hold at most this `size` of unacked bytes (default 4GiB, or 64MiB for a file without --spool-directory)")
	command.Flags().DurationVar(&flags.options.MaxBacklog, "max-backlog", 0, "pause the input while the backlog is older than this `duration`, so that an encoder with a dynamic bitrate adapts (default never)")
	command.Flags().BoolVar(&flags.options.LiveFirst, "live-first", false, "after an outage, send new video ahead of the backlog, for live readers; all other readers then wait longer")
	command.Flags().DurationVar(&flags.options.Timeout, "timeout", 0, "give up after this `duration` without progress (default never)")
	return command
}

func runPublish(command *cobra.Command, stream string, flags *publishFlags) error {
	surviveClosedPipes()
	inputContext, abortContext, stopWatching := watchPublishSignals(command.Context())
	defer stopWatching()
	config, err := flags.getConfig()
	if err != nil {
		return err
	}
	config.Transport = client.Transport(flags.transport)
	for _, name := range flags.interfaceNames {
		config.Interfaces = append(config.Interfaces, client.Interface{Name: name})
	}
	options, err := flags.getOptions(command.InOrStdin())
	if err != nil {
		return err
	}
	source, err := flags.selectSource(command)
	if err != nil {
		return err
	}
	options.OnWarning = func(text string) { printLine(command.ErrOrStderr(), "warning: %s", text) }
	publisher, err := client.NewPublisher(config, stream, options)
	if err != nil {
		return err
	}
	defer context.AfterFunc(inputContext, func() { reportInterrupt(command.ErrOrStderr(), publisher, options) })()
	reportRecovery(command.ErrOrStderr(), publisher.GetStatus())
	reported := make(chan struct{})
	go func() {
		defer close(reported)
		reportPublishProgress(command.ErrOrStderr(), publisher, options.IsLive)
	}()
	err = publishAndEnd(inputContext, abortContext, source, publisher)
	err = errors.Join(err, publisher.Close())
	<-reported
	status := publisher.GetStatus()
	if err != nil {
		return fmt.Errorf("publish stream %q (acked_offset=%d, unacked_bytes=%d): %w", stream, status.AckedOffset, status.UnackedBytes, err)
	}
	switch ackedSize := humanize.Bytes(uint64(status.AckedBytes)); {
	case status.LastResume != client.ResumeEvent{}:
		fmt.Fprintf(command.ErrOrStderr(), "ended %s at offset %d; %s acked\n", stream, status.AckedOffset, ackedSize)
	case status.AckedBytes > 0:
		fmt.Fprintf(command.ErrOrStderr(), "there was no input, so %s is not ended; %s of an earlier run acked\n", stream, ackedSize)
	default:
		fmt.Fprintf(command.ErrOrStderr(), "there was no input, so %s is unchanged\n", stream)
	}
	return nil
}

func (f *publishFlags) getOptions(input io.Reader) (client.PublisherOptions, error) {
	options := f.options
	if f.listenURL == "" && f.syntheticBitrate == "" {
		options.Input = findInputFile(input)
	}
	// Any input but a file may be live, and then loses what it cannot write.
	options.IsLive = options.Input == nil
	options.StateDirectory = filepath.Join(findStateDirectory(), "spools")
	clienthooks.AttachHooks(&options, clienthooks.Hooks{KeepsLateWrites: true})
	if f.bufferSize != "" {
		size, err := humanize.ParseBytes(f.bufferSize)
		if err != nil || int64(size) <= 0 {
			return options, fmt.Errorf("--buffer-size %q is not a positive size such as 500MB", f.bufferSize)
		}
		options.MaxBufferBytes = int64(size)
	}
	return options, nil
}

func (f *publishFlags) selectSource(command *cobra.Command) (publishSource, error) {
	if f.listenURL != "" {
		return newListenSource(f.listenURL, command.ErrOrStderr())
	}
	if f.syntheticBitrate == "" {
		return newInputSource(command.InOrStdin(), command.ErrOrStderr()), nil
	}
	profile, err := synthetic.ParseProfile(f.syntheticBitrate)
	return func(ctx context.Context, publisher *client.Publisher) error {
		return synthetic.Encoder{Profile: profile, StreamID: rand.Uint32()}.Run(ctx, time.Now(), math.MaxInt, publisher.WriteChunk)
	}, err
}

// publishAndEnd treats the end of ctx as the end of the input. If the input fails, it still
// commits what was read, but leaves the stream open for another publisher. The end of abortContext stops the publisher.
func publishAndEnd(ctx, abortContext context.Context, source publishSource, publisher *client.Publisher) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		<-publisher.Done()
		cancel(errPublisherStopped)
	}()
	defer context.AfterFunc(abortContext, func() { clienthooks.StopPublisher(publisher, context.Cause(abortContext)) })()
	err := source(ctx, publisher)
	switch {
	case publisher.Err() != nil:
		return publisher.Err()
	case errors.Is(err, agent.ErrEncoderConnected) || errors.Is(err, agent.ErrInputLost):
		return errors.Join(err, publisher.End(context.Background()))
	case err == nil || errors.Is(err, context.Cause(ctx)) || errors.Is(err, context.Canceled):
		return publisher.End(context.Background())
	default:
		return errors.Join(err, publisher.Flush(context.Background()))
	}
}
