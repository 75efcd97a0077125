package mutation

// repairMutants remove the evidence on which a copy is counted or deleted.
var repairMutants = []Mutant{
	{
		Name: "S7 no node would keep it", File: "core/cluster/settings/deletion.go", Test: "core/repair.TestSettingsOfOneNodeDeleteNothingThatTheOthersKeep",
		Original:    "known = known.intersect(*reply.Policy)",
		Replacement: "",
	},
	{
		Name: "S7 an archived segment names its store", File: "core/repair/policy.go", Test: "core/repair.TestSegmentThatOnlyAnotherStoreHasStaysInTheBacklog",
		Original:    "!slices.Contains(sealed.ArchiveIDs, archiveID)",
		Replacement: "false",
	},
	{
		Name: "S7 drop the last replicas only after a verification", File: "core/repair/archival.go", Test: "core/repair.TestSegmentsOfAnotherStoreAreUploadedBeforeTheirCopiesAreDropped",
		Original:    "case len(complete) == 0:",
		Replacement: "case audited.Archived:\nfinish(j.policy.archiveID)\ncase len(complete) == 0:",
	},
	{
		Name: "S7 delete a superseded copy only beside two others", File: "core/repair/collect.go", Test: "core/repair.TestDroppedCopyIsListedAgainIfTheOthersAreDamaged",
		Original:    "case completeCount < record.WriteQuorum:",
		Replacement: "case true:\ndone(nil)\ncase false:",
	},
	{
		Name: "S7 every endpoint has the object", File: "core/repair/archival.go", Test: "core/repair.TestCopiesStayUntilEveryEndpointHasTheObject",
		Original:    "err == nil && !reply.IsFound",
		Replacement: "false",
	},
	{
		Name: "S7 scrub open segments", File: "core/repair/service.go", Test: "core/repair.TestCorruptionOfAnOpenSegmentIsRepairedWithoutAReader",
		Original:    "s.scrubber.scrubOpenCopies(nil)",
		Replacement: "",
	},
	{
		Name: "S7 discard a scan once an unreachable node has run", File: "core/repair/conditions.go", Test: "core/repair.TestEraseCheckUsesNoScanFromBeforeTheLastRunOfTheNode",
		Original:    "m.coordinator.invalidateScansWithoutNode(node.ID)",
		Replacement: "",
	},
	{
		Name: "S7 discard a scan after a partition", File: "core/repair/conditions.go", Test: "core/repair.TestCoordinatorThatWasCutOffRepairsTheSegmentsThatItMissed",
		Original:    "m.coordinator.invalidateShardsWithLostReports(current)",
		Replacement: "",
	},
	{
		Name: "D1 a silent node is no evidence", File: "core/cluster/membership/loss_evidence.go", Test: "core/repair.TestSilentNodeMakesADeclarationNeedTheFlag",
		Original:    "case reply == nil:",
		Replacement: "case reply == nil:\nreturn nil\ncase false:",
	},
	{
		Name: "D1 known corruption counts", File: "core/repair/inventory.go", Test: "core/repair.TestKnownCorruptionMakesADeclarationNeedTheFlag",
		Original:    "if len(own.Damaged) > 0 {",
		Replacement: "if false {",
	},
	{
		Name: "D1 a last copy that a scan found counts", File: "core/cluster/membership/loss_evidence.go", Test: "core/repair.TestLossThatOnlyAScanFoundMakesADeclarationNeedTheFlag",
		Original:    "found.LastCopyCount > 0",
		Replacement: "false",
	},
	{
		Name: "D1 a last copy is read from its device", File: "core/repair/copy_check.go", Test: "core/repair.TestDeclarationReadsTheCopyThatWouldBecomeTheLast",
		Original:    "segment.Start, true,",
		Replacement: "segment.Start, false,",
	},
	{
		Name: "D1 a waiver covers only its kind", File: "core/cluster/membership/obstacle.go", Test: "core/cluster/membership.TestRefusalListsEveryObstacleThatIsNotWaived",
		Original:    "waiver.Kind == obstacle.Kind && ",
		Replacement: "",
	},
	{
		Name: "D2 a reboot needs an audit", File: "core/repair/inventory.go", Test: "core/repair.TestPeersDoNotConfirmARollbackOfTheLastSecond",
		Original:    "own.AuditedBaseBoot == own.node.Lease.GetBaseBoot()",
		Replacement: "own.AuditedBaseBoot != 0",
	},
	{
		Name: "D2 an unconfirmed digest stands for no fault", File: "core/repair/backlog.go", Test: "core/repair.TestAuditAwaitsACoordinatorThatHasNotHeardOfAnotherAudit",
		Original:    "first != full && !reply.HasSameDigest",
		Replacement: "false",
	},
	{
		Name: "D2 an audit awaits the catch-up", File: "core/repair/inventory.go", Test: "core/repair.TestAuditDoesNotConfirmADiskBeforeItsRegistersHaveCaughtUp",
		Original:    "own.node.Lease.GetStatus().IsCaughtUp\n",
		Replacement: "true\n",
	},
	{
		Name: "D2 the witness covers repair copies", File: "core/repair/copy.go", Test: "core/repair.TestWitnessDetectsARollbackOfARepairCopy",
		Original:    "c.env.Witness.SetChunkPosition(uint64(c.node.Chunks.GetPosition()))",
		Replacement: "",
	},
	{
		Name: "D3 salvage only without a complete copy", File: "core/repair/lost_node_probe.go", Test: "core/repair.TestSalvageReadsNoSegmentThatHasAnotherSource",
		Original:    "audited.lacksCompleteCopy() && ",
		Replacement: "",
	},
	{
		Name: "D3 contact no lost node without need", File: "core/repair/lost_node_probe.go", Test: "core/repair.TestDeclaredNodeIsNotContactedWhileAnotherCopyIsComplete",
		Original:    "hasUnrecoverable || probe.boot != 0",
		Replacement: "hasUnrecoverable || true",
	},
}
