# K8: input before a clean close was fenced away (partly fixed)

**Found by** an independent tester (a model). `baton end` exited with 0 and kept 46 of 100 frames, which a paused node had
received.

**Cause.** The end took a node that missed one probe for one without input.

**Fix.** An end waits for a silent node for its whole 20 s, unless that node is declared lost. **Still open:** a pause or
backlog beyond 20 s or 48 MiB, and a takeover. A takeover cannot tell a paused node from a dead one. Waiting would break the
2 s of a resume, and would lose the live video of the new connection instead. Appending the old input after the new session's
bytes would reorder the recording. The agent has neither problem, since it resends.

**Test.** `TestEndWaitsForTheDirectInputOfAPausedNode`; `TestKnownIssueTakeoverFencesTheDirectInputOfAPausedNode` shows the
rest. **Cost:** ending a direct stream whose node has died takes 20 s.

**Amounts.** The node logged only its uncommitted chunks, and not even those if the connection had another error. It now always logs them, and
also the bytes that were still in its socket or SRT buffer. See `TestNodeLogsTheAmountOfDirectInputThatATakeoverFenced`.
