package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/protocol"
)

// copyWithSkips is copyStream for a read whose chunks may not be contiguous. It names each skip on standard error.
func copyWithSkips(command *cobra.Command, config client.Config, stream string, options client.ReaderOptions, format string) error {
	if format != "raw" {
		return fmt.Errorf("--format is %q, but --live and --live-log need raw", format)
	}
	if options.Live && !options.Follow {
		return errors.New("--live needs --follow")
	}
	options.OnStart = nil
	input, output := io.Pipe()
	defer input.Close()
	go func() {
		var end protocol.Offset
		for chunk, err := range listChunks(command.Context(), config, stream, options) {
			if err == nil && end != 0 && chunk.Offset != end {
				fmt.Fprintf(command.ErrOrStderr(), "discontinuity: skipped from offset %d to offset %d\n", end, chunk.Offset)
			}
			if err == nil {
				end = chunk.End()
				_, err = output.Write(chunk.Payload)
			}
			if err != nil {
				output.CloseWithError(err)
				return
			}
		}
		output.Close()
	}()
	_, err := copyOutput(command.Context(), command.OutOrStdout(), input)
	if err != nil {
		return fmt.Errorf("read stream %q: %w", stream, err)
	}
	return nil
}
