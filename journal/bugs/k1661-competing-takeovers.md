# K1661: a resume that competes takes over 2 s

Partly open. **Found by** the promise check and the simulator: 2.3 to 4.5 s beside an end or another session, with a site down.

**Cause.** A takeover ended its backoff with a `Prepare`. Its own acceptor promises at once, so with a site down even a `Prepare` that is then refused preempts the competitor that it must wait for.
That one backed off too, and both waited. Each split vote also waited 150 ms for the dead acceptor.

**Fix.** The last round of a backoff is a read. A takeover that the record refuses sends no further `Prepare`, and one that finds a new competitor waits once more. A takeover whose first proposal was rejected
backs off half as long. No round waits for an acceptor that heartbeats show to be unreachable.

Races with a `Hello` that had no final answer within 2 s, of 12,000. Each has two to five competitors, round trips of up to 120 ms, syncs of 20 ms, and usually a dead site or two.

| Variant | Late | p99 |
|---|---|---|
| Before | 62 | 1.77 s |
| Acceptors decline a new session for 0.5 s after another's majority | 220 | 2.68 s |
| A read, which never extends the backoff | 85 | 1.84 s |
| A read, which may extend it | 39 | 1.66 s |
| That, without waiting for dead acceptors | 13 | 1.53 s |
| That, and half the backoff after a first proposal (chosen) | 8 | 1.45 s |

Declining was the first guess. It fails because the acceptors that have not heard of the majority still promise, which blocks both sides.

**Tests.** `TestCompetingTakeoversSeldomPreemptEachOther`, `TestSplitVoteAwaitsNoUnreachableAcceptor`. **Cost.** One read per backoff, except for a seal.

**Open.** With three or more competitors, a loser can still get its refusal after up to 2.3 s, or `unavailable` (`TestKnownIssueManyCompetingTakeoversAreAnsweredInTime`).
