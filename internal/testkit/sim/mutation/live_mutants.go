package mutation

var liveMutants = []Mutant{
	{
		Name: "V1 refuse an earlier epoch of the stream", File: "core/lease/claim.go", Test: "testkit/sim.TestReplacementFencesTheLiveLog",
		Original:    "stored.Live.StreamEpoch > c.StreamEpoch // V1",
		Replacement: "false // V1",
	},
	{
		Name: "V2 fence before the proposal", File: "core/ingest/live_fence.go", Test: "testkit/sim.TestReplacementFencesTheLiveLog",
		Original:    "&& t.replacesSession() // V2",
		Replacement: "&& false // V2",
	},
	{
		Name: "V2 no write quorum remains", File: "core/segment/recovery.go", Test: "testkit/sim.TestLiveLogThatCanStillCommitBlocksAnEnd",
		Original:    "unfencedCount < record.WriteQuorum",
		Replacement: "unfencedCount <= record.WriteQuorum",
	},
	{
		Name: "V2 an unknown end seals nothing", File: "core/ingest/takeover.go", Test: "testkit/sim.TestBlockedLiveLogBlocksNoReplacement",
		Original:    "!t.isEndUnknown && ",
		Replacement: "",
	},
	{
		Name: "V3 only the stream's own log acks", File: "core/ingest/live_session.go", Test: "testkit/sim.TestLiveLogIsCopiedAfterAHandoffAndThenDeleted",
		Original:    "= l.acked // V3",
		Replacement: "= max(l.acked, l.status.LiveOffset) // V3",
	},
	{
		Name: "V3 the publisher's checksum", File: "core/ingest/live_backlog.go", Test: "testkit/sim.TestCopyOfOtherBytesFails",
		Original:    "&& a.CRC == b.CRC // V3",
		Replacement: "// V3",
	},
	{
		Name: "V4 a later session deletes no remainder", File: "core/lease/record/live_log.go", Test: "testkit/sim.TestRemainderOfAReplacedSessionStaysUntilADeletion",
		Original:    "log.IsClosed { // V4",
		Replacement: "false { // V4",
	},
	{
		Name: "V4 no remainder is dropped", File: "core/lease/record/live_log.go", Test: "testkit/sim.TestNoLaterSessionDeletesARemainder",
		Original:    "slices.IndexFunc(r.LiveLogs, LiveLog.IsObsolete) // V4",
		Replacement: "max(slices.IndexFunc(r.LiveLogs, LiveLog.IsObsolete), 0) // V4",
	},
	{
		Name: "V4 an end keeps the remainder", File: "core/lease/record/live_log.go", Test: "testkit/sim.TestEndOfASessionKeepsWhatTheStreamLacks",
		Original:    "= true, r.SealedEnd, true",
		Replacement: "= true, r.SealedEnd, false",
	},
	{
		Name: "V4 a deletion covers the remainders", File: "core/ingest/administration.go", Test: "testkit/sim.TestRemainderOfAReplacedSessionStaysUntilADeletion",
		Original:    "next.DiscardLiveRemainders()",
		Replacement: "",
	},
	{
		Name: "V5 the next session starts at End", File: "core/read/live_read.go", Test: "testkit/sim.TestRemainderOfAReplacedSessionStaysUntilADeletion",
		Original:    "previous.IsClosed { // V5",
		Replacement: "false { // V5",
	},
	{
		Name: "V6 fenced direct input is kept", File: "core/ingest/remainder.go", Test: "testkit/sim.TestDirectInputSeedsKeepThePromises",
		Original:    "case storedCount == len(chunks):\n\t\t\t\t\tdone(storedCount, nil)",
		Replacement: "case true:\n\t\t\t\t\tdone(len(chunks), nil)",
	},
	{
		Name: "V6 a later session has other bytes", File: "core/ingest/remainder.go", Test: "testkit/sim.TestFencedDirectInputStaysUntilADeletion",
		Original:    "!hasSameContent(chunk.ChunkHeader, chunks[count].ChunkHeader) { // V6",
		Replacement: "chunk.Length == 0 { // V6",
	},
	{
		Name: "V6 a remainder after a deletion", File: "core/lease/record/live_log.go", Test: "testkit/sim.TestRemainderThatFollowsADeletionIsObsolete",
		Original:    "epoch < r.DeletionEpoch // V6",
		Replacement: "r.Deleted // V6",
	},
	{
		Name: "V6 release 4 would delete a remainder", File: "core/ingest/remainder.go", Test: "testkit/sim.TestRemainderWaitsForRelease5",
		Original:    "HasMinRelease(topology.Release5)",
		Replacement: "HasMinRelease(topology.Release4)",
	},
}
