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
		Name: "V3 only the stream's own log acks", File: "core/ingest/live_session.go", Test: "testkit/sim.TestLiveLogIsCopiedAfterAHandoffAndThenDeleted",
		Original:    "= l.acked // V3",
		Replacement: "= max(l.acked, l.status.LiveOffset) // V3",
	},
	{
		Name: "V3 the publisher's checksum", File: "core/ingest/live_backlog.go", Test: "testkit/sim.TestCopyOfOtherBytesFails",
		Original:    "|| source.CRC != chunk.CRC { // V3",
		Replacement: "{ // V3",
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
}
