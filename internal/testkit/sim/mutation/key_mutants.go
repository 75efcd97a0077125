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
		Name: "K2 end the session", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestKeyResetFencesAPausedOwner",
		Original:    "next.Attributes.KeyGeneration < minGeneration { // K2",
		Replacement: "false { // K2",
	},
	{
		Name: "K2 keep a session with the new key", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestRepeatedKeyResetKeepsTheNewSession",
		Original:    "next.Attributes.KeyGeneration < minGeneration { // K2",
		Replacement: "true { // K2",
	},
	{
		Name: "K3 revoke the key", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestDeletionRevokesTheKey",
		Original:    "(stream, generation+1, func",
		Replacement: "(stream, generation, func",
	},
	{
		Name: "K3 a repeated request", File: "core/ingest/stream_key.go", Test: "testkit/sim.TestDeletionRevokesTheKey",
		Original:    "isRepeated { // K3",
		Replacement: "isRepeated && false { // K3",
	},
}
