package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/client/mpegts"
)

const (
	// inputBufferBytes makes large chunks of a file. A pipe yields whatever has arrived.
	inputBufferBytes = 256 << 10
	// inputEndTimeout lets an encoder that got the same interrupt write its last frames.
	inputEndTimeout = 2 * time.Second
)

// newInputSource sends input unchanged, with keyframe marks where it is MPEG-TS.
func newInputSource(input io.Reader, diagnostics io.Writer) publishSource {
	return func(ctx context.Context, publisher *client.Publisher) error {
		writer := mpegts.NewWriter(publisher, mpegts.WriterOptions{OnWarning: func(text string) { fmt.Fprintln(diagnostics, "warning:", text) }})
		return cmp.Or(copyInput(ctx, writer, input), writer.Close())
	}
}

// copyInput is io.Copy that returns after ctx ends. No portable call interrupts a read of standard
// input, so a pending one is left to the exit of the process.
func copyInput(ctx context.Context, output io.Writer, input io.Reader) error {
	type readResult struct {
		count int
		err   error
	}
	stopped := make(chan struct{})
	defer context.AfterFunc(ctx, func() {
		if !errors.Is(context.Cause(ctx), errPublisherStopped) {
			time.Sleep(inputEndTimeout)
		}
		close(stopped)
	})()
	buffer, results := make([]byte, inputBufferBytes), make(chan readResult, 1)
	for {
		go func() {
			count, err := input.Read(buffer)
			results <- readResult{count, err}
		}()
		select {
		case <-stopped:
			return errors.New("interrupted before the end of the input")
		case result := <-results:
			if _, err := output.Write(buffer[:result.count]); err != nil || errors.Is(result.err, io.EOF) {
				return err
			}
			if result.err != nil {
				return result.err
			}
		}
	}
}
