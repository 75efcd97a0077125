package mutation

// broadcastMutants cover B1 to B4.
var broadcastMutants = []Mutant{
	{
		Name: "B1 only a chosen record has events", File: "core/ingest/proposal.go", Test: "testkit/sim.TestZombieSendsNoFalseEvent", SeedCount: 100,
		Original:    "vote.Outcome == lease.Granted && (isWithdrawn",
		Replacement: "(isWithdrawn",
	},
	{
		Name: "B1 a report is only a hint", File: "core/broadcast/delivery.go", Test: "testkit/sim.TestEndThatIsNeverChosenIsNeitherSentNorListed",
		Original:    "minimum := d.reported.Revision",
		Replacement: "minimum := d.reported.Revision; d.node.Lease.ReadHighest(d.stream, func(highest record.Record, _ error) { d.applyNotice(newEventNotice(d.stream, highest)) })",
	},
	{
		Name: "B1 withhold a tentative event", File: "core/broadcast/delivery.go", Test: "core/broadcast.TestRetriedTakeoverSendsOneResumption",
		Original:    "case chosen.HasTentativeEvent():",
		Replacement: "case false:",
	},
	{
		Name: "B1 only a chosen record is listed", File: "core/broadcast/lookup.go", Test: "testkit/sim.TestEndThatIsNeverChosenIsNeitherSentNorListed",
		Original:    "err != nil || snapshot.IsChosen",
		Replacement: "true",
	},
	{
		Name: "B1 only a committed byte starts a broadcast", File: "core/lease/record/history.go", Test: "testkit/sim.TestBroadcastStartsWithItsFirstByte",
		Original:    "if h.OmitsBytes(end) { // B1",
		Replacement: "if h.OmitsBytes(end) || !h.IsLive && h.PublisherEpoch > 0 { // B1",
	},
	{
		Name: "B2 a failed append drops nothing", File: "core/broadcast/move.go", Test: "testkit/sim.TestEventsThatReachNoMajorityStayInTheRecord",
		Original:    "if err != nil { // B2",
		Replacement: "if false { // B2",
	},
	{
		Name: "B2 an entry on a minority is not moved", File: "core/lease/log.go", Test: "testkit/sim.TestEventsThatReachNoMajorityStayInTheRecord",
		Original:    "result.isChosen})",
		Replacement: "true})",
	},
	{
		Name: "B3 the next event follows at once", File: "core/broadcast/delivery.go", Test: "testkit/sim.TestFixedSeedsKeepThePromises",
		Original:    "d.setFailureCount(0)\n\t\td.runNextStep()",
		Replacement: "d.setFailureCount(0)\n\t\td.env.AfterFunc(2*time.Second, d.runNextStep)",
	},
	{
		Name: "B3 only a confirmed event is delivered", File: "core/broadcast/delivery.go", Test: "testkit/sim.TestEventsOutliveEveryNodeThatRecordedThem", SeedCount: 200,
		Original:    "if err != nil { // B3",
		Replacement: "if false { // B3",
	},
	{
		Name: "B3 the log precedes the record", File: "core/broadcast/delivery.go", Test: "testkit/sim.TestHistoryOfAFlappingPublisherStaysBounded",
		Original:    "if d.delivered < d.chosen.MovedThrough { // B3",
		Replacement: "if false { // B3",
	},
	{
		Name: "B3 an acceptor reports until the trim", File: "core/broadcast/report.go", Test: "testkit/sim.TestAcceptorsReportAnEventWhoseNoticeWasLost",
		Original:    "if uint64(pending.Position) <= delivered {",
		Replacement: "if true {",
	},
	{
		Name: "B4 a listing awaits a proposed change", File: "core/broadcast/lookup.go", Test: "testkit/sim.TestListingIncludesAStartThatItsOwnerDoesNotKnowToBeChosen",
		Original:    "!proposed.Revision.IsAfter(chosen.Revision)",
		Replacement: "true",
	},
	{
		Name: "B4 a majority of each shard is searched", File: "core/broadcast/list.go", Test: "testkit/sim.TestListingWaitsForAMajority",
		Original:    "shard.Group.CountMajority() // B4",
		Replacement: "1 // B4",
	},
}
