package mutation

var keyMutants = []Mutant{
	{
		Name: "G1 a new session", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestRevokedKeyDoesNotDisturbThePublisher",
		Original:    "latest.Attributes.KeyGeneration) { // G1",
		Replacement: "latest.Attributes.KeyGeneration) && false { // G1",
	},
	{
		Name: "G1 the first takeover with a key", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestSessionCannotSwitchToARevokedKey",
		Original:    "generation == hello.State.KeyGeneration { // G1",
		Replacement: "generation > 0 { // G1",
	},
	{
		Name: "G1 wait for the check", File: "core/ingest/takeover.go", Test: "testkit/sim.TestTakeoverWaitsForTheKeyCheck",
		Original:    "t.isCheckingKey: // G1",
		Replacement: "false: // G1",
	},
	{
		Name: "G1 an unchecked key fences nothing", File: "core/ingest/owner.go", Test: "testkit/sim.TestRevokedKeyDoesNotDisturbThePublisher",
		Original:    "o.takeover.isCheckingKey { // G1",
		Replacement: "false { // G1",
	},
	{
		Name: "G2 fence the publisher", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestRecordListsWhyConnectionsEnded",
		Original:    "s.endSessionBelow(stream, generation, complete)",
		Replacement: "complete(nil)",
	},
	{
		Name: "G2 end the session", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestRecordListsWhyConnectionsEnded",
		Original:    "next.Attributes.KeyGeneration < minGeneration { //",
		Replacement: "false { //",
	},
	{
		Name: "G2 a repeated reset", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestRepeatedKeyResetKeepsTheNewSession",
		Original:    "lease.NewKeyResetClaim(minGeneration) // G2",
		Replacement: "lease.Claim{} // G2",
	},
	{
		Name: "G3 revoke the key", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestDeletionRevokesTheKey",
		Original:    "next.GetMinKeyGeneration(), s.chooseGenerationAfter(generation))",
		Replacement: "next.GetMinKeyGeneration(), generation)",
	},
	{
		Name: "G3 a repeated request", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestDeletionRevokesTheKey",
		Original:    "!isRepeated { // G3",
		Replacement: "!isRepeated || true { // G3",
	},
	{
		Name: "G3 finish an interrupted deletion", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestInterruptedDeletionRevokesTheKey",
		Original:    "snapshot.Record.GetMinKeyGeneration(): // G3",
		Replacement: "snapshot.Record.GetMinKeyGeneration() && false: // G3",
	},
	{
		Name: "G4 refuse a revoked key", File: "core/lease/claim.go", Test: "testkit/sim.TestInterruptedDeletionRevokesTheKey",
		Original:    "c.HasRevokedKey(stored): // G4",
		Replacement: "false: // G4",
	},
	{
		Name: "G5 start at the clock", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestKeyAfterLostRecordsRepeatsNoGeneration",
		Original:    "max(generation+1, uint64(max(s.getUnixMilliseconds(), 0)))",
		Replacement: "generation + 1",
	},
	{
		Name: "G5 keep a generation that suffices", File: "core/lease/key_generation.go", Test: "testkit/sim.TestRepeatedKeyResetKeepsTheNewSession",
		Original:    "Version >= minGeneration { // G5",
		Replacement: "Version >= next { // G5",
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
