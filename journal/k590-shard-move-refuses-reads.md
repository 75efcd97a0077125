# K590: a shard move refuses reads of a healthy cluster (open)

**Found by** an independent tester (a model). During `cluster drain`, 15 of 6,316 reads got a retryable `no_quorum` after about 0.2 s.

**Cause.** An undecided majority shortens a round's deadline to `stragglerTimeout`. `redirectRounds` then discards the replies, and keeps
that deadline. At round trips of 120 ms, a busy shard also has no voting majority for 2 to 3 s of its move.

**Tried, not merged.** Extending the deadline in `redirectRounds` removed the early refusals in one run, but not the late ones.

**Test.** `e2e/knownissues/testdata/record/k590_shard_move_causes_false_no_quorum.py`.
