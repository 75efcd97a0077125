# K8: input before a clean close was fenced away (partly fixed)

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

**Test.** `TestEndWaitsForTheDirectInputOfAPausedNode`; `TestKnownIssueTakeoverFencesTheDirectInputOfAPausedNode` shows the
rest. **Cost:** ending a direct stream whose node has died takes 20 s.

**Amounts.** The node logged only its uncommitted chunks, and not even those if the connection had another error. It now always logs them, and
also the bytes that were still in its socket or SRT buffer. See `TestNodeLogsTheAmountOfDirectInputThatATakeoverFenced`.

**A backlog beyond 20 s.** With links of 3.5 Mbit/s between nodes, `baton end` exited with 0 and kept 3.6 of the 15.5 MB that a node had received
over SRT. The probe reply now says whether the encoder has closed. If so, and the node has made progress, an end or a takeover gets
`unavailable` after its 20 s, and a repetition succeeds. Without both conditions the refusals might never stop. See "long backlog" in `TestArbitration`, and
`TestWatchTimeoutSparesOnlyAClosedEncoderWhoseInputIsBeingCommitted`. **Cost:** the caller must try again.
