package mutation

// leaseMutants cover L1 to L6 and the shard move.
var leaseMutants = []Mutant{
	{
		Name: "L1 grant only above the promise", File: "core/lease/acceptor.go", Test: "core/lease.TestEpochIsGrantedOnce",
		Original:    "case request.Epoch > current.Promised:",
		Replacement: "case request.Epoch >= current.Promised:",
	},
	{
		Name: "L1 build on the highest record", File: "core/lease/tally.go", Test: "core/lease.TestPrepareReturnsHighestRecord",
		Original:    "if state.Revision.IsAfter(result.highest.Revision) {",
		Replacement: "if result.highest.Value == nil {",
	},
	{
		Name: "L1 a majority grants", File: "core/lease/proposer.go", Test: "core/lease.TestMixedVotesDoNotWaitForDeadAcceptors",
		Original:    "t.countGrants() >= t.CountMajority()",
		Replacement: "t.countGrants() >= t.CountMajority()-1",
	},
	{
		Name: "L2 accept only at the promise or above", File: "core/lease/acceptor.go", Test: "core/lease.TestAcceptObeysPromiseAndRevision",
		Original:    "request.Revision.Epoch >= vote.stored.Promised",
		Replacement: "true",
	},
	{
		Name: "L2 accept no lower revision", File: "core/lease/acceptor.go", Test: "core/lease.TestAcceptObeysPromiseAndRevision",
		Original:    "!vote.stored.Revision.IsAfter(request.Revision)",
		Replacement: "true",
	},
	{
		Name: "L2 accept raises the promise", File: "core/lease/acceptor.go", Test: "core/lease.TestAcceptObeysPromiseAndRevision",
		Original:    "vote.next.Promised = request.Revision.Epoch",
		Replacement: "vote.next.Promised = vote.stored.Promised",
	},
	{
		Name: "L2 one version in flight", File: "core/ingest/versions.go", Test: "testkit/sim.TestOwnerProposesOneVersionAtATime",
		Original:    "case o.state != ownerWriting: // L2",
		Replacement: "case o.state != ownerWriting && (o.state != ownerProposing || o.writer == nil): // L2",
	},
	{
		Name: "L2 sync before the reply", File: "core/lease/table.go", Test: "core/lease.TestVotesSurvivePowerLoss",
		Original:    "if len(entries) == 0 && t.pendingWriteCount == 0 {",
		Replacement: "if t.store.Write(entries, func(error) {}); true {",
	},
	{
		Name: "L2 an unreadable register is not empty", File: "core/lease/load.go", Test: "core/lease.TestTransientReadErrorOnlyDelaysAVote",
		Original:    "delete(t.loads, load.key)\n\t\t\tif err == nil",
		Replacement: "delete(t.loads, load.key)\n\t\t\tif true",
	},
	{
		Name: "L2 a slow read replaces no later vote", File: "core/lease/load.go", Test: "core/lease.TestSlowReadDoesNotReplaceALaterWrite",
		Original:    "t.loads[load.key] != load",
		Replacement: "false",
	},
	{
		Name: "L2 a slow scan includes later votes", File: "core/lease/load.go", Test: "core/lease.TestSlowReadDoesNotReplaceALaterWrite",
		Original:    "|| seen.hasLaterWrite(from, end)",
		Replacement: "",
	},
	{
		Name: "L2 resume only once chosen", File: "core/ingest/proposal.go", Test: "testkit/sim.TestEncoderResumesOnlyOnceItsRecordIsChosen",
		Original:    "done(next, vote)",
		Replacement: "{ vote.Outcome = lease.Granted; done(next, vote) }",
	},
	{
		Name: "L3 a majority reports the record", File: "core/lease/tally.go", Test: "core/lease.TestReadConfirmsOnlyChosenRecords",
		Original:    "result.confirmationCount >= t.CountMajority()",
		Replacement: "result.confirmationCount >= 1",
	},
	{
		Name: "L3 no higher promise", File: "core/lease/tally.go", Test: "core/lease.TestReadConfirmsOnlyChosenRecords",
		Original:    "&& !hasHigherPromise",
		Replacement: "&& (true || hasHigherPromise)",
	},
	{
		Name: "L3 only a second version confirms a write-back", File: "core/ingest/write_back.go", Test: "core/read.TestWriteBackAtAMinorityIsNotChosen",
		Original:    "reported.Revision.Version != 2",
		Replacement: "false",
	},
	{
		Name: "L3 confirm only a chosen write-back", File: "core/ingest/write_back.go", Test: "core/read.TestWriteBackAtAMinorityIsNotChosen",
		Original:    "if vote.Outcome != lease.Granted {",
		Replacement: "if r.lease.Accept(r.stream, confirmation, func(lease.Vote) {}); vote.Outcome != lease.Granted {",
	},
	{
		Name: "L4 refuse a replaced session", File: "core/lease/claim.go", Test: "testkit/sim.TestReplacedSessionNeverResumes",
		Original:    "return stored.Revision.Epoch > c.TokenEpoch",
		Replacement: "return false",
	},
	{
		Name: "L4 only a conditional takeover spares earlier tokens", File: "core/ingest/takeover.go", Test: "testkit/sim.TestSealKeepsANewSessionRefused",
		Original:    "t.isConditional() { // L4",
		Replacement: "true { // L4",
	},
	{
		Name: "L4 a new session leaves an epoch unused", File: "core/ingest/takeover.go", Test: "testkit/sim.TestSealDoesNotReplaceANewSession",
		Original:    "return t.base.Revision.Epoch + 1",
		Replacement: "return 0",
	},
	{
		Name: "L4 refuse a stale attempt", File: "core/lease/claim.go", Test: "testkit/sim.TestLateHelloDoesNotDisturbTheLiveOwner",
		Original:    "return stored.Attempt > c.Attempt",
		Replacement: "return false",
	},
	{
		Name: "L4 refuse an obsolete expiry", File: "core/lease/claim.go", Test: "testkit/sim.TestLateExpiryDoesNotDisturbTheLiveOwner",
		Original:    "return stored.Revision.IsAfter(*c.Observed)",
		Replacement: "return false",
	},
	{
		Name: "L4 refuse without promising", File: "core/lease/acceptor.go", Test: "core/lease.TestObsoleteClaimIsRefusedWithoutPromise",
		Original:    "s.env.Metrics.Add(refusalsMetric, 1)",
		Replacement: "vote.next.Promised = max(current.Promised, request.Epoch)",
	},
	{
		Name: "L4 only the highest record refuses", File: "core/lease/proposer.go", Test: "core/lease.TestRefusalByLowerRecordIsNotFinal",
		Original:    "claim.IsRefusedBy(vote.Record)",
		Replacement: "replies.countReplies(func(r *roundReply) bool { return claim.IsRefusedBy(decodeValue[record.Record](r.State.Value)) }) > 0",
	},
	{
		Name: "L4 only a chosen record refuses for good", File: "core/ingest/takeover.go", Test: "testkit/sim.TestRefusalOfASessionIsFinal",
		Original:    "!isChosen &&",
		Replacement: "false &&",
		SeedCount:   1000,
	},
	{
		Name: "L4 only a chosen record refuses an end", File: "core/ingest/administration.go", Test: "testkit/sim.TestConflictOfADeletionIsFinal",
		Original:    "snapshot.IsChosen && claim",
		Replacement: "claim",
	},
	{
		Name: "L4 a later broadcast", File: "core/ingest/owner.go", Test: "testkit/sim.TestRequestSparesTheBroadcastAfterATimeout",
		Original:    "next.IsTimedOut && next.Open != nil { // L4",
		Replacement: "false { // L4",
	},
	{
		Name: "L4 a first byte that no record shows", File: "core/ingest/takeover.go", Test: "testkit/sim.TestRequestSparesAFirstByteThatNoRecordShows",
		Original:    "t.claim.MissesFirstByte(t.base, recovered.End)",
		Replacement: "false",
	},
	{
		Name: "L8 read the record first", File: "core/ingest/preemption.go", Test: "testkit/sim.TestRefusedHelloTakesNoLeaseLater",
		Original:    "case isRefused || o.hasLaterAttempt():",
		Replacement: "case true:",
	},
	{
		Name: "L8 yield to a later attempt", File: "core/ingest/preemption.go", Test: "testkit/sim.TestPreemptedOwnerBehindACutLinkDoesNotDelayALaterAttempt",
		Original:    "reply.Attempt > o.hello.Attempt",
		Replacement: "reply.Attempt > o.hello.Attempt+1",
	},
	{
		Name: "L8 it refuses no new session", File: "core/ingest/owner.go", Test: "testkit/sim.TestPreemptedOwnerRefusesNoNewSession",
		Original:    "if o.takeover.followsPreemption &&",
		Replacement: "if false &&",
	},
	{
		Name: "L7 decline a reconnect", File: "core/lease/acceptor.go", Test: "testkit/sim.TestDistantRequestDisplacesAReconnectingPublisher",
		Original:    "s.yieldsToPrecedence(request, current)",
		Replacement: "false",
	},
	{
		Name: "L7 renew the precedence", File: "core/ingest/takeover.go", Test: "testkit/sim.TestDistantRequestDisplacesAReconnectingPublisher",
		Original:    "t.schedulePrecedenceRenewal()",
		Replacement: "",
	},
	{
		Name: "L4 raise the token's epoch", File: "core/ingest/takeover.go", Test: "testkit/sim.TestSessionOvertakesTheUnchosenRecordOfAnother",
		Original:    "if t.base.Session == t.claim.Session {",
		Replacement: "if false {",
		// Either one overcomes the refusal of a lower record.
		MoreEdits: []Edit{{"core/lease/proposer.go", "} else if vote.Outcome == Preempted {", "} else if false {"}},
	},
	{
		Name: "L4 update an acceptor that refuses for a lower record", File: "core/lease/proposer.go", Test: "core/lease.TestLowerRecordRefusesOnlyOnePrepare",
		Original:    "} else if vote.Outcome == Preempted {",
		Replacement: "} else if false {",
	},
	{
		Name: "L5 catch up before voting", File: "core/lease/member.go", Test: "testkit/sim.TestRolledBackAcceptorDoesNotVoteBeforeCatchUp",
		Original:    "return m.isCaughtUp &&",
		Replacement: "return true &&",
	},
	{
		Name: "L5 a majority of other members", File: "core/lease/catch_up.go", Test: "testkit/sim.TestRolledBackAcceptorDoesNotVoteBeforeCatchUp",
		Original:    "withHistoryCount >= catchUp.CountMajority()",
		Replacement: "withHistoryCount >= catchUp.CountMajority()-1",
	},
	{
		Name: "L5 an empty peer does not count", File: "core/lease/catch_up.go", Test: "core/lease.TestEmptyPeerDoesNotCountTowardMajority",
		Original:    "isCounted(peer) && peer.report.HasHistory",
		Replacement: "isCounted(peer)",
	},
	{
		Name: "L5 or all other members", File: "core/lease/catch_up.go", Test: "core/lease.TestColdStartBatchesAllShards",
		Original:    "repliedCount == len(catchUp.sources)",
		Replacement: "repliedCount < 0",
	},
	{
		Name: "L5 only replies to this boot", File: "core/env/router.go", Test: "core/lease.TestRepliesToEarlierBootAreIgnored",
		Original:    "uint64(self.Boot)",
		Replacement: "0",
	},
	{
		Name: "L5 learn the highest incarnation", File: "core/lease/catch_up.go", Test: "core/lease.TestIncarnationRisesAfterDiskLoss",
		Original:    "max(highest, received.Incarnations[self.selfIndex])",
		Replacement: "max(highest, 0)",
	},
	{
		Name: "L5 a peer syncs the registration", File: "core/lease/transfer.go", Test: "testkit/sim.TestVoteOfAWipedAcceptorDoesNotCount",
		Original:    "s.table.write(registrations, func() { respond(reply) })",
		Replacement: "respond(reply)",
	},
	{
		Name: "L5 ask the same peers again", File: "core/lease/catch_up.go", Test: "core/lease.TestRegistrationIsRepeatedAfterPeerRestart",
		Original:    "peer.isConfirmed // L5",
		Replacement: "true // L5",
	},
	{
		Name: "L5 repeat after a peer's restart", File: "core/lease/catch_up.go", Test: "core/lease.TestRegistrationIsRepeatedAfterPeerRestart",
		Original:    "if peer.hasReport() && boot != peer.boot {",
		Replacement: "if false {",
	},
	{
		Name: "L5 merge promises", File: "core/lease/register.go", Test: "core/lease.TestCatchUpRestoresVotes",
		Original:    "if other.Promised > r.Promised {",
		Replacement: "if false {",
	},
	{
		Name: "L5 merge records", File: "core/lease/register.go", Test: "core/lease.TestCatchUpRestoresVotes",
		Original:    "if other.Revision.IsAfter(r.Revision) {",
		Replacement: "if false {",
	},
	{
		Name: "L5 merge incarnations", File: "core/lease/catch_up.go", Test: "testkit/sim.TestVoteOfAWipedAcceptorDoesNotCount",
		Original:    "self.Incarnations.merge(peer.report.Incarnations)",
		Replacement: "",
	},
	{
		Name: "L5 merge the map version", File: "core/lease/cluster_map.go", Test: "core/lease.TestRetirementSurvivesDiskLoss",
		Original:    "return version <= s.chosenMap.Version",
		Replacement: "return true",
	},
	{
		Name: "L5 a majority is intact", File: "core/lease/data_loss.go", Test: "core/lease.TestGroupWithoutAnIntactMajorityDoesNotAnswer",
		Original:    "intactCount >= catchUp.CountMajority()",
		Replacement: "intactCount >= 1",
	},
	{
		Name: "Move inherit the state with the marker", File: "core/lease/handover.go", Test: "core/lease.TestMarkerIsInheritedOnlyFromAMemberThatHasIt",
		Original:    "peer.lacksReport() && received.HasHandover",
		Replacement: "peer.lacksReport()",
	},
	{
		Name: "Move skip L5 only after a catch-up in the earlier group", File: "core/lease/admission.go", Test: "core/cluster/membership.TestMemberThatMissedAMoveReplacesAFailedSite",
		Original:    "self != nil && self.BaseBoot == baseBoot",
		Replacement: "self != nil && self.BaseBoot != 0",
	},
	{
		Name: "W4 admit only the named base boot", File: "core/lease/admission.go", Test: "core/lease.TestNewMemberThatMissedTheMoveJoinsOnlyWithTheNamedBaseBoot",
		Original:    "d.BaseBoot == disk.BaseBoot",
		Replacement: "true",
	},
	{
		Name: "W4 admit only the latest incarnation", File: "core/lease/admission.go", Test: "core/cluster/membership.TestDiskThatMissedABootIsNotAdmittedToALaterGroup",
		Original:    " && d.Incarnation == disk.Incarnation",
		Replacement: "",
	},
	{
		Name: "W4 admit no earlier generation", File: "core/lease/admission.go", Test: "core/cluster/membership.TestDiskThatMissedABootIsNotAdmittedToALaterGroup",
		Original:    "d.Generation == disk.Generation && ",
		Replacement: "",
	},
	{
		Name: "W4 a catch-up replaces the admitted disk", File: "core/lease/admission.go", Test: "core/cluster/membership.TestDiskThatMissedABootIsNotAdmittedToALaterGroup",
		Original:    " || incarnation != 0",
		Replacement: "",
	},
	{
		Name: "Move skip L5 only with the planned base boot", File: "core/lease/member.go", Test: "core/lease.TestNewMemberWithAnotherBaseBootCatchesUp",
		Original:    "== s.GetBaseBoot()",
		Replacement: "!= 0",
	},
	{
		Name: "L5 catch up again when superseded", File: "core/lease/catch_up.go", Test: "core/lease.TestSupersededAcceptorCatchesUpAgain",
		Original:    "notice.Incarnation > self.Incarnations[self.selfIndex]",
		Replacement: "false",
	},
	{
		Name: "L6 promises", File: "core/lease/round.go", Test: "core/lease.TestSupersededReplyDoesNotCount",
		Original:    "isSuperseded := counted != nil",
		Replacement: "_, isExempt := r.newRequest(roundHeader{}).(*prepareRequest); isSuperseded := !isExempt && counted != nil",
	},
	{
		Name: "L6 accepts", File: "core/lease/round.go", Test: "testkit/sim.TestVoteOfAWipedAcceptorDoesNotCount",
		Original:    "isSuperseded := counted != nil",
		Replacement: "_, isExempt := r.newRequest(roundHeader{}).(*acceptRequest); isSuperseded := !isExempt && counted != nil",
	},
	{
		Name: "L6 reads", File: "core/lease/round.go", Test: "core/lease.TestSupersededReplyDoesNotCount",
		Original:    "isSuperseded := counted != nil",
		Replacement: "_, isExempt := r.newRequest(roundHeader{}).(*readRequest); isSuperseded := !isExempt && counted != nil",
	},
	{
		Name: "L6 handover", File: "core/lease/handover.go", Test: "core/lease.TestHandoverDiscardsSupersededReport",
		Original:    "counted.hasReport() && s.checkSuperseded(",
		Replacement: "false && s.checkSuperseded(",
	},
	{
		Name: "Move the old group stops voting", File: "core/lease/member.go", Test: "core/lease.TestHandoverMergesMajorityOfRetiredGroup",
		Original:    "!m.isRetired &&",
		Replacement: "true &&",
	},
	{
		Name: "Move the new group needs the marker", File: "core/lease/member.go", Test: "core/lease.TestHandoverMergesMajorityOfRetiredGroup",
		Original:    "m.HasHandover // Shard move",
		Replacement: "true // Shard move",
	},
	{
		Name: "Move merge a majority of the old group", File: "core/lease/handover.go", Test: "core/lease.TestHandoverMergesMajorityOfRetiredGroup",
		Original:    "handover.countMerged() >= previous.CountMajority()",
		Replacement: "handover.countMerged() >= 1",
	},
	{
		Name: "Move ends once a majority has the marker", File: "core/cluster/membership/reconciler.go", Test: "core/cluster/membership.TestOldGroupKeepsItsStateUntilTheHandover",
		Original:    "votingCount >= shard.Group.CountMajority()",
		Replacement: "votingCount >= 0*shard.Group.CountMajority()",
	},
	{
		Name: "Removal count a silent acceptor's shards at a majority", File: "core/cluster/membership/status_poll.go", Test: "core/cluster/membership.TestUnchosenRecordHidesNoSegmentFromAMajority",
		Original:    "confirmationCount == 0",
		Replacement: "confirmationCount < 0",
	},
	{
		Name: "Removal resolve an unchosen value", File: "core/cluster/membership/quorum_count.go", Test: "core/cluster/membership.TestUnchosenRecordHidesNoSegmentFromAMajority",
		Original:    "!scanned.IsChosen",
		Replacement: "false",
	},
}
