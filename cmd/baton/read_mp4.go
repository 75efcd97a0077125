package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/protocol"
)

// copyMP4 converts on the client, whose two reads can each change nodes. As a raw read does, it writes
// what an incomplete range has, and then fails.
func copyMP4(ctx context.Context, output, diagnostics io.Writer, config client.Config, stream string, options client.ReaderOptions, isThumbnail bool) error {
	listRange := func(start, end protocol.Offset) mp4.Chunks {
		return listChunks(ctx, config, stream, client.ReaderOptions{Offset: start, Range: client.ReadRange{EndOffset: end}, Timeout: options.Timeout, OnDisconnect: options.OnDisconnect})
	}
	var incompleteErr error
	file, err := mp4.ScanFile(func(yield func(protocol.Chunk, error) bool) {
		for chunk, err := range listChunks(ctx, config, stream, options) {
			if protocol.GetCode(err) == protocol.CodeIncomplete {
				incompleteErr = err
			} else if !yield(chunk, err) {
				return
			}
		}
	}, func(offset protocol.Offset) mp4.Chunks { return listRange(offset, offset+1) }, nil, isThumbnail, func(int) error { return context.Cause(ctx) })
	if err == nil {
		defer file.Close()
		if tracks := file.Omitted.String(); tracks != "" {
			fmt.Fprintf(diagnostics, "warning: the MP4 file omits these tracks, which --format raw has: %s\n", tracks)
		}
		input, converted := io.Pipe()
		defer input.Close()
		go func() { converted.CloseWithError(file.Write(converted, listRange(file.Start, file.End))) }()
		_, err = copyOutput(ctx, output, input)
	}
	err = cmp.Or(err, incompleteErr)
	if err != nil {
		return fmt.Errorf("read stream %q as MP4: %w", stream, err)
	}
	return nil
}

func listChunks(ctx context.Context, config client.Config, stream string, options client.ReaderOptions) mp4.Chunks {
	return func(yield func(protocol.Chunk, error) bool) {
		reader, err := client.NewReader(config, stream, options)
		if err != nil {
			yield(protocol.Chunk{}, err)
			return
		}
		defer reader.Close()
		for {
			chunk, err := reader.ReadChunk(ctx)
			if errors.Is(err, io.EOF) || !yield(chunk, err) || err != nil {
				return
			}
		}
	}
}
