package main

import (
	"fmt"
	"slices"
	"strings"
)

// Option is an index into optionNames. With no options, the models implement the protocol's rules.
type Option uint8

// Options is a set of Option values.
type Options [256]bool

// Has reports whether option is in the set.
func (options *Options) Has(option Option) bool { return options[option] }

var optionNames []string

func defineOption(name string) Option {
	optionNames = append(optionNames, name)
	return Option(len(optionNames) - 1)
}

var (
	// Mutants: each removes or weakens one clause of the rules.
	noL1Strict          = defineOption("noL1Strict")
	noL1Highest         = defineOption("noL1Highest")
	noL2Promise         = defineOption("noL2Promise")
	noL2Version         = defineOption("noL2Version")
	noL2OneInFlight     = defineOption("noL2OneInFlight")
	noL3Majority        = defineOption("noL3Majority")
	noL3Promise         = defineOption("noL3Promise")
	noL4                = defineOption("noL4")
	noL5                = defineOption("noL5")
	noL5OtherMembers    = defineOption("noL5OtherMembers")
	noL5Promise         = defineOption("noL5Promise")
	noL5Record          = defineOption("noL5Record")
	noL6Prepare         = defineOption("noL6Prepare")
	noL6Accept          = defineOption("noL6Accept")
	noL6Read            = defineOption("noL6Read")
	noL6Handover        = defineOption("noL6Handover")
	noMoveRetire        = defineOption("noMoveRetire")
	noMoveMajority      = defineOption("noMoveMajority")
	noS1Contiguous      = defineOption("noS1Contiguous")
	noS1Fence           = defineOption("noS1Fence")
	noS1BootID          = defineOption("noS1BootID")
	noS1Sync            = defineOption("noS1Sync")
	noS2Quorum          = defineOption("noS2Quorum")
	noS2Chosen          = defineOption("noS2Chosen")
	noS3Unseen          = defineOption("noS3Unseen")
	noS3Sync            = defineOption("noS3Sync")
	noS3Authoritative   = defineOption("noS3Authoritative")
	noS4Quorum          = defineOption("noS4Quorum")
	noS4Tail            = defineOption("noS4Tail")
	noS4Copy            = defineOption("noS4Copy")
	noS4CutLength       = defineOption("noS4CutLength")
	noS4CutWatermark    = defineOption("noS4CutWatermark")
	noS4Labels          = defineOption("noS4Labels")
	noS4Durable         = defineOption("noS4Durable")
	noS5Stop            = defineOption("noS5Stop")
	noS5SealAtCommitted = defineOption("noS5SealAtCommitted")
	noS5RetryStop       = defineOption("noS5RetryStop")
	noS5RetryOwnRecord  = defineOption("noS5RetryOwnRecord")
	noS6Watermark       = defineOption("noS6Watermark")
	noS7Evidence        = defineOption("noS7Evidence")
	noRefence           = defineOption("noRefence")
	noAcceptAfterChosen = defineOption("noAcceptAfterChosen")
	noW1BeforeAck       = defineOption("noW1BeforeAck")
	noW1ReleaseEvidence = defineOption("noW1ReleaseEvidence")
	noW2Boots           = defineOption("noW2Boots")
	noW3PeerCheck       = defineOption("noW3PeerCheck")
	noS4IgnoreQuorum    = defineOption("noS4IgnoreQuorum")
	noS4NewEpoch        = defineOption("noS4NewEpoch")
	noS4ResendSession   = defineOption("noS4ResendSession")
	noS4ResendLabels    = defineOption("noS4ResendLabels")
	noJoinBaseBoot      = defineOption("noJoinBaseBoot")
	noJoinCatchUp       = defineOption("noJoinCatchUp")
	noInheritMarker     = defineOption("noInheritMarker")
	noW4BaseBoot        = defineOption("noW4BaseBoot")
	noW4Generation      = defineOption("noW4Generation")
	noW4Incarnation     = defineOption("noW4Incarnation")
	noW4Replace         = defineOption("noW4Replace")
	noLossMajority      = defineOption("noLossMajority")
	noLossPending       = defineOption("noLossPending")
	noLossSync          = defineOption("noLossSync")

	// Mutants of the evidence for a declaration.
	noReportFromEveryNode   = defineOption("noReportFromEveryNode")
	noReportOfDamage        = defineOption("noReportOfDamage")
	noAuditOfRecentSegments = defineOption("noAuditOfRecentSegments")
	noCatchUpBeforeAudit    = defineOption("noCatchUpBeforeAudit")
	peersConfirmDisk        = defineOption("peersConfirmDisk")
	noReadOfLastCopy        = defineOption("noReadOfLastCopy")
	noW5BaseBoot            = defineOption("noW5BaseBoot")
	noW5PeerReply           = defineOption("noW5PeerReply")

	// A bare count of syncs as the witness. Each option removes one thing that such a count lacks.
	counterWithoutCatchUp = defineOption("counterWithoutCatchUp")
	counterWithoutBoot    = defineOption("counterWithoutBoot")
	counterWithoutLengths = defineOption("counterWithoutLengths")

	// Plausible alternatives that the rules exclude.
	fenceByEpoch         = defineOption("fenceByEpoch")
	keepEmptyDescriptors = defineOption("keepEmptyDescriptors")
	unconfirmedDataLoss  = defineOption("unconfirmedDataLoss")
	watermarkPerStream   = defineOption("watermarkPerStream")
	acceptKeepsPromise   = defineOption("acceptKeepsPromise")
	noVectorMerge        = defineOption("noVectorMerge")
	mergeBeforeRegister  = defineOption("mergeBeforeRegister")
	noNonce              = defineOption("noNonce")
	noConfirm            = defineOption("noConfirm")
	caughtUpPeers        = defineOption("caughtUpPeers")
	l6InCatchUp          = defineOption("l6InCatchUp")
	noMapVersionMerge    = defineOption("noMapVersionMerge")
	noHandoverMarker     = defineOption("noHandoverMarker")
	tokenlessHello       = defineOption("tokenlessHello")
	noAttemptInRecord    = defineOption("noAttemptInRecord")
	singleRefusalIsFinal = defineOption("singleRefusalIsFinal")
	raiseFirstTokenEpoch = defineOption("raiseFirstTokenEpoch")
	noL8Claim            = defineOption("noL8Claim")
	noL8SameAttempt      = defineOption("noL8SameAttempt")
	expirePendingLoss    = defineOption("expirePendingLoss")

	// Additional invariants, and one fault outside the fault model.
	checkStaleFence   = defineOption("checkStaleFence")
	checkDataLoss     = defineOption("checkDataLoss")
	checkIncarnations = defineOption("checkIncarnations")
	checkSuperseded   = defineOption("checkSuperseded")
	twoLostMembers    = defineOption("twoLostMembers")
	twoWipedMembers   = defineOption("twoWipedMembers")
	excludeWipedPeers = defineOption("excludeWipedPeers")
)

func parseOptions(list string) (options Options, err error) {
	for _, name := range strings.FieldsFunc(list, func(character rune) bool { return character == ',' }) {
		index := slices.Index(optionNames, name)
		if index < 0 {
			return options, fmt.Errorf("unknown option %q; expected one of %v", name, optionNames)
		}
		options[index] = true
	}
	return options, nil
}
