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
		Replacement: "case audited.Archived:\nfinish(s.archiveID)\ncase len(complete) == 0:",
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
		Name: "S7 scrub open segments", File: "core/repair/sweep.go", Test: "core/repair.TestCorruptionOfAnOpenSegmentIsRepairedWithoutAReader",
		Original:    "s.scrubOpenCopies(nil)",
		Replacement: "",
	},
	{
		Name: "S7 discard a scan once an unreachable node has run", File: "core/repair/conditions.go", Test: "core/repair.TestEraseCheckUsesNoScanFromBeforeTheLastRunOfTheNode",
		Original:    "s.invalidateScansWithoutNode(node.ID)",
		Replacement: "",
	},
	{
		Name: "S7 discard a scan after a partition", File: "core/repair/conditions.go", Test: "core/repair.TestCoordinatorThatWasCutOffRepairsTheSegmentsThatItMissed",
		Original:    "s.invalidateShardsWithLostReports(current)",
		Replacement: "",
	},
}
