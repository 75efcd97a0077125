# K803: a sealed segment keeps the delay of its input (partly fixed)

**Found by** a developer (a model), as the rest of [K800](k800-corrections-were-irrevocable.md). A link to the agent with 75% of the bitrate left
a recording 10.7 s late. 39bfb1f dated it correctly, since it corrected no lag that grows.

**Cause.** No report showed a delay before the publisher, so it was corrected as a slow clock. A reconnect, roll or end then sealed that correction.

**Fix.** The agent samples its encoder's link, as a node does ([K882](k882-slow-direct-clock-was-not-corrected.md)). While that is saturated, it
lists no pause and reports `input_delayed`, and the node moves no date forward. Adding the delay to `backlog_ms` was rejected, since that describes the uplink.

**Tests.** `TestReportedInputDelayShiftsNoSealedDate`, `TestOnlyASaturatedLinkDelaysTheInput`. **Cost.** 21 wakeups per second in the agent.

## A delay that no link shows (T5)

**Cause.** A delay before a pipe arrives exactly like a slow clock until it catches up. It was corrected after 9 s, although 39bfb1f promised a correction only after 90 s.

**Fix.** The correction of a lag that has grown by over 5% of the time waits until the lag has lasted 80 s. A catch-up, end or reconnect before that finds nothing to
revoke. Otherwise the dates move forward from the current chunk, and the deferred corrections are added 30 s later. A pipe at 75% for 60 s that then ends was dated
12.6 s late, and is now within 0.1 s, as with 39bfb1f. The recording of an encoder that is 16% slow is within 3.3 s, as before.

| Option | Result |
|---|---|
| Revise sealed segments | Changes descriptors and their archived copies. Not built. |
| Never add the deferred corrections | The first 90 s of a slow encoder stay up to 14 s early. Not built. |
| Add them at the confirmation | Listed dates near the live end moved forward. Chromium's own player repeated segments and failed, in 2 of 2 runs with a 16% slow encoder. |
| Add them 30 s later | Chosen. Chromium and hls.js played through. |

The cache of replay pages compared only the first and last date of a page, which such an addition leaves unchanged. It now compares all.

**Tests.** `TestShortDelayOfTheInputShiftsNoSealedDate`, `TestDelayThatIsSealedBeforeItsCatchUpKeepsItsTimes`, `TestSlowEncoderChangesNoDateNearTheLiveEnd`,
`TestRevisedAnchorChangesACachedPage`, and four mutants.

**Cost.** An encoder that is over 5% slow is dated early for its first 2 minutes, by up to 14 s at 16%, and again after a reconnect or discontinuity. A segment that is sealed
in that time stays early, as with 39bfb1f.

**Still open.** A delay that lasts over 80 s, grows by under 5%, contains a stall of 2 s or spans a reconnect is still corrected, and stays if its segment is sealed before the catch-up.
No rule can date both such an input and a slow or stopped clock correctly, since their arrivals are the same.
`TestKnownIssueSealedSegmentKeepsTheDelayOfItsInput` shows it.

**Closed** by [a new definition](../chunk-times.md): a time is that of the receipt, and never changes. The rules and tests named above are deleted; `internal/core/read/dates_test.go` has their successors.

## Direct input during a lease retry

**Found by** a review (a model). Under that definition, a node that read no direct input for the 10 s of a lease retry dated it late by up to that time.

**Fix.** A goroutine retries while the session keeps reading and dating chunks, into a queue of up to 16 MiB within the 256 MiB of detached input.
A first version let probes see those reads. A takeover or an end would then have taken a session with queued input for one that had committed it, so probes count no wait and no input until the queue is empty.

**Tests.** `TestInputDuringALeaseRetryHasTheTimeOfItsArrival`, `TestProbeCountsNoWaitForInputDuringALeaseRetry`. **Cost.** That memory, and one uncontended lock per chunk.

**Still open.** Input behind a full window or buffer, or behind `--max-backlog` (`TestKnownIssueInputBehindAFullWindowHasTheTimeOfItsArrival`). Any bound on memory leaves some input unread.
