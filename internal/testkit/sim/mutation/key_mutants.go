package mutation

var keyMutants = []Mutant{
	{
		Name: "K1 a new session", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestRevokedKeyDoesNotDisturbThePublisher",
		Original:    "latest.Attributes.KeyGeneration) { // K1",
		Replacement: "latest.Attributes.KeyGeneration) && false { // K1",
	},
	{
		Name: "K1 the first takeover with a key", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestSessionCannotSwitchToARevokedKey",
		Original:    "generation == hello.State.KeyGeneration { // K1",
		Replacement: "generation > 0 { // K1",
	},
	{
		Name: "K1 wait for the check", File: "core/ingest/takeover.go", Test: "testkit/sim.TestTakeoverWaitsForTheKeyCheck",
		Original:    "t.isCheckingKey: // K1",
		Replacement: "false: // K1",
	},
	{
		Name: "K1 an unchecked key fences nothing", File: "core/ingest/owner.go", Test: "testkit/sim.TestRevokedKeyDoesNotDisturbThePublisher",
		Original:    "o.takeover.isCheckingKey { // K1",
		Replacement: "false { // K1",
	},
	{
		Name: "K2 fence the publisher", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestRecordListsWhyConnectionsEnded",
		Original:    "s.endSessionBelow(stream, generation, complete)",
		Replacement: "complete(nil)",
	},
	{
		Name: "K2 end the session", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestRecordListsWhyConnectionsEnded",
		Original:    "next.Attributes.KeyGeneration < minGeneration { //",
		Replacement: "false { //",
	},
	{
		Name: "K2 a repeated reset", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestRepeatedKeyResetKeepsTheNewSession",
		Original:    "lease.NewKeyResetClaim(minGeneration) // K2",
		Replacement: "lease.Claim{} // K2",
	},
	{
		Name: "K3 revoke the key", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestDeletionRevokesTheKey",
		Original:    "next.GetMinKeyGeneration(), s.chooseGenerationAfter(generation))",
		Replacement: "next.GetMinKeyGeneration(), generation)",
	},
	{
		Name: "K3 a repeated request", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestDeletionRevokesTheKey",
		Original:    "!isRepeated { // K3",
		Replacement: "!isRepeated || true { // K3",
	},
	{
		Name: "K3 finish an interrupted deletion", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestInterruptedDeletionRevokesTheKey",
		Original:    "snapshot.Record.GetMinKeyGeneration(): // K3",
		Replacement: "snapshot.Record.GetMinKeyGeneration() && false: // K3",
	},
	{
		Name: "K4 refuse a revoked key", File: "core/lease/claim.go", Test: "testkit/sim.TestInterruptedDeletionRevokesTheKey",
		Original:    "c.HasRevokedKey(stored): // K4",
		Replacement: "false: // K4",
	},
	{
		Name: "K5 start at the clock", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestKeyAfterLostRecordsRepeatsNoGeneration",
		Original:    "max(generation+1, uint64(max(s.getUnixMilliseconds(), 0)))",
		Replacement: "generation + 1",
	},
	{
		Name: "K5 keep a generation that suffices", File: "core/lease/key_generation.go", Test: "testkit/sim.TestRepeatedKeyResetKeepsTheNewSession",
		Original:    "Version >= minGeneration { // K5",
		Replacement: "Version >= next { // K5",
	},
	{
		Name: "L4 a deletion that took effect is no conflict", File: "core/ingest/seal_outcome.go", Test: "testkit/sim.TestDeletionThatTookEffectIsNoConflict",
		Original:    "chosen.DeletionEpoch >= rejected.revision.Epoch",
		Replacement: "false",
	},
	{
		Name: "L4 a lost end is no success", File: "core/ingest/seal_outcome.go", Test: "testkit/sim.TestRequestWhoseProposalWasLostIsAConflict",
		Original:    "rejected.end <= chosen.StartOffset",
		Replacement: "true",
	},
	{
		Name: "L4 an obsolete request fences nothing", File: "core/ingest/seal.go", Test: "testkit/sim.TestDelayedDeletionSparesALaterBroadcastAndItsKey",
		Original:    "claim.IsRefusedBy(snapshot.Record) { // L4",
		Replacement: "false { // L4",
	},
	{
		Name: "R1 confirm a revocation", File: "auth/revocation/revoke.go", Test: "auth/revocation.TestRevocationIsNotConfirmedWhileMostNodesCanMissIt",
		Original:    "u.confirmList(finish)",
		Replacement: "finish(nil)",
	},
	{
		Name: "R1 the same boot twice", File: "auth/revocation/confirmation.go", Test: "auth/revocation.TestReplyOfAnEarlierBootConfirmsNothing",
		Original:    "previous.boots[node] == poll.boots[node]",
		Replacement: "true",
	},
	{
		Name: "R2 only a verified copy counts", File: "auth/revocation/freshness.go", Test: "auth/revocation.TestRolledBackCopyDoesNotCount",
		Original:    "reply.VerifiedGeneration >= generation",
		Replacement: "true",
	},
	{
		Name: "R2 verified at every start since", File: "core/lease/verified_copy.go", Test: "auth/revocation.TestRolledBackCopyDoesNotCount",
		Original:    "s.local.Copy.BaseBoot != s.table.version.BaseBoot",
		Replacement: "false",
	},
	{
		Name: "R3 an unverified copy expires", File: "auth/revocation/freshness.go", Test: "auth/revocation.TestPartitionedNodesStopAcceptingTokens",
		Original:    "s.verifier.SetStale(true)",
		Replacement: "",
	},
}
