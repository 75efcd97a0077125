package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"runtime"

	"golang.org/x/term"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/config"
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
	if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		linePrefix = eraseTerminalLine
	}
	report := func(format string, arguments ...any) { fmt.Fprintf(output, linePrefix+format+"\n", arguments...) }
	report("listening for an encoder on %s", listener.Addr())
	if !config.IsLoopback(listener.Addr().String()) {
		report("warning: any host that reaches this address can publish without a token")
	}
	return func(ctx context.Context, publisher *client.Publisher) error {
		return agent.Serve(ctx, listener, newChunkWriter(publisher), report)
	}, nil
}

// newInputSource sends input unchanged, with keyframe marks where it is MPEG-TS.
func newInputSource(input io.Reader) publishSource {
	return func(ctx context.Context, publisher *client.Publisher) error {
		chunker := media.NewChunker(newChunkWriter(publisher))
		return cmp.Or(copyInput(ctx, flushingWriter{chunker}, input), chunker.Close())
	}
}

// newChunkWriter ignores an interrupt, so that everything read before it is sent.
func newChunkWriter(publisher *client.Publisher) func(media.Chunk) error {
	return func(chunk media.Chunk) error {
		return publisher.WriteChunk(context.Background(), chunk.Payload, chunk.Timestamp, chunk.Flags)
	}
}

// flushingWriter sends a frame without waiting for the start of the next.
type flushingWriter struct{ chunker *media.Chunker }

func (w flushingWriter) Write(data []byte) (int, error) {
	count, err := w.chunker.Write(data)
	return count, cmp.Or(err, w.chunker.Flush())
}
