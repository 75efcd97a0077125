// Package e2e tests the baton binary as users run it: real processes, sockets and disks.
package e2e

import (
	"flag"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

// The tests mostly wait in real time, so two at a time would approach the timeout of `go test`.
// All clusters share one disk, however many cores there are.
const minParallelTests, maxParallelTests = 4, 16

// shortTests are all that -short runs, unless -run selects others.
var shortTests = []func(*testing.T){
	TestInterruptAppendEndAndStatus,
	TestNewerEncoderReplacesOlder,
	TestStreamRoutesOverHTTP,
	TestQUICPublisherMovesToItsStandbyOverQUIC,
	TestProcessRestartOfAReplicaAfterItsOwnerDiedBlocksNoStream,
	TestDirectRTMPSAndDrain,
	TestOutputsObeyTokensRevocationAndDeletion,
	TestSigningKeyRotation,
}

func TestMain(m *testing.M) {
	// The command line is parsed later, so -parallel overrides this.
	setFlag("test.parallel", strconv.Itoa(min(max(runtime.GOMAXPROCS(0), minParallelTests), maxParallelTests)))
	flag.Parse()
	if testing.Short() && flag.Lookup("test.run").Value.String() == "" {
		setFlag("test.run", formatTestPattern(shortTests))
	}
	testenv.RunMain(m)
}

func setFlag(name, value string) {
	err := flag.Set(name, value)
	if err != nil {
		panic(err)
	}
}

func formatTestPattern(tests []func(*testing.T)) string {
	var names []string
	for _, test := range tests {
		qualifiedName := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		names = append(names, qualifiedName[strings.LastIndex(qualifiedName, ".")+1:])
	}
	return "^(" + strings.Join(names, "|") + ")$"
}
