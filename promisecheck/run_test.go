package main

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/mutation"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/promisecheck/cluster"
)

var runsMutants = flag.Bool("mutants", false, "run TestMutantsViolatePromises, which takes several minutes")

func TestMain(m *testing.M) {
	// The executables are built in the server's module.
	cluster.PanicOnError(os.Chdir(".."))
	testenv.RunMain(m)
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	testenv.RequireNetworkNamespaces(t)
	_, err := runAndCheck(options{executable: testenv.BuildBaton(t), duration: 25 * time.Second, streamCount: 8, injectsFaults: true})
	require.NoError(t, err)
}

// buildRelease builds a released commit from the repository's history.
func buildRelease(t *testing.T, commit string) (executable string) {
	if err := exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		t.Skipf("this test requires a clone with commit %s: %v", commit, err)
	}
	directory := t.TempDir()
	const script = `git archive "$1" | tar -x -C "$2" && go build -C "$2" -buildvcs=false ./cmd/baton`
	output, err := exec.Command("sh", "-c", script, "sh", commit, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "baton")
}

func TestPromisesHoldAcrossAnUpgradeAndARollback(t *testing.T) {
	t.Parallel()
	testenv.RequireNetworkNamespaces(t)
	_, err := runAndCheck(options{
		executable: testenv.BuildBaton(t), oldExecutable: buildRelease(t, "39bfb1f"), rollsBack: true, seed: 1, duration: 40 * time.Second, streamCount: 8,
	})
	require.NoError(t, err)
}

func TestMutantsViolatePromises(t *testing.T) {
	for name, expectedRule := range map[string]string{
		"L4 refuse a replaced session":           "replaced_session_never_resumes",
		"L4 refuse a stale attempt":              "highest_attempt_wins",
		"S2 W replicas":                          "stale_owner_acks_nothing",
		"S4 end is the highest length":           "chunk_never_changes",
		"K2 end the session":                     "reset_stops_publisher",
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
			directory, err := runAndCheck(options{executable: executable, seed: 1, duration: time.Minute, streamCount: 16, injectsFaults: true})
			require.ErrorContains(t, err, expectedRule)
			t.Log(err)
			require.NoError(t, os.RemoveAll(directory))
		})
	}
}
