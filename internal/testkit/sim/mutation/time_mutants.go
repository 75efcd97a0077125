package mutation

var timeMutants = []Mutant{
	{
		Name: "T1 at most 5 s before the receipt", File: "core/ingest/chunk_time.go", Test: "core/read.TestTimesFollowACameraWhoseClockIsOff",
		Original:    "chunkTime < receivedAt-maxTimeLagMilliseconds { // T1",
		Replacement: "false { // T1",
	},
	{
		Name: "T1 times follow the timestamps", File: "core/ingest/chunk_time.go", Test: "core/read.TestShortStallOfTheInputKeepsItsTimestamps",
		Original:    "receivedAt-maxTimeLagMilliseconds { // T1",
		Replacement: "receivedAt { // T1",
	},
	{
		Name: "T1 no timeline continues without an anchor", File: "core/ingest/chunk_time.go", Test: "core/read.TestSessionThatLostItsAnchorIsNotDatedBeforeThePreviousOne",
		Original:    "previous.Timestamp != unknownTimestamp &&",
		Replacement: "",
	},
	{
		Name: "T1 never after the receipt", File: "core/ingest/chunk_time.go", Test: "core/read.TestUploadIsDatedAtItsReceiptAndPrecedesTheNextSession", SeedCount: 50,
		Original:    "min(chunkTime, latest)",
		Replacement: "min(chunkTime, latest+60_000)",
	},
	{
		Name: "T1 never decreases", File: "core/ingest/chunk_time.go", Test: "core/read.TestBacklogIsNotDatedBeforeThePreviousSession", SeedCount: 200,
		Original:    "max(chunkTime, previous.Time, 1) // T1",
		Replacement: "max(chunkTime, 1) // T1",
	},
	{
		Name: "T1 the write clock", File: "core/ingest/receipt_time.go", Test: "core/read.TestBacklogKeepsTheTimesOfItsWriteClock",
		Original:    "protocol.MaxAgeMilliseconds) // T1",
		Replacement: "0) // T1",
	},
	{
		Name: "T1 the reported backlog", File: "core/ingest/receipt_time.go", Test: "core/read.TestReportedBacklogKeepsItsTimes",
		Original:    "return e.backlog // T1",
		Replacement: "return 0 // T1",
	},
	{
		Name: "T1 a chunk without a timestamp", File: "core/ingest/receipt_time.go", Test: "core/read.TestReportedBacklogOfRawChunksIsSpreadOverItsBytes",
		Original:    "header.Flags&protocol.FlagKeyframe == 0 { // T1",
		Replacement: "false { // T1",
	},
	{
		Name: "T1 a listed chunk has its own age", File: "core/ingest/receipt_time.go", Test: "core/read.TestWriteTimesDateABacklogWithoutAWriteClock",
		Original:    "== header.Offset { // T1",
		Replacement: "== header.Offset && false { // T1",
	},
	{
		Name: "T2 a tail keeps its times", File: "core/ingest/takeover_tail.go", Test: "core/read.TestEverySegmentHasTheTimeOfThePrecedingChunk", SeedCount: 200,
		Original:    "t.writer.Write(chunk)",
		Replacement: "chunk.Time = t.getUnixMilliseconds(); t.writer.Write(chunk)",
	},
	{
		Name: "T2 the record has the last sealed chunk", File: "core/ingest/chunk_time.go", Test: "core/read.TestBacklogIsNotDatedBeforeThePreviousSession",
		Original:    "last := next.SealedLast // T2",
		Replacement: "last := record.ChunkTime{} // T2",
	},
	{
		Name: "T2 a tail follows the last sealed chunk", File: "core/ingest/chunk_time.go", Test: "core/read.TestBacklogIsNotDatedBeforeThePreviousSession",
		Original:    "last = o.takeover.recovered.Times.Last // T2",
		Replacement: "_ = last // T2",
	},
	{
		Name: "T2 a successor knows the start of a broadcast", File: "core/segment/times.go", Test: "core/read.TestSuccessorKeepsTheTimeAndTheStartOfALostOwner",
		Original:    "t.First == 0 && header.Epoch",
		Replacement: "header.Epoch",
	},
}
