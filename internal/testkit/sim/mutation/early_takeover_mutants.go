package mutation

var earlyTakeoverMutants = []Mutant{
	{
		Name: "L8 the same session", File: "core/ingest/early_takeover.go", Test: "testkit/sim.TestOtherSessionDoesNotAttachToAnEarlyTakeover",
		Original:    "h.State.Session == early.State.Session && // L8",
		Replacement: "true && // L8",
	},
	{
		Name: "L8 the same key", File: "core/ingest/early_takeover.go", Test: "testkit/sim.TestHelloWithAnotherKeyDoesNotAttach",
		Original:    "h.Attributes.KeyGeneration == early.Attributes.KeyGeneration && // L8",
		Replacement: "true && // L8",
	},
	{
		Name: "L8 the same acked offset", File: "core/ingest/early_takeover.go", Test: "testkit/sim.TestHelloWithAHigherAckedOffsetDoesNotAttach",
		Original:    "h.AckedOffset == early.AckedOffset // L8",
		Replacement: "true // L8",
	},
	{
		Name: "L8 no Resume before the record is chosen", File: "core/ingest/early_takeover.go", Test: "testkit/sim.TestHelloAttachesToATakeoverInProgress",
		Original:    "if o.state.isTakingOver() {",
		Replacement: "if o.writer == nil {",
	},
	{
		Name: "L8 a retry has the later attempt", File: "core/ingest/early_takeover.go", Test: "testkit/sim.TestAttachedTakeoverRetriesWithTheAttemptOfItsHello",
		Original:    "o.takeover.claim.Attempt = hello.Attempt // L8",
		Replacement: "// L8",
	},
	{
		Name: "L8 the standby has lost the owner", File: "core/ingest/early_takeover.go", Test: "testkit/sim.TestSilenceOfOneSideStartsNoEarlyTakeover",
		Original:    "state == protocol.OwnerSilent &&",
		Replacement: "",
	},
	{
		Name: "L8 an unusual silence", File: "core/ingest/early_takeover.go", Test: "testkit/sim.TestOwnerThatHasJustReturnedFromASilenceGetsNoEarlyTakeover",
		Original:    "isConfirmed && isUnusual",
		Replacement: "isConfirmed",
	},
	{
		Name: "L8 a recent early Hello", File: "core/ingest/early_takeover.go", Test: "testkit/sim.TestSilenceOfOneSideStartsNoEarlyTakeover",
		Original:    "s.env.Now() < e.expiresAt",
		Replacement: "e.expiresAt != 0",
	},
}
