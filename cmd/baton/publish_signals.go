package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/dustin/go-humanize"

	"github.com/covey-live/baton/client"
)

var errSecondInterrupt = errors.New("interrupted again before every byte was acked")

// watchPublishSignals returns a context that ends with ctx or at a hangup, and one that ends at the second
// interrupt. A third ends the process. A closed terminal sends several hangups, which count as no interrupt.
func watchPublishSignals(ctx context.Context) (inputContext, abortContext context.Context, stop func()) {
	inputContext, endInput := context.WithCancel(ctx)
	abortContext, abort := context.WithCancelCause(context.Background())
	hangups, interrupts, stopped := make(chan os.Signal, 1), make(chan os.Signal, 2), make(chan struct{})
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		signal.Notify(hangups, syscall.SIGHUP)
	}
	signal.Notify(interrupts, os.Interrupt, syscall.SIGTERM)
	go func() {
		defer signal.Stop(interrupts)
		for interruptCount := 0; interruptCount < 2; {
			select {
			case <-hangups:
				endInput()
			case <-interrupts:
				interruptCount++
			case <-stopped:
				return
			}
		}
		abort(errSecondInterrupt)
	}()
	return inputContext, abortContext, func() {
		close(stopped)
		endInput()
	}
}

// reportInterrupt says what the command waits for, if that may take long.
func reportInterrupt(output io.Writer, publisher *client.Publisher, options client.PublisherOptions) {
	status := publisher.GetStatus()
	if status.UnackedBytes == 0 || status.IsConnected && status.UnackedDuration < clearedBacklog {
		return
	}
	consequence := "moves them to a file"
	switch {
	case options.SpoolDirectory != "":
		consequence = "leaves them in the spool directory"
	case options.Input != nil:
		consequence = "leaves the upload incomplete"
	case status.DiskError != nil:
		consequence = "may discard them, because the disk has failed"
	}
	printLine(output, "stopping once %s are acked; a second interrupt %s", humanize.Bytes(uint64(status.UnackedBytes)), consequence)
}
