package mutation

// segmentMutants cover S1 to S7.
var segmentMutants = []Mutant{
	{
		Name: "S1 contiguous appends", File: "segment/replica.go", Test: "segment.TestCommitNeedsTwoContiguousCopies",
		Original:    "chunks[0].Offset > segment.written || ",
		Replacement: "",
	},
	{
		Name: "S1 reject a fenced segment", File: "segment/replica.go", Test: "sim.TestFenceThatMissesOneReplicaStopsTheZombie",
		Original:    "if !message.Key.ID.IsAfter(r.fences[message.Key.Stream].fencedThrough) {",
		Replacement: "if false {",
	},
	{
		Name: "S1 reject another boot's segment", File: "segment/replica.go", Test: "sim.TestFenceSurvivesPowerLoss",
		Original:    "if message.Boot != r.env.Boot {",
		Replacement: "if false {",
	},
	{
		Name: "S1 acknowledge after the sync", File: "segment/replica.go", Test: "sim.TestAckedChunksSurvivePowerLossOfAllSites",
		Original:    "func(err error) { r.completeWrite(segment, chunks, err) })",
		Replacement: "func(error) {}); r.completeWrite(segment, chunks, nil)",
	},
	{
		Name: "S1 the fence outlives the segment", File: "segment/replica.go", Test: "sim.TestDeletionKeepsTheFence",
		Original:    "r.segments.Delete(key)",
		Replacement: "r.segments.Delete(key); delete(r.fences, key.Stream)",
	},
	{
		Name: "S2 W replicas", File: "segment/writer.go", Test: "sim.TestFailedDiskAcknowledgesNothing",
		Original:    "synced[len(synced)-record.WriteQuorum]",
		Replacement: "synced[len(synced)-1]",
	},
	{
		Name: "S2 the record is chosen", File: "segment/writer.go", Test: "segment.TestCommitNeedsChosenRecord",
		Original:    "!w.isChosen || w.durable == w.committed",
		Replacement: "w.durable == w.committed",
	},
	{
		Name: "S3 fence an unseen segment", File: "segment/fence.go", Test: "sim.TestFenceCoversASegmentThatTheReplicaHasNotSeen",
		Original:    "r.raiseFence(request.Key) // S3",
		Replacement: "if _, isSeen := r.segments.Get(request.Key); isSeen { r.raiseFence(request.Key) } // S3",
	},
	{
		Name: "S3 sync before the reply", File: "segment/fence.go", Test: "sim.TestFenceWaitsForPendingWrites",
		Original:    "case segment.pendingWriteCount > 0:",
		Replacement: "case false:",
	},
	{
		Name: "S3 only the named boot is authoritative", File: "segment/fence.go", Test: "sim.TestReplicaThatLostDataCannotTruncateTheLog",
		Original:    "&FenceReply{End: end}",
		Replacement: "&FenceReply{End: end, IsAuthoritative: true}",
	},
	{
		Name: "S3 fence the record's segment, not the token's", File: "ingest/takeover.go", Test: "sim.TestTakeoverFencesTheSegmentThatTheRecordNames",
		Original:    "(open == nil || open.ID != t.recovery.GetSegmentID())",
		Replacement: "open == nil",
	},
	{
		Name: "S4 N-W+1 authoritative replies", File: "segment/recovery.go", Test: "sim.TestReplicaThatLostDataCannotTruncateTheLog",
		Original:    "replicaCount-record.WriteQuorum+1",
		Replacement: "replicaCount-record.WriteQuorum",
	},
	{
		Name: "S4 or a reply from every replica", File: "segment/recovery.go", Test: "sim.TestAckedChunksSurvivePowerLossOfAllSites",
		Original:    " || replyCount == replicaCount",
		Replacement: "",
	},
	{
		Name: "S4 end is the highest length", File: "segment/recovery.go", Test: "sim.TestBackToBackTakeoversKeepChunksAboveTheWatermark",
		Original:    "reply.End > r.replies[donor].End",
		Replacement: "reply.End < r.replies[donor].End",
	},
	{
		Name: "S4 copy the tail", File: "segment/recovery.go", Test: "sim.TestTailWithOneCopyGetsASecond",
		Original:    "ends[len(ends)-record.WriteQuorum]",
		Replacement: "ends[len(ends)-1]",
	},
	{
		Name: "S4 cut at the W-th length", File: "segment/recovery.go", Test: "sim.TestChunkWithTwoCopiesIsNotCopiedAgain",
		Original:    "if len(ends) >= record.WriteQuorum {",
		Replacement: "if false {",
	},
	{
		Name: "S4 cut at the watermark", File: "segment/recovery.go", Test: "segment.TestRecoveryCutsAtWatermark",
		Original:    "max(cut, reply.Watermark)",
		Replacement: "cut",
	},
	{
		Name: "S4 the tail keeps its epochs", File: "ingest/opening.go", Test: "sim.TestBackToBackTakeoversKeepChunksAboveTheWatermark",
		Original:    "o.writer.Write(chunk)",
		Replacement: "chunk.Epoch = o.epoch; o.writer.Write(chunk)",
	},
	{
		Name: "S4 the tail is durable before the proposal", File: "ingest/opening.go", Test: "sim.TestTailIsDurableBeforeItsRecordIsProposed",
		Original:    " && o.writer.GetDurable() >= o.recovered.GetEnd()",
		Replacement: "",
	},
	{
		Name: "S4 confirm a data loss", File: "ingest/takeover.go", Test: "sim.TestMovedTailIsNotReportedAsDataLoss",
		Original:    "case snapshot.Promised > epoch:",
		Replacement: "case false:",
	},
	{
		Name: "S5 stop committing", File: "ingest/versions.go", Test: "sim.TestRollSealsAtTheCommittedOffset",
		Original:    "uncommitted = o.writer.Close()",
		Replacement: "uncommitted = nil",
	},
	{
		Name: "S5 seal at the committed offset", File: "ingest/versions.go", Test: "sim.TestRollSealsAtTheCommittedOffset",
		Original:    "next.SealOpenSegment(o.writer.GetCommitted(),",
		Replacement: "next.SealOpenSegment(o.writer.GetWritten(),",
	},
	{
		Name: "S5 roll away from a failed replica", File: "ingest/versions.go", Test: "sim.TestFullOrSlowDiskMovesTheSegment",
		Original:    "case o.isRollDue:",
		Replacement: "case false:",
	},
	{
		Name: "S6 read below the watermark", File: "segment/commit_feed.go", Test: "sim.TestUncommittedChunkIsNotRead",
		Original:    "return segment.watermark,",
		Replacement: "return segment.synced,",
	},
	{
		Name: "S6 push below the watermark", File: "segment/replica.go", Test: "sim.TestUncommittedChunkIsNotRead",
		Original:    "splitChunks(segment.uncommitted, segment.watermark)",
		Replacement: "splitChunks(segment.uncommitted, segment.written)",
	},
	{
		Name: "S6 a watermark belongs to one segment", File: "egress/stream.go", Test: "sim.TestWatermarkOfANewSegmentDoesNotExposeAStaleTail",
		Original:    "if st.isOpenSegment(id) {",
		Replacement: "if st.record.Open != nil {",
	},
	{
		Name: "S6 read below the sealed end", File: "egress/stream.go", Test: "sim.TestStaleTailIsNeverRead",
		Original:    "min(end, sealed.End)",
		Replacement: "end",
	},
	{
		Name: "S7 delete only on chosen evidence", File: "repair/locate.go", Test: "repair.TestSweepDeletesOnlyAbandonedSegments",
		Original:    "case !chosen.HasClosedSegment(key.ID):",
		Replacement: "case false:",
	},
	{
		Name: "S7 supersede a repair copy before deleting it", File: "repair/collect.go", Test: "repair.TestDelayedSwapCannotListADeletedCopy",
		Original:    "s.node.Lease.SwapDescriptor(stream, current, done)",
		Replacement: "done(nil)",
	},
	{
		Name: "S7 delete no copy in progress", File: "repair/collect.go", Test: "repair.TestCopyAndDeletionOfOneSegmentExcludeEachOther",
		Original:    "s.copies.hasJob(key)",
		Replacement: "false",
	},
	{
		Name: "S7 confirm no copy during its deletion", File: "repair/transfer.go", Test: "repair.TestCopyAndDeletionOfOneSegmentExcludeEachOther",
		Original:    "!request.IsUpload && !s.collecting[key]",
		Replacement: "!request.IsUpload",
	},
	{
		Name: "S7 a copy counts once verified", File: "repair/copy.go", Test: "sim.TestFailedRepairCopyReplacesNoReplica",
		Original:    "c.done(err)",
		Replacement: "c.done(nil)",
	},
	{
		Name: "S7 delete only a trimmed object", File: "repair/objects.go", Test: "repair.TestSweepDeletesObjectsUploadedAfterThePurge",
		Original:    " || sealed.End > chosen.StartOffset",
		Replacement: "",
	},
	{
		Name: "S7 a failed chunk write is fatal", File: "segment/replica.go", Test: "sim.TestFailedDiskAcknowledgesNothing",
		Original:    "if err != nil && !segment.isFailed {",
		Replacement: "if false {",
	},
	{
		Name: "S7 a failed register write is fatal", File: "lease/table.go", Test: "lease.TestAcceptorWithFailedStoreStopsVoting",
		Original:    "if t.recordError(err); t.err == nil {",
		Replacement: "if true {",
	},
}
