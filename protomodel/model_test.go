package main

import (
	"os"
	"strings"
	"testing"
)

const (
	lostChunk      = "acked or read chunk is not in the latest chosen log"
	lostRecord     = "a chosen record was lost"
	duplicateEpoch = "two winners of one epoch"
	forgottenVote  = "a member votes without the votes of another boot"
	twoLosses      = "two conflicting declarations took effect"
	lostLastCopy   = "no copy remains after a declaration without the flag"
)

// TestScenarios runs the searches that take seconds. run.sh has the others.
func TestScenarios(t *testing.T) {
	for _, test := range []struct {
		specification, prefixFile, expectedViolation string
		runCount                                     int64
	}{
		{specification: "A-buffered"},
		{specification: "A-same-epoch"},
		{specification: "A-n2-kinds:checkStaleFence,checkDataLoss"},
		{specification: "B3-incarnations:checkIncarnations"},
		{specification: "C"},
		{specification: "A-same-epoch:noL1Strict", expectedViolation: duplicateEpoch},
		{specification: "A-two-chunks:noS1BootID", expectedViolation: lostChunk},
		{specification: "A-two-chunks:noS3Authoritative", expectedViolation: lostChunk},
		{specification: "B3:noL5", expectedViolation: lostRecord},
		{specification: "B5-same-epoch:noConfirm,caughtUpPeers,l6InCatchUp", prefixFile: "cold_start_prefix.txt", expectedViolation: duplicateEpoch},
		{specification: "C:tokenlessHello", expectedViolation: "an abandoned Hello took the stream from the live connection"},

		{specification: "C-preemption"},
		{specification: "C-preemption:noL8Claim", expectedViolation: "a replaced session was resumed"},
		{specification: "C-preemption:noL8SameAttempt", expectedViolation: "an abandoned Hello took the stream from the live connection"},
		{specification: "C-seal"},
		{specification: "C-seal-deep", prefixFile: "two_unchosen_records_prefix.txt"},
		{specification: "C-seal-deep:raiseFirstTokenEpoch", prefixFile: "two_unchosen_records_prefix.txt", expectedViolation: "a replaced session was resumed"},

		{specification: "A-witness"},
		{specification: "B3-witness"},
		{specification: "A-witness-deep:checkStaleFence,checkDataLoss", runCount: 3000},
		{specification: "B3-witness-deep", runCount: 3000},
		{specification: "B5-witness-deep:excludeWipedPeers", runCount: 3000},
		{specification: "A-witness:noW1BeforeAck", expectedViolation: lostChunk},
		{specification: "A-witness:noW1ReleaseEvidence", expectedViolation: lostChunk},
		{specification: "A-witness:noW2Boots", expectedViolation: lostChunk},
		{specification: "B3-witness-stale:noW3PeerCheck", prefixFile: "stale_witness_prefix.txt", expectedViolation: duplicateEpoch},

		{specification: "A-slow-tail"},
		{specification: "A-slow-tail:noS4IgnoreQuorum", expectedViolation: lostChunk},
		{specification: "A-slow-tail:noS4NewEpoch", expectedViolation: segmentViolations[changedContent]},

		{specification: "A-resend"},
		{specification: "A-resend:noS4ResendSession", expectedViolation: lostChunk},
		{specification: "A-resend:noS4ResendLabels", expectedViolation: lostChunk},
		{specification: "A-resend-deep", runCount: 3000},

		{specification: "A-retry"},
		{specification: "A-retry:noS5RetryStop", expectedViolation: lostChunk},
		{specification: "A-retry-deep:checkStaleFence,checkDataLoss", runCount: 3000},

		{specification: "B3-join-deep", runCount: 10_000},
		{specification: "B3-join-deep:noJoinBaseBoot", runCount: 10_000, expectedViolation: lostRecord},
		{specification: "B3-join-deep:noJoinCatchUp", runCount: 10_000, expectedViolation: lostRecord},
		{specification: "B3-join-deep:noInheritMarker", runCount: 10_000, expectedViolation: lostRecord},

		{specification: "J"},
		{specification: "J:noW4BaseBoot", expectedViolation: forgottenVote},
		{specification: "J:noW4Generation", expectedViolation: forgottenVote},
		{specification: "J:noW4Incarnation", expectedViolation: forgottenVote},
		{specification: "J:noW4Replace", expectedViolation: forgottenVote},

		{specification: "V-blocked"},
		{specification: "V-blocked-2"},
		{specification: "V-blocked:noV2FenceQuorum", expectedViolation: lateLiveCommit},
		{specification: "V-blocked:appendAfterRestart", expectedViolation: lateLiveCommit},
		{specification: "V"},
		{specification: "V:noV1StreamEpoch", expectedViolation: lateLiveCommit},
		{specification: "V:noV2Fence", expectedViolation: lateLiveCommit},
		{specification: "V:fenceAfterChosen", expectedViolation: lateLiveCommit},
		{specification: "V:permanentFence", expectedViolation: refusedOwner},
		{specification: "V:noV3Session", expectedViolation: foreignChunk},
		{specification: "V:liveCommitIsAck", expectedViolation: discardedChunk},
		{specification: "V:noV4SessionEnd", expectedViolation: deletedLiveData},

		{specification: "R"},
		{specification: "R:noV6Deletion", expectedViolation: readableAfterDeletion},
		{specification: "R:obsoleteByFlag", expectedViolation: readableAfterDeletion},
		{specification: "R:epochAtListing", expectedViolation: readableAfterDeletion},
		{specification: "R:writeBeforeListing", expectedViolation: lostRemainder},

		{specification: "D"},
		{specification: "D:noLossMajority", expectedViolation: twoLosses},
		{specification: "D:noLossPending", expectedViolation: twoLosses},
		{specification: "D:noLossSync", expectedViolation: twoLosses},
		{specification: "D:expirePendingLoss", expectedViolation: twoLosses},

		{specification: "D-evidence"},
		{specification: "D-evidence:noReportFromEveryNode", expectedViolation: lostLastCopy},
		{specification: "D-evidence:noReportOfDamage", expectedViolation: lostLastCopy},
		{specification: "D-evidence:noAuditOfRecentSegments", expectedViolation: lostLastCopy},
		{specification: "D-evidence:noCatchUpBeforeAudit", expectedViolation: "only the declared node has the record after a declaration without the flag"},
		{specification: "D-evidence:noReadOfLastCopy", expectedViolation: lostLastCopy},
		{specification: "D-evidence:noW5BaseBoot", expectedViolation: lostLastCopy},
		{specification: "D-evidence:noW5PeerReply", expectedViolation: lostLastCopy},
		{specification: "D-evidence:peersConfirmDisk", expectedViolation: lostLastCopy},

		// A bare count of syncs accepts a boot on an empty disk that died before it caught up, an older
		// snapshot with a higher count, and a disk with a corrupt chunk.
		{specification: "B3-witness:counterWithoutCatchUp", expectedViolation: duplicateEpoch},
		{specification: "B3-witness:counterWithoutBoot", expectedViolation: duplicateEpoch},
		{specification: "A-witness:counterWithoutLengths", expectedViolation: lostChunk},
	} {
		t.Run(test.specification, func(t *testing.T) {
			limits := Limits{MaxStates: 6_000_000, RunCount: test.runCount, WorkerCount: 6}
			if test.prefixFile != "" {
				content, err := os.ReadFile("testdata/" + test.prefixFile)
				if err != nil {
					t.Fatal(err)
				}
				limits.Prefix = strings.Split(strings.TrimSpace(string(content)), "\n")
			}
			result, err := runScenario(test.specification, limits)
			switch {
			case err != nil:
				t.Fatal(err)
			case result.Violation != test.expectedViolation:
				t.Fatalf("violation=%q, expected %q; trace: %q", result.Violation, test.expectedViolation, result.Trace)
			case result.Violation == "" && test.runCount == 0 && !result.Exhausted:
				t.Fatalf("the search stopped at %d states", result.Count)
			}
		})
	}
}
