# Remainders of direct input

**Problem.** A direct encoder cannot resend, so its node has the only copy of its uncommitted input. Each fence discarded that copy, and each earlier fix moved the guess of when a takeover
may stop waiting ([K8](bugs/k08-fenced-direct-input.md), [K50](bugs/k50-slow-direct-takeover.md), [K290](bugs/k290-absent-backlog.md)). Live logs have since provided what K8 rejected as too costly: a side log with
the stream's authorization, retention and deletion.

**Where it is listed.** None of the rejected options was built.

| Option | Verdict |
|---|---|
| The fenced node adds it to the stream's record | That takes an epoch, and so fences the successor, or needs a request to its owner. |
| The successor lists a log whenever it replaces a direct session | Most of them stay empty, and a status would have to read each. |
| A `lease.Log` beside the record | Chosen. It needs no owner, and has no limit. A status takes one more quorum read, beside its health query. |

The remainders of live-first sessions stay in the record, at about 20 bytes each. Each needs a publisher that never returned, so a move to that log was not worth its code yet.

**Deletion.** The node may write at any later time, so no check before the write suffices. The log is named by an epoch of its session, and is obsolete below `DeletionEpoch`.
Model R shows that the three obvious alternatives fail: the flag `Deleted`, which the next session clears; the epoch at the time of the listing; and a write before the listing, which repair deletes.

**Overlap.** A recovery may commit chunks that the old node never saw acked. The node compares its chunks with the stream's, and keeps only the rest, or everything if that read fails.
The first version stopped there, so that the recording and the remainder concatenated exactly. But a fragment shorter than a GOP then had no tables and no keyframe, and no player opened it.
The node now also copies the stream's chunks from the last keyframe on, up to 16 MiB.

**One path.** A fenced session is a detached one: it spools the rest of its socket, and writes the log after the connection has closed. A first design kept it attached to the new log, which needed
a second set of rules for a lost quorum and for a cluster below release 5. With the spool, both are retries.

**Revocation.** The node cannot tell which bytes of its socket precede a revocation. It reads them for at most 0.5 s of waiting, and puts none of them in the stream.

**Wrong guesses.** An end of a timed-out stream first skipped a node that heartbeats showed as down. An end right after a partition had healed then moved input to a remainder that a wait of one second would
have put in the stream, so the end keeps its 20 s. Three of the first 3,000 seeds failed because the oracle knew no deletion that only a later record had made chosen.

**Check.** With the mutant that discards fenced input, as 0.4 did, the simulator's check of conservation fails within the 100 seeds of its test.
