package mutation

const (
	replicaWitnessTest  = "testkit/sim.TestWitnessDetectsAReplicaThatLostData"
	acceptorWitnessTest = "testkit/sim.TestWitnessDetectsAnAcceptorThatLostData"
	staleWitnessTest    = "core/lease.TestWitnessThatMissedABootDoesNotReplaceCatchUp"
	earlierDiskTest     = "core/repair.TestEarlierDiskWithItsOwnWitnessIsNoEvidence"
)

// witnessMutants cover W1 to W3, and W5.
var witnessMutants = []Mutant{
	{
		Name: "W1 record each acknowledged end", File: "core/segment/replica.go", Test: replicaWitnessTest,
		Original:    "r.witnessSyncedEnd(segment)",
		Replacement: "if segment.witnessSlot == 0 { r.witnessSyncedEnd(segment) }",
	},
	{
		Name: "W1 record each register write", File: "core/lease/table.go", Test: acceptorWitnessTest,
		Original:    "t.env.Witness.SetRegisterVersion(version)",
		Replacement: "t.env.Witness.SetRegisterVersion(min(version, t.version.Boot+1))",
	},
	{
		Name: "W1 drop a boot with its slots", File: "core/witness/witness.go", Test: "core/witness.TestKillAfterAnyStoreNeverUnderstatesAnAcknowledgedEnd",
		Original:    "w.memory.Store(w.ringIndexes[0], 0)",
		Replacement: "",
	},
	{
		Name: "W2 the witness covers the named boot", File: "core/segment/fence_witness.go", Test: replicaWitnessTest,
		Original:    "return isKnown && storedEnd",
		Replacement: "return !isKnown || storedEnd",
	},
	{
		Name: "W2 the disk reaches the witnessed end", File: "core/segment/fence_witness.go", Test: replicaWitnessTest,
		Original:    "storedEnd >= acknowledgedEnd",
		Replacement: "storedEnd >= min(acknowledgedEnd, 1)",
	},
	{
		Name: "W2 a verified replica is authoritative", File: "core/segment/fence_witness.go", Test: "testkit/sim.TestProcessRestartWithADeadSiteBlocksNoSegment",
		Original:    "return isKnown && storedEnd",
		Replacement: "return false && isKnown && storedEnd",
		SeedCount:   200,
	},
	{
		Name: "W3 the store has the witnessed write", File: "core/lease/store_version.go", Test: acceptorWitnessTest,
		Original:    "witnessed-v.Boot <= v.Latest-v.Boot",
		Replacement: "witnessed-v.Boot <= 1<<32",
	},
	{
		Name: "W3 the write is of the same boot", File: "core/lease/store_version.go", Test: acceptorWitnessTest,
		Original:    "witnessed == v.Parent)",
		Replacement: "v.Boot != 0 && witnessed-v.Boot > 1<<32)",
	},
	{
		Name: "W3 caught up since the last unverified start", File: "core/lease/missed_boot.go", Test: acceptorWitnessTest,
		Original:    "return self.BaseBoot == s.table.version.BaseBoot",
		Replacement: "return s.table.version.Parent != 0",
	},
	{
		Name: "W5 a higher incarnation is a contradiction", File: "core/lease/catch_up.go", Test: earlierDiskTest,
		Original:    "s.checkIncarnation(self, highest)",
		Replacement: "",
	},
	{
		Name: "W5 a contradiction voids every verdict", File: "core/lease/missed_boot.go", Test: "auth/revocation.TestRolledBackCopyDoesNotCountWithAWitnessThatMissedABoot",
		Original:    "s.table.version.BaseBoot = s.table.version.Boot",
		Replacement: "",
	},
	{
		Name: "W5 no verdict before the peers have replied", File: "core/repair/inventory.go", Test: earlierDiskTest,
		Original:    "pendingCount == 0}",
		Replacement: "pendingCount >= 0}",
	},
	{
		Name: "W3 no higher incarnation", File: "core/lease/catch_up.go", Test: staleWitnessTest,
		Original:    "highest = max(highest, received.Incarnations[self.selfIndex])",
		Replacement: "if !s.isResumable(self) { highest = max(highest, received.Incarnations[self.selfIndex]) }",
	},
	{
		Name: "W3 ask a majority", File: "core/lease/catch_up.go", Test: staleWitnessTest,
		Original:    "(*source).hasReport)+1 >=",
		Replacement: "(*source).hasReport)+2 >=",
	},
}
