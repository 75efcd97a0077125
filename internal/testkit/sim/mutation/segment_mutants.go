package mutation

// segmentMutants cover S1 to S7.
var segmentMutants = []Mutant{
	{
		Name: "S1 contiguous appends", File: "core/segment/replica.go", Test: "core/segment.TestReplicaStoresNothingAfterAMissedAppend",
		Original:    "chunks[0].Offset > segment.written || ",
		Replacement: "",
	},
	{
		Name: "S1 reject a fenced segment", File: "core/segment/replica.go", Test: "testkit/sim.TestFenceThatMissesOneReplicaStopsTheZombie",
		Original:    "if !message.Key.ID.IsAfter(r.fences.getFence(message.Key.Stream).fencedThrough) {",
		Replacement: "if false {",
	},
	{
		Name: "S1 reject another boot's segment", File: "core/segment/replica.go", Test: "testkit/sim.TestFenceSurvivesPowerLoss",
		Original:    "if !r.knowsFence(message.Key, message.Boot) {",
		Replacement: "if false {",
	},
	{
		Name: "S1 acknowledge after the sync", File: "core/segment/replica.go", Test: "testkit/sim.TestAckedChunksSurvivePowerLossOfAllSites",
		Original:    "func(err error) { r.completeWrite(segment, write, err) })",
		Replacement: "func(error) {}); r.completeWrite(segment, write, nil)",
	},
	{
		Name: "S1 acknowledge no chunk after a refused one", File: "core/segment/replica.go", Test: "node/storage.TestReplicaDoesNotAcknowledgePastARefusedAppend",
		Original:    "err == nil && chunks[0].Offset != segment.synced",
		Replacement: "false",
		SeedCount:   1000,
	},
	{
		Name: "S1 the fence outlives the segment", File: "core/segment/replica.go", Test: "testkit/sim.TestDeletionKeepsTheFence",
		Original:    "r.segments.Delete(key)",
		Replacement: "r.segments.Delete(key); delete(r.fences.current, key.Stream)",
	},
	{
		Name: "S1 reject a segment of a dropped generation", File: "core/segment/fence_table.go", Test: "core/segment.TestDroppedFenceStillRejectsASegmentThatTheReplicaHasNotSeen",
		Original:    "if named+1 >= current {",
		Replacement: "if true {",
	},
	{
		Name: "S1 an open segment keeps its fence", File: "core/segment/fence_table.go", Test: "core/segment.TestOpenSegmentOutlivesItsFenceGeneration",
		Original:    "r.fences.setFence(key.Stream, r.fences.getFence(key.Stream))",
		Replacement: "_ = key",
	},
	{
		Name: "S2 W replicas", File: "core/segment/writer.go", Test: "testkit/sim.TestFailedDiskAcknowledgesNothing",
		Original:    "synced[len(synced)-record.WriteQuorum]",
		Replacement: "synced[len(synced)-1]",
	},
	{
		Name: "S2 the record is chosen", File: "core/segment/writer.go", Test: "core/segment.TestCommitNeedsChosenRecord",
		Original:    "!w.isChosen || w.durable == w.committed",
		Replacement: "w.durable == w.committed",
	},
	{
		Name: "S3 fence an unseen segment", File: "core/segment/fence.go", Test: "testkit/sim.TestFenceCoversASegmentThatTheReplicaHasNotSeen",
		Original:    "r.raiseFence(request.Key) // S3",
		Replacement: "if _, isSeen := r.segments.Get(request.Key); isSeen { r.raiseFence(request.Key) } // S3",
	},
	{
		Name: "S3 sync before the reply", File: "core/segment/fence.go", Test: "testkit/sim.TestFenceWaitsForPendingWrites",
		Original:    "case segment.pendingWriteCount > 0:",
		Replacement: "case false:",
	},
	{
		Name: "S3 only the named boot is authoritative", File: "core/segment/fence.go", Test: "testkit/sim.TestReplicaThatLostDataCannotTruncateTheLog",
		Original:    "r.matchesWitness(request.Key, request.Boot, end)",
		Replacement: "true",
	},
	{
		Name: "S3 fence the record's segment, not the token's", File: "core/ingest/takeover.go", Test: "testkit/sim.TestTakeoverFencesTheSegmentThatTheRecordNames",
		Original:    "(open == nil || open.ID != t.recovery.GetSegmentID())",
		Replacement: "open == nil",
	},
	{
		Name: "S4 an unreadable end decides nothing", File: "core/segment/recovery.go", Test: "core/segment.TestUnreadableEndsNeverDecideARecovery",
		Original:    "reply.HasUnreadableEnd && !r.hasReadableHolder(): // S4",
		Replacement: "false: // S4",
	},
	{
		Name: "S4 N-W+1 authoritative replies", File: "core/segment/recovery.go", Test: "testkit/sim.TestReplicaThatLostDataCannotTruncateTheLog",
		Original:    "replicaCount-record.WriteQuorum+1",
		Replacement: "replicaCount-record.WriteQuorum",
	},
	{
		Name: "S4 or a reply from every replica", File: "core/segment/recovery.go", Test: "testkit/sim.TestAckedChunksSurvivePowerLossOfAllSites",
		Original:    " || replyCount == replicaCount",
		Replacement: "",
	},
	{
		Name: "S4 end is the highest length", File: "core/segment/recovery.go", Test: "testkit/sim.TestBackToBackTakeoversKeepChunksAboveTheWatermark",
		Original:    "reply.End > r.replies[longestIndex].End",
		Replacement: "reply.End < r.replies[longestIndex].End",
	},
	{
		Name: "S4 copy the tail", File: "core/segment/recovery.go", Test: "testkit/sim.TestTailWithOneCopyGetsASecond",
		Original:    "ends[len(ends)-record.WriteQuorum]",
		Replacement: "ends[len(ends)-1]",
	},
	{
		Name: "S4 cut at the W-th length", File: "core/segment/recovery.go", Test: "testkit/sim.TestChunkWithTwoCopiesIsNotCopiedAgain",
		Original:    "if len(ends) >= record.WriteQuorum {",
		Replacement: "if false {",
	},
	{
		Name: "S4 cut at the watermark", File: "core/segment/recovery.go", Test: "core/segment.TestRecoveryCutsAtWatermark",
		Original:    "max(cut, reply.Watermark)",
		Replacement: "cut",
	},
	{
		Name: "S4 the tail keeps its epochs", File: "core/ingest/takeover_tail.go", Test: "testkit/sim.TestBackToBackTakeoversKeepChunksAboveTheWatermark",
		Original:    "t.writer.Write(chunk)",
		Replacement: "chunk.Epoch = t.epoch; t.writer.Write(chunk)",
	},
	{
		Name: "S4 a rebuilt tail has the stored headers", File: "core/segment/tail_rebuild.go", Test: "testkit/sim.TestRebuiltTailKeepsWhatAReaderHasSeen",
		Original:    "protocol.Chunk{ChunkHeader: header, Payload: chunk.Payload}",
		Replacement: "chunk",
	},
	{
		Name: "S4 a rebuilt tail has the stored payloads", File: "core/segment/tail_rebuild.go", Test: "core/segment.TestTailIsRebuiltOnlyFromTheSamePayloads",
		Original:    " || chunk.CRC != header.CRC",
		Replacement: "",
	},
	{
		Name: "S4 the tail is durable before the proposal", File: "core/ingest/takeover_tail.go", Test: "testkit/sim.TestTailIsDurableBeforeItsRecordIsProposed",
		Original:    "case c.durable == t.recovered.End:",
		Replacement: "case c.written == t.recovered.End:",
	},
	{
		Name: "S4 pace the tail", File: "core/segment/writer_send.go", Test: "testkit/sim.TestLargeTailIsPaced",
		Original:    "min(w.getFeedEnd(replica), replica.synced+replicaWindowBytes) {\n\t\tswitch {\n\t\tcase !replica.link.HasCapacity(replica.getSendPriority()):",
		Replacement: "w.getFeedEnd(replica) {\nswitch {\ncase false:",
		MoreEdits: []Edit{{
			File:     "core/segment/tail_read.go",
			Original: "read.finish(reply.Chunks, nil)",
			Replacement: `if end := reply.Chunks[len(reply.Chunks)-1].End(); end < r.result.End {
				r.ReadTail(end, func(rest []protocol.Chunk, err error) { read.finish(append(reply.Chunks, rest...), err) })
			} else { read.finish(reply.Chunks, nil) }`,
		}},
		SeedCount: 5000,
	},
	{
		Name: "S4 a discarded copy keeps its segment ID", File: "core/ingest/takeover_tail.go", Test: "testkit/sim.TestDiscardedCopyOfASlowTailSharesNoSegmentID",
		Original:    "segment.ErrTailSlow) && t.tailCopy == nil:",
		Replacement: "segment.ErrTailSlow):",
		SeedCount:   1000,
	},
	{
		Name: "S4 confirm a data loss", File: "core/ingest/takeover.go", Test: "testkit/sim.TestMovedTailIsNotReportedAsDataLoss",
		Original:    "case snapshot.Promised > t.epoch:",
		Replacement: "case false:",
	},
	{
		Name: "S5 stop committing", File: "core/ingest/versions.go", Test: "testkit/sim.TestRollSealsAtTheCommittedOffset",
		Original:    "uncommitted = o.writer.Close()",
		Replacement: "uncommitted = nil",
	},
	{
		Name: "S5 seal at the committed offset", File: "core/ingest/versions.go", Test: "testkit/sim.TestRollSealsAtTheCommittedOffset",
		Original:    "next.SealOpenSegment(o.writer.GetCommitted(),",
		Replacement: "next.SealOpenSegment(o.writer.GetWritten(),",
	},
	{
		Name: "S5 a retry cuts only its own proposal", File: "core/ingest/takeover_retry.go", Test: "testkit/sim.TestTimedOutProposalKeepsEarlyDataThatAnotherNodeHasSealed",
		Original:    "t.proposedLogs[t.base.Revision]",
		Replacement: "t.proposedLogs[t.rejectedRevision]",
	},
	{
		Name: "S5 roll away from a failed replica", File: "core/ingest/versions.go", Test: "testkit/sim.TestFullOrSlowDiskMovesTheSegment",
		Original:    "case o.isRollDue:",
		Replacement: "case false:",
	},
	{
		Name: "S6 read below the watermark", File: "core/segment/commit_feed.go", Test: "testkit/sim.TestUncommittedChunkIsNotRead",
		Original:    "return segment.watermark,",
		Replacement: "return segment.synced,",
	},
	{
		Name: "S6 push below the watermark", File: "core/segment/replica.go", Test: "core/segment.TestReplicaPublishesOnlyCommittedChunks",
		Original:    "countChunksBelow(segment.uncommitted, segment.watermark)",
		Replacement: "countChunksBelow(segment.uncommitted, segment.written)",
	},
	{
		Name: "S6 a watermark belongs to one segment", File: "core/read/stream.go", Test: "testkit/sim.TestWatermarkOfANewSegmentDoesNotExposeAStaleTail",
		Original:    "if st.isOpenSegment(id) {",
		Replacement: "if st.record.Open != nil {",
	},
	{
		Name: "S6 read below the sealed end", File: "core/read/stream.go", Test: "testkit/sim.TestStaleTailIsNeverRead",
		Original:    "min(end, sealed.End)",
		Replacement: "end",
	},
	{
		Name: "S7 delete only on chosen evidence", File: "core/repair/locate.go", Test: "core/repair.TestSweepDeletesOnlyAbandonedSegments",
		Original:    "case !chosen.HasClosedSegment(key.ID):",
		Replacement: "case false:",
	},
	{
		Name: "S7 supersede a repair copy before deleting it", File: "core/repair/collect.go", Test: "core/repair.TestDelayedSwapCannotListADeletedCopy",
		Original:    "c.node.Lease.SwapDescriptor(stream, current, done)",
		Replacement: "done(nil)",
	},
	{
		Name: "S7 delete no copy in progress", File: "core/repair/collect.go", Test: "core/repair.TestCopyAndDeletionOfOneSegmentExcludeEachOther",
		Original:    "c.server.copies.hasJob(key)",
		Replacement: "false",
	},
	{
		Name: "S7 confirm no copy during its deletion", File: "core/repair/replica_server.go", Test: "core/repair.TestCopyAndDeletionOfOneSegmentExcludeEachOther",
		Original:    "!request.IsUpload && !r.collector.collecting[key]",
		Replacement: "!request.IsUpload",
	},
	{
		Name: "S7 a copy counts once verified", File: "core/repair/copy.go", Test: "testkit/sim.TestFailedRepairCopyReplacesNoReplica",
		Original:    "c.done(err)",
		Replacement: "c.done(nil)",
	},
	{
		Name: "S7 several sites support the current time", File: "core/repair/trim.go", Test: "core/repair.TestOneWrongClockNeitherAdvancesNorPreventsAnExpiry",
		Original:    "Calendar: bounds.Earliest",
		Replacement: "Calendar: c.env.WallTime()",
	},
	{
		Name: "S7 the age has elapsed", File: "core/repair/retention/retention.go", Test: "core/repair.TestNoWallClockAdvancesAnExpiry",
		Original:    "max(byCalendar, byUptime, 0)",
		Replacement: "max(byCalendar, 0*byUptime)",
	},
	{
		Name: "S7 the prefix has one owner", File: "core/repair/prefix_owner.go", Test: "core/repair.TestClusterChangesNothingUnderAForeignPrefix",
		Original:    "g.finishCheck(conflict)\n\t\tcase markers.HasOwnMarker:",
		Replacement: "g.finishCheck(nil)\n\t\tcase markers.HasOwnMarker:",
	},
	{
		Name: "S7 this cluster has uploaded the object", File: "core/repair/objects.go", Test: "core/repair.TestOwnerOfASharedPrefixDeletesOnlyItsOwnObjects",
		Original:    " || !isOwn",
		Replacement: "",
	},
	{
		Name: "S7 several sites support the start of the age", File: "core/repair/retention/retention.go", Test: "core/repair.TestFastMonotonicClocksAdvanceNoExpiry",
		Original:    "time.UnixMilli(sealed.ConfirmedAt)",
		Replacement: "time.UnixMilli(sealed.SealedAt)",
	},
	{
		Name: "S7 delete only a trimmed object", File: "core/repair/objects.go", Test: "core/repair.TestSweepDeletesObjectsUploadedAfterThePurge",
		Original:    " || sealed.End > chosen.StartOffset",
		Replacement: "",
	},
	{
		Name: "S7 a failed chunk write is fatal", File: "core/segment/replica.go", Test: "testkit/sim.TestFailedDiskAcknowledgesNothing",
		Original:    "if err != nil && !segment.isFailed {",
		Replacement: "if false {",
	},
	{
		Name: "S7 a failed register write is fatal", File: "core/lease/table.go", Test: "core/lease.TestVoteWhoseSyncFailsIsNotSent",
		Original:    "t.recordError(err)\n\t\tif t.err == nil {",
		Replacement: "if true {",
	},
	{
		Name: "S8 an end asks the node of a direct encoder", File: "core/ingest/direct_end.go", Test: "testkit/sim.TestEndKeepsDirectInput",
		Original:    `latest.FindInputNode() == "",`,
		Replacement: "true,",
	},
	{
		Name: "S8 an end awaits a silent node", File: "core/directinput/monitor.go", Test: "testkit/sim.TestEndKeepsDirectInput",
		Original:    "case m.env.Topology.Map().IsLost(node):",
		Replacement: "case err != nil || m.env.Topology.Map().IsLost(node):",
	},
	{
		Name: "S8 an end awaits the last commit", File: "core/directinput/monitor.go", Test: "testkit/sim.TestEndKeepsDirectInput",
		Original:    "(!reply.HasSession || reply.IsComplete)",
		Replacement: "true",
	},
	{
		Name: "S8 a seal does not show that a session is over", File: "core/lease/record/connection.go", Test: "testkit/sim.TestEndKeepsDirectInput",
		Original:    "(last.IsSessionOver || last.EndReason == protocol.ReasonClosed)",
		Replacement: "last.EndReason != \"\"",
	},
	{
		Name: "S8 a timeout keeps a session that may have input", File: "core/repair/broadcast.go", Test: "testkit/sim.TestTimeoutKeepsDirectInput",
		Original:    ` && latest.FindInputNode() == ""`,
		Replacement: "",
	},
}
