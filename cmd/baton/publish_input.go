package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/client/mpegts"
)

const (
	// inputBufferBytes makes large chunks of a file. A pipe yields whatever has arrived.
	inputBufferBytes = 256 << 10
	// inputEndTimeout lets an encoder that got the same interrupt write its last frames.
	inputEndTimeout = 2 * time.Second
	// pendingReadTimeout lets a read that has taken bytes return them after the publisher has stopped.
	pendingReadTimeout = 100 * time.Millisecond
	// maxDrainBytes after inputEndTimeout end an input that never makes the reader wait. They exceed the
	// largest pipe buffer plus the frames that an encoder holds.
	maxDrainBytes = 16 << 20
)

var errInputInterrupted = errors.New("interrupted before the end of the input")

// findInputFile returns the unread part of input, or nil unless that is a regular file.
func findInputFile(input io.Reader) *io.SectionReader {
	file, isFile := input.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	start, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil
	}
	return io.NewSectionReader(file, start, max(info.Size()-start, 0))
}

// newInputSource sends input unchanged, with keyframe marks where it is MPEG-TS.
func newInputSource(input io.Reader, diagnostics io.Writer) publishSource {
	return func(ctx context.Context, publisher *client.Publisher) error {
		writer := mpegts.NewWriter(publisher, mpegts.WriterOptions{OnWarning: func(text string) { fmt.Fprintln(diagnostics, "warning:", text) }})
		return cmp.Or(copyInput(ctx, writer, input), writer.Close())
	}
}

// copyInput is io.Copy that returns after ctx ends. From then on only the waits for input count toward
// inputEndTimeout, so a full buffer does not cut off an input that has ended. No portable call interrupts
// a read of standard input, so one begins only when it has bytes, and never after the return.
func copyInput(ctx context.Context, output io.Writer, input io.Reader) error {
	type readResult struct {
		count int
		err   error
	}
	buffer, results := make([]byte, inputBufferBytes), make(chan readResult, 1)
	var isDraining atomic.Bool
	defer context.AfterFunc(ctx, func() { time.AfterFunc(inputEndTimeout, func() { isDraining.Store(true) }) })()
	for remainingWait, drainedBytes := inputEndTimeout, 0; drainedBytes < maxDrainBytes; {
		if errors.Is(context.Cause(ctx), errPublisherStopped) {
			return errPublisherStopped
		}
		var isClaimed atomic.Bool // The first of the read and the return sets it.
		go func() {
			if !waitUntilReadable(input) || !isClaimed.Swap(true) {
				count, err := input.Read(buffer)
				results <- readResult{count, err}
			}
		}()
		var result readResult
		select {
		case result = <-results:
		case <-ctx.Done():
			if errors.Is(context.Cause(ctx), errPublisherStopped) {
				remainingWait = pendingReadTimeout
			}
			startedAt := time.Now()
			select {
			case result = <-results:
			case <-time.After(remainingWait):
				if !isClaimed.Swap(true) {
					return errInputInterrupted
				}
				result = <-results
			}
			remainingWait -= time.Since(startedAt)
		}
		_, err := output.Write(buffer[:result.count])
		if err != nil || errors.Is(result.err, io.EOF) {
			return err
		}
		if result.err != nil {
			return result.err
		}
		if isDraining.Load() {
			drainedBytes += result.count
		}
	}
	return errInputInterrupted
}
