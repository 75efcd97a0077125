# K8: input before a clean close was fenced away (fixed)

**Found by** an independent tester (a model). `baton end` exited with 0 and kept 46 of 100 frames, which a paused node had
received.

**Cause.** The end took a node that missed one probe for one without input.

**Fix.** An end waits for a silent node for its whole 20 s, unless that node is declared lost. **Still open:** a pause
beyond 20 s, such a backlog of an encoder whose close has not arrived, and a takeover. A takeover cannot tell a paused node from a dead one. Waiting would break the
2 s of a resume, and would lose the live video of the new connection instead. Appending the old input after the new session's
bytes would reorder the recording. The agent has neither problem, since it resends.

**No complete fix exists.** The paused node's input has one copy, and the new encoder's first byte must follow it. Until that node answers, no other knows whether there is any.
A takeover that commits after any finite wait fences the input of a longer pause, and one that waits without a limit makes a dead node block the stream. Two cases below that
limit were fixed: [K1001](k1001-end-skips-the-node-of-an-empty-segment.md) and [K1002](k1002-short-timeout-discards-direct-input.md).

**Test.** `TestEndWaitsForTheDirectInputOfAPausedNode`; `TestNewEncoderDoesNotWaitForAPausedNode` shows the
rest. **Cost:** ending a direct stream whose node has died takes 20 s.

**Amounts.** The node logged only its uncommitted chunks, and not even those if the connection had another error. It now always logs them, and
also the bytes that were still in its socket or SRT buffer. See `TestNodeLogsTheAmountOfDirectInputThatATakeoverFenced`.

**A backlog beyond 20 s.** With links of 3.5 Mbit/s between nodes, `baton end` exited with 0 and kept 3.6 of the 15.5 MB that a node had received
over SRT. The probe reply now says whether the encoder has closed. If so, and the node has made progress, an end or a takeover gets
`unavailable` after its 20 s, and a repetition succeeds. Without both conditions the refusals might never stop. See "long backlog" in `TestArbitration`, and
`TestWatchTimeoutSparesOnlyAClosedEncoderWhoseInputIsBeingCommitted`. **Cost:** the caller must try again.

## No timer discards

Each fix above moved a deadline: 20 s for a silent node, 120 s without a commit, 130 s without progress. Each deadline then guessed that no input was left. They are gone (S8).

| Decision | Now |
|---|---|
| An end | After its watch it has the node disconnect the encoder and commit everything. It succeeds on that node's report, or once the node has left the cluster. |
| A session without a quorum | Retries until it is committed, refused for good, or its process exits |
| A timeout | Resumable, unless the node has recorded `IsSessionOver` |
| A takeover after 20 s of a backlog | Disconnects the old encoder in the same way, if its node makes progress |

**Rejected.** Storing fenced input as another stream needs its own authorization, deletion and events, for a fragment without a keyframe. Deriving "no input" from the end reason fails
for `draining`, which both the session and an expiry record: an end would have waited for every node that was stopped cleanly. Hence the new field.

**Found on the way.** An owner that sealed for lack of a write quorum was never asked, since a record version above 1 was taken for the session's own close. A stalled session gave up its
input at a takeover's probe, even if that takeover then failed; it now only reports no session. The expiry of a token discarded what was in the socket.

**Order.** The node keeps the connection for up to 2 s after its last commit, until the fence. Otherwise an encoder that reconnects at once could make the end a `conflict`. The end reads the record
again before it disconnects anything, because a session that resumes after a timeout is a later broadcast (L4).

**Release 3.** The request and the reply are new fields of the existing probe, so no release gate is needed. An old owner is fenced, as before, once it has no backlog, and otherwise the end is refused.
An old node that serves an end or counts a timeout still applies its deadlines.

**Cost.** An end of a live RTMP stream takes 0.5 s longer. The stream of a dead node needs `declare-lost`, a key reset or another encoder before it can be ended, and its timeout leaves followers `incomplete`.
The minimum timeout of [K1002](k1002-short-timeout-discards-direct-input.md) stays, since it keeps a short fault from splitting a broadcast. `protomodel` has no direct input, so the simulator's mutants are the only check of S8.

## Fenced input becomes a remainder

The limit above holds only for the order in the stream. A takeover that did not wait for a paused node, a key reset, a revocation and `baton publish` still discarded input of a living node, and the stream of a
dead node could not be ended. That input now goes to a live log of its own ([design](../direct-remainder.md)), and an end of a timed-out stream succeeds after 20 s without the node.

**Tests.** `e2e.TestFencedInputOfAPausedNodeBecomesARemainder` replaces two tests that asserted the loss. See also `TestInputThatIsReadAfterARevocationBecomesARemainder`,
`TestTimedOutStreamIsEndedWithoutItsSilentNode`, which replaces the refusal in `TestTimeoutKeepsDirectInput`, and the simulator's seeds from 2^44.
