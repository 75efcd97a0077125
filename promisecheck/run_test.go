package main

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/mutation"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/promisecheck/cluster"
)

// maxMutantSeed limits the search for a violation. A seed does not fix the timing, so a run can miss
// the interleaving in which a mutant differs.
const maxMutantSeed = 4

var runsMutants = flag.Bool("mutants", false, "run TestMutantsViolatePromises, which takes several minutes")

func TestMain(m *testing.M) {
	// The executables are built in the server's module.
	cluster.PanicOnError(os.Chdir(".."))
	testenv.RunMain(m)
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	testenv.RequireNetworkNamespaces(t)
	for name, seed := range map[string]uint64{"five regions": 0, "three sites": 1} {
		t.Run(name, func(t *testing.T) {
			_, err := runAndCheck(options{executable: testenv.BuildBaton(t), seed: seed, duration: 25 * time.Second, streamCount: 8, injectsFaults: true})
			require.NoError(t, err)
		})
	}
}

func TestMutantsViolatePromises(t *testing.T) {
	for name, expectedRule := range map[string]string{
		"L4 refuse a replaced session":           "replaced_session_never_resumes",
		"L4 refuse a stale attempt":              "highest_attempt_wins",
		"S2 W replicas":                          "stale_owner_acks_nothing",
		"S4 end is the highest length":           "chunk_never_changes",
		"G2 fence the publisher":                 "reset_stops_publisher",
		"B3 only a confirmed event is delivered": "event_sequence_has_no_gap",
	} {
		t.Run(name, func(t *testing.T) {
			mutants := mutation.ListMutants()
			index := slices.IndexFunc(mutants, func(mutant mutation.Mutant) bool { return mutant.Name == name })
			require.NotEqual(t, -1, index, "no mutant has this name")
			if !*runsMutants {
				t.Skip("this test requires -mutants")
			}
			t.Parallel()
			executable := filepath.Join(t.TempDir(), "baton")
			require.NoError(t, mutants[index].BuildExecutable(t.Context(), executable))
			for seed := uint64(1); seed <= maxMutantSeed; seed++ {
				directory, err := runAndCheck(options{executable: executable, seed: seed, duration: time.Minute, streamCount: 16, injectsFaults: true})
				t.Logf("seed %d: %v", seed, err)
				require.NoError(t, os.RemoveAll(directory))
				if err != nil && strings.Contains(err.Error(), expectedRule) {
					return
				}
			}
			t.Errorf("no run violated %s", expectedRule)
		})
	}
}
