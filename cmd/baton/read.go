package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/protocol"
)

// outputEndTimeout lets the last write finish after an interrupt, so that the reported offset is exact.
const outputEndTimeout = time.Second

func newReadCommand() *cobra.Command {
	var flags clientFlags
	var options client.ReaderOptions
	var format string
	command := &cobra.Command{
		Use:   "read STREAM",
		Short: "Write the committed bytes of a stream to standard output",
		Example: `  baton read news > recording.ts
  baton read news --follow --latest-keyframe | ffplay -
  baton read news --follow --live | ffplay -
  baton read news --start-time 2027-01-08T14:00:00Z --end-time 2027-01-08T14:00:30Z > clip.ts
  baton read news --start-time 90s --format mp4 > clip.mp4`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := flags.getConfig()
			if err != nil {
				return err
			}
			options.OnDisconnect = newRetryReporter(command.ErrOrStderr(), options.Follow)
			if command.Flags().Changed("end-offset") && options.Range.EndOffset == 0 {
				return errors.New("--end-offset is 0, expected at least 1")
			}
			options.OnStart = func(offset protocol.Offset) {
				options.Offset = offset
				if options.Range.StartsAtLatestKeyframe || !options.Range.StartTime.IsZero() {
					fmt.Fprintf(command.ErrOrStderr(), "start_offset=%d\n", offset)
					diagnostics.Flush(diagnosticsTimeout) // A script may need the offset before the first byte.
				}
			}
			switch {
			case options.Live || options.Range.LiveLog != 0:
				return copyWithSkips(command, config, arguments[0], options, format)
			case format == "raw":
				return copyStream(command.Context(), command.OutOrStdout(), command.ErrOrStderr(), config, arguments[0], &options)
			case format == "mp4" || format == "thumbnail":
				return copyMP4(command.Context(), command.OutOrStdout(), command.ErrOrStderr(), config, arguments[0], options, format == "thumbnail")
			default:
				return fmt.Errorf("--format is %q, expected raw, mp4 or thumbnail", format)
			}
		},
	}
	flags.registerFlags(command)
	command.Flags().Uint64Var((*uint64)(&options.Offset), "offset", 0, "first byte to read")
	command.Flags().BoolVar(&options.Range.StartsAtLatestKeyframe, "latest-keyframe", false, "start at the latest keyframe, and print its offset to standard error")
	command.Flags().Func("start-time", "start at the keyframe for this `time`, and print its offset to standard error", newTimeParser(&options.Range.StartTime))
	command.Flags().Uint64Var((*uint64)(&options.Range.EndOffset), "end-offset", 0, "first byte to omit")
	command.Flags().Func("end-time", "stop at this `time`", newTimeParser(&options.Range.EndTime))
	command.Flags().StringVar(&format, "format", "raw", "raw for the stored bytes, mp4 for a file that editors open, or thumbnail for an MP4 file of one keyframe")
	command.Flags().BoolVar(&options.Follow, "follow", false, "wait for the stream to start, and for new bytes until its broadcast ends")
	command.Flags().BoolVar(&options.Live, "live", false, "with --follow, stay with the newest video, and skip to a keyframe instead of falling behind")
	command.Flags().Uint64Var((*uint64)(&options.Range.LiveLog), "live-log", 0, "read what the live log with this `epoch` has beyond the stream; see baton status")
	command.Flags().DurationVar(&options.Timeout, "timeout", 0, "give up after this `duration` without progress (default never)")
	return command
}

func copyStream(ctx context.Context, output, warnings io.Writer, config client.Config, stream string, options *client.ReaderOptions) error {
	reader, err := client.NewReader(config, stream, *options)
	if err != nil {
		return err
	}
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { reader.Close() })()
	count, err := copyOutput(ctx, output, reader)
	if err == nil {
		if count == 0 && (!options.Range.StartTime.IsZero() || !options.Range.EndTime.IsZero()) {
			fmt.Fprintf(warnings, "warning: stream %q has no bytes in this range of times; 'baton list' has the times of its broadcasts\n", stream)
		}
		return nil
	}
	reader.Close() // It orders OnStart before the use of options.Offset.
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return fmt.Errorf("read stream %q at offset %d: %w", stream, uint64(options.Offset)+uint64(count), err)
}

// copyOutput is io.Copy for an input that fails once ctx has ended. No portable call interrupts a write to
// standard output, so one that is still blocked after outputEndTimeout is left to the exit of the process.
func copyOutput(ctx context.Context, output io.Writer, input io.Reader) (int64, error) {
	counter, copied := &countingWriter{output: output}, make(chan error, 1)
	go func() {
		_, err := io.Copy(counter, input)
		copied <- err
	}()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(outputEndTimeout, func() { copied <- context.Cause(ctx) }) })()
	err := <-copied
	return counter.byteCount.Load(), err
}

type countingWriter struct {
	output    io.Writer
	byteCount atomic.Int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.byteCount.Add(int64(count))
	return count, err
}

// newRetryReporter returns a function that says why a read waits, once for each change of cause.
func newRetryReporter(output io.Writer, isFollowing bool) func(error) {
	var reportedCode protocol.Code
	return func(err error) {
		code := protocol.GetCode(err)
		if code != reportedCode && (code.IsRetryable() || (isFollowing && code == protocol.CodeNotFound)) {
			fmt.Fprintf(output, "retrying: %v\n", addAdvice(err))
		}
		reportedCode = code
	}
}
