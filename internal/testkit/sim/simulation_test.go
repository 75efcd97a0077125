package sim_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// shortSeedCount applies under -short, and is too few to reach every path.
const fixedSeedCount, shortSeedCount = 400, 20

func TestFixedSeedsKeepThePromises(t *testing.T) {
	reportFailure := func(err error) { assert.NoError(t, err) }
	if testing.Short() {
		sim.Soak(t.Context(), 0, shortSeedCount, reportFailure)
		return
	}
	result := sim.Soak(t.Context(), 0, fixedSeedCount, reportFailure)
	for _, path := range []string{
		"baton_tail_copies_total",
		"baton_rebuilt_tails_total",
		"baton_non_authoritative_fence_replies_total",
		"baton_fenced_writes_total",
		"baton_two_copy_segments_total",
		"baton_lease_expiries_total",
		"baton_lease_refusals_total",
		"baton_lease_superseded_replies_total",
		"baton_lease_catch_up_repeats_total",
		"baton_lease_handovers_total",
		"baton_lease_verified_restarts_total",
		"sim_delayed_tail_pages",
		"sim_recovered_unchosen_records",
		"sim_data_loss_in_another_site",
	} {
		require.Positive(t, result.Paths[path].SeedCount, "no seed reached %s", path)
	}
}

// These seeds corrupted a two-copy open segment before an outage, and a copy just after its verification.
func TestSeedsThatLostACorruptedChunkKeepThePromises(t *testing.T) {
	for _, seed := range []uint64{154676299372, 450934599074} {
		_, err := sim.Run(seed, nil)
		require.NoError(t, err)
	}
}

func TestRunIsAFunctionOfItsSeed(t *testing.T) {
	testenv.SkipSlowTest(t)
	for seed := range uint64(12) {
		var digests [2][]byte
		untraced, err := sim.Run(seed, nil)
		require.NoError(t, err)
		for index := range digests {
			trace := sha256.New()
			counters, err := sim.Run(seed, trace)
			require.NoError(t, err)
			require.Equal(t, untraced, counters, "seed %d", seed)
			digests[index] = trace.Sum(nil)
		}
		require.Equal(t, digests[0], digests[1], "seed %d", seed)
	}
}
