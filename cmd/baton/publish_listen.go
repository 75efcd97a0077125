package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/agent"
)

// lateInputTimeout limits the backlog that an encoder delivers for the export of a stopped publisher. It exceeds
// the time after which the listener disconnects an encoder without a backlog.
const lateInputTimeout = 5 * time.Second

// newListenSource opens the listener at once, so that a bad address fails before a session starts.
func newListenSource(listenURL string, output io.Writer) (publishSource, error) {
	listener, err := agent.Listen(listenURL)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	// Each packet passes through several goroutines. Waking another thread for each step costs about
	// 30% of the agent's CPU, and one stream needs no parallelism. See journal/media-ingest.md.
	runtime.GOMAXPROCS(1)
	report := func(format string, arguments ...any) { printLine(output, format, arguments...) }
	report("listening for an encoder on %s", listener.Addr())
	return func(ctx context.Context, publisher *client.Publisher) error {
		publisher.ExpectContinuousInput()
		var stoppedAt time.Time
		return agent.Serve(ctx, listener, func(chunk media.Chunk) error {
			if publisher.Err() != nil {
				stoppedAt = cmp.Or(stoppedAt, time.Now())
				if time.Since(stoppedAt) > lateInputTimeout {
					return publisher.Err()
				}
			}
			return publisher.WriteChunk(context.Background(), chunk.Payload, chunk.Timestamp, chunk.Flags)
		}, report)
	}, nil
}
