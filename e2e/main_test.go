// Package e2e tests the baton binary as users run it: real processes, sockets and disks.
package e2e

import (
	"flag"
	"runtime"
	"strconv"
	"testing"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

// The tests mostly wait in real time, so two at a time would approach the timeout of `go test`.
// All clusters share one disk, however many cores there are.
const minParallelTests, maxParallelTests = 4, 16

func TestMain(m *testing.M) {
	// The command line is parsed later, so -parallel overrides this.
	err := flag.Set("test.parallel", strconv.Itoa(min(max(runtime.GOMAXPROCS(0), minParallelTests), maxParallelTests)))
	if err != nil {
		panic(err)
	}
	testenv.RunMain(m)
}
