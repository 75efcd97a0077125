// Baton is a live video ingest service. This command runs its nodes, clients and tools.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful stop. A second one ends the process.
	context.AfterFunc(ctx, restoreSignals)
	log.SetOutput(diagnostics) // Libraries use it.
	root := newRootCommand()
	root.SetErr(diagnostics)
	err := root.ExecuteContext(ctx)
	exitCode := 0
	if err != nil {
		fmt.Fprintln(diagnostics, "baton:", addAdvice(err))
		exitCode = 1
	}
	diagnostics.Flush(diagnosticsTimeout)
	os.Exit(exitCode)
}

// surviveClosedPipes makes a write to a closed standard output or error fail instead of ending the
// process. The interrupt that starts a graceful stop also ends a tee. Child processes are not affected.
func surviveClosedPipes() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
