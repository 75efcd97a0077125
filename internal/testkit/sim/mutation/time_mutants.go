package mutation

var timeMutants = []Mutant{
	{
		Name: "T1 a reconnect keeps the anchor", File: "core/ingest/anchors.go", Test: "core/read.TestTimesSurviveRandomReconnectsAndBacklogs",
		Original:    "last.Offset >= next.SessionStart { // T1",
		Replacement: "false { // T1",
	},
	{
		Name: "T1 a new session inherits no anchor", File: "core/ingest/anchors.go", Test: "core/read.TestEncoderDatesASessionThatBeganOffline",
		Original:    "end == next.SessionStart { // T1",
		Replacement: "false { // T1",
	},
	{
		Name: "T1 the encoder's age", File: "core/ingest/anchors.go", Test: "core/read.TestEncoderDatesASessionThatBeganOffline",
		Original:    "written.Offset == arrival.Offset { // T1",
		Replacement: "false { // T1",
	},
	{
		Name: "T1 a lost first anchor", File: "core/ingest/anchors.go", Test: "core/read.TestOwnerThatDiesBeforeItsFirstAnchorShiftsNoTime",
		Original:    "isFirstAnchor := t.current.Time == 0",
		Replacement: "isFirstAnchor := false",
	},
	{
		Name: "T1 a lost later anchor", File: "core/ingest/anchors.go", Test: "core/read.TestOwnerThatDiesAtADiscontinuityShiftsNoTime",
		Original:    "earliest-maxLag { // T1",
		Replacement: "0*earliest { // T1",
	},
	{
		Name: "T1 anchors ascend", File: "core/ingest/anchors.go", Test: "core/read.TestEncoderDatesASessionThatBeganOffline",
		Original:    "max(fallback, t.minTime, t.current.Time)) // T1",
		Replacement: "fallback) // T1",
	},
	{
		Name: "T1 timelines do not overlap", File: "core/ingest/anchors.go", Test: "core/read.TestSessionStartsAfterTheDatesOfThePreviousOne",
		Original:    "earlier <= start+maxLag { // T1",
		Replacement: "earlier <= start { // T1",
	},
	{
		Name: "T1 a late anchor delays no other", File: "core/ingest/anchors.go", Test: "core/read.TestUnreportedBacklogDoesNotDelayTheNextSession",
		Original:    "t.previous.Time == 0 { // T1",
		Replacement: "true { // T1",
	},
	{
		Name: "T2 no backlog that grows", File: "core/ingest/drift.go", Test: "core/read.TestGrowingBacklogIsSealedWithItsTimes",
		Original:    " && rise <= d.rule.maxRise: // T2",
		Replacement: ": // T2",
	},
	{
		Name: "T2 correct a drift", File: "core/ingest/drift.go", Test: "core/read.TestDatesFollowACameraWhoseClockIsOff",
		Original:    "rise <= d.rule.maxRise: // T2",
		Replacement: "rise <= 0: // T2",
	},
	{
		Name: "T2 a pause is corrected from its end", File: "core/ingest/drift.go", Test: "core/read.TestSleepShiftsNoDate",
		Original:    "h.jump.Time != 0 { // T2",
		Replacement: "false { // T2",
	},
	{
		Name: "T3 the replicas get each anchor", File: "core/ingest/anchors.go", Test: "core/read.TestChunkOfALostOwnerKeepsItsTime",
		Original:    "[]record.Anchor{o.anchors.current}) // T3",
		Replacement: "nil) // T3",
	},
	{
		Name: "T3 readers get each anchor", File: "core/read/snapshot.go", Test: "core/read.TestChunkHasItsTimeBeforeItsAnchorIsRecorded",
		Original:    "reply.Anchors, reply.Committed) // T3",
		Replacement: "nil, reply.Committed) // T3",
	},
	{
		Name: "T2 a pause may need two shifts", File: "core/ingest/drift.go", Test: "core/read.TestSleepThatFollowsAnUncorrectedDriftIsCorrectedFromItsEnd",
		Original:    "shift < 0 || h.jumpLag <= maxLag { // T2",
		Replacement: "shift != 0 { // T2",
	},
	{
		Name: "T2 a pending pause is steady", File: "core/ingest/pending_pause.go", Test: "core/read.TestStallIsNoPauseAtTheEndOfASession",
		Original:    "!isSteady || // T2",
		Replacement: "!isSteady && false || // T2",
	},
	{
		Name: "T2 a pending pause is no backlog", File: "core/ingest/pending_pause.go", Test: "core/read.TestStallIsNoPauseAtTheEndOfASession",
		Original:    "h.hadBacklog { // T2",
		Replacement: "false { // T2",
	},
	{
		Name: "T4 a catch-up revokes shifts", File: "core/ingest/anchors.go", Test: "core/read.TestCatchUpRevokesTheCorrectionsOfADelay",
		Original:    "arrival.Time): // T4",
		Replacement: "arrival.Time) && false: // T4",
	},
	{
		Name: "T4 a fast clock revokes nothing", File: "core/ingest/shifts.go", Test: "core/read.TestFastClockAndTimestampGapKeepTheCorrectionOfASleep",
		Original:    "min((now-h.alignedAt)/catchUpDivisor, maxLag)) // T4",
		Replacement: "0) // T4",
	},
	{
		Name: "T4 a gap revokes nothing", File: "core/ingest/anchors.go", Test: "core/read.TestFastClockAndTimestampGapKeepTheCorrectionOfASleep",
		Original:    "step.Abs().Milliseconds() > maxLag { // T4",
		Replacement: "false { // T4",
	},
	{
		Name: "T5 a delay may be made up", File: "core/ingest/drift.go", Test: "core/read.TestDelayThatIsSealedBeforeItsCatchUpKeepsItsTimes",
		Original:    "arrival, shift) { // T5",
		Replacement: "arrival, shift) && false { // T5",
	},
	{
		Name: "T5 a clock's drift is not deferred", File: "core/ingest/deferral.go", Test: "core/read.TestSlowClockIsCorrectedWithoutADeferral",
		Original:    "<= duration { // T5",
		Replacement: "<= duration && false { // T5",
	},
	{
		Name: "T5 a confirmed drift is backfilled", File: "core/ingest/anchors.go", Test: "core/read.TestDatesFollowACameraWhoseClockIsOff",
		Original:    "takeBackfill(now) { // T5",
		Replacement: "takeBackfill(0) { // T5",
	},
	{
		Name: "T5 live players pass first", File: "core/ingest/deferral.go", Test: "core/ingest.TestSlowEncoderChangesNoDateNearTheLiveEnd",
		Original:    ">= backfillDelayMilliseconds { // T5",
		Replacement: "> 0 { // T5",
	},
}
