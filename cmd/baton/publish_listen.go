package main

import (
	"context"
	"fmt"
	"io"
	"runtime"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/agent"
)

// newListenSource opens the listener at once, so that a bad address fails before a session starts.
func newListenSource(listenURL string, output io.Writer) (publishSource, error) {
	listener, err := agent.Listen(listenURL)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	// Each packet passes through several goroutines. Waking another thread for each step costs about
	// 30% of the agent's CPU, and one stream needs no parallelism. See journal/media-ingest.md.
	runtime.GOMAXPROCS(1)
	linePrefix := ""
	if isTerminal(output) {
		linePrefix = eraseTerminalLine
	}
	report := func(format string, arguments ...any) { fmt.Fprintf(output, linePrefix+format+"\n", arguments...) }
	report("listening for an encoder on %s", listener.Addr())
	return func(ctx context.Context, publisher *client.Publisher) error {
		publisher.ExpectContinuousInput()
		return agent.Serve(ctx, listener, func(chunk media.Chunk) error {
			return publisher.WriteChunk(context.Background(), chunk.Payload, chunk.Timestamp, chunk.Flags)
		}, report)
	}, nil
}
