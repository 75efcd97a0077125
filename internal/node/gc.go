package node

import (
	"os"
	"runtime/debug"
	"sync"
)

const (
	// gcPercent keeps a node with a large backlog within its memory.
	gcPercent = 50
	// BallastBytes adds gcPercent of itself to the allocation between two collections, so that a small
	// live heap is not collected many times a second. Its pages are never touched, and take no memory.
	BallastBytes = 64 << 20
)

var ballast []byte //nolint:unused // Only the collector reads it.

// configureGarbageCollector does nothing if the operator has set GOGC or GOMEMLIMIT. See journal/garbage-collection.md.
var configureGarbageCollector = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		ballast = make([]byte, BallastBytes)
		debug.SetGCPercent(gcPercent)
	}
})
