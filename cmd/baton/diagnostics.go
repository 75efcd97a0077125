package main

import (
	"io"
	"log/slog"
	"os"
	"time"

	"golang.org/x/term"

	"github.com/covey-live/baton/internal/logqueue"
)

// diagnosticsTimeout is how long a blocked standard error may delay an exit.
const diagnosticsTimeout = 2 * time.Second

// diagnostics is the standard error of every command, so that a reader that stalls stops no stream.
var diagnostics = logqueue.New(os.Stderr)

// newNodeLogger also makes the report of dropped messages a line of JSON.
func newNodeLogger(output io.Writer, level slog.Leveler) *slog.Logger {
	diagnostics.SetDropReporter(func(output io.Writer, droppedCount int) {
		slog.New(slog.NewJSONHandler(output, nil)).Warn("log messages were dropped while standard error was blocked", "dropped_count", droppedCount)
	})
	return slog.New(slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level}))
}

// findTerminal returns the file descriptor of output, if that is or writes to a terminal.
func findTerminal(output io.Writer) (descriptor int, found bool) {
	if queue, isQueue := output.(*logqueue.Queue); isQueue {
		output = queue.Unwrap()
	}
	file, isFile := output.(*os.File)
	if !isFile {
		return 0, false
	}
	return int(file.Fd()), term.IsTerminal(int(file.Fd()))
}

func isTerminal(output io.Writer) bool {
	_, found := findTerminal(output)
	return found
}
