#!/bin/bash
# Usage: ./run.sh [defects] [mutants] [rules] [random] [witness] [alternatives]  (default: all; 6 cores, up to 17 GB)
set -eu
cd "$(dirname "$0")"
build_directory=$(mktemp -d)
trap 'rm -r "$build_directory"' EXIT
go build -o "$build_directory/protomodel" .
run_model() { "$build_directory/protomodel" "$@"; }
weaker_l5=noConfirm,caughtUpPeers,l6InCatchUp

# Alternatives that the rules exclude. Every line is expected to report a violation.
run_defects() {
  run_model -trace B5-directed:checkIncarnations,$weaker_l5 \
    A-two-epochs:{checkStaleFence\,fenceByEpoch,keepEmptyDescriptors,watermarkPerStream} \
    A-n2-kinds:checkDataLoss,unconfirmedDataLoss C:{tokenlessHello,noAttemptInRecord,singleRefusalIsFinal} \
    B3:{noVectorMerge,mergeBeforeRegister},$weaker_l5 B3-same-epoch:noNonce,$weaker_l5 \
    B3-incarnations:checkSuperseded,$weaker_l5
  run_model -trace -prefix testdata/cold_start_prefix.txt B5-same-epoch:$weaker_l5
  run_model -trace B3-move:noMapVersionMerge,$weaker_l5
  run_model -trace -runs 500000 B3-move-deep:noHandoverMarker,$weaker_l5 # needs 2 restarts
}

run_mutants() {
  run_model A-same-epoch:noL1Strict A-three-epochs:{noL1Highest,noL2Promise,noL3Majority,noS4Durable} \
    A-n2:{noL2Version,noL2OneInFlight} A-n2-kinds:noL4 A-retry:noS5RetryOwnRecord A-buffered:noS3Sync \
    A-two-epochs:{noS2Chosen,noS5Stop,noS5SealAtCommitted,noS7Evidence,noRefence,noAcceptAfterChosen} \
    A-two-chunks:{noS1Contiguous,noS1Fence,noS1BootID,noS1Sync,noS2Quorum,noS3Unseen,noS3Authoritative} \
    A-two-chunks:{noS4Quorum,noS4Tail,noS4Copy,noS4CutLength,noS4CutWatermark,noS4Labels,noS6Watermark} \
    B3:{noL3Promise,noL5,noL5OtherMembers,noL5Promise,noL5Record,noL6Prepare,noL6Accept,noL6Read} \
    B5:noL6Accept B5-directed:checkIncarnations,noConfirm B3-move:{noL6Handover,noMoveRetire,noMoveMajority}
}

# The rules, then the alternative fence and L5 where they are safe. No violation is expected.
run_rules() {
  run_model -states 70000000 A-two-epochs:checkStaleFence A-n2-kinds:checkStaleFence,checkDataLoss \
    A-{two-chunks,buffered,three-epochs,three-epochs-roll,three-epochs-two-chunks,same-epoch,n2} \
    B3 B3-{same-epoch,move,rollback,cold-start} B3-incarnations:checkIncarnations B5 B5-directed:checkIncarnations C \
    A-three-epochs{,-roll}:fenceByEpoch,acceptKeepsPromise B3:$weaker_l5
}

run_random() {
  run_model -runs 500000 A-{deep,deep-n2,retry-deep}:checkStaleFence,checkDataLoss A-deep:fenceByEpoch,acceptKeepsPromise \
    {B3-deep,B5-deep,B3-move-deep}:checkIncarnations B3-join-deep
}

# The restart witness. No violation is expected; model_test.go has its mutants.
run_witness() {
  run_model A-witness{,-two-chunks,-three-epochs} B3-witness{,-records}
  run_model -runs 500000 A-witness-deep:checkStaleFence,checkDataLoss B3-witness-{stale,deep} B5-witness-deep:excludeWipedPeers
}

# Three definitions of L5's peers under two lost disks. The protocol uses excludeWipedPeers.
run_alternatives() {
  run_model B5-directed:checkIncarnations,caughtUpPeers
  run_model -runs 500000 B5-deep:twoLostMembers{,\,caughtUpPeers}
  run_model -runs 1500000 B5-deep:{twoWipedMembers{,\,excludeWipedPeers},excludeWipedPeers\,checkIncarnations}
  run_model -states 70000000 B5-directed:checkIncarnations,excludeWipedPeers B5:excludeWipedPeers
}

for section in ${@:-defects mutants rules random witness alternatives}; do
  echo "== $section"
  "run_$section"
done
