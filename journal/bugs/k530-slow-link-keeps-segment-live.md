# K530: one slow link kept an abandoned segment live

**Found by** a tester of fixes (a model); new with the [fix of K119](k119-reader-fences-owner.md). An owner's process restarted and served another stream,
and its link to one replica had a round trip of 500 ms. The status of all 12 abandoned streams was then `unavailable`, and 7 were still unsealed after 30 s.

**Cause.** That replica took the other stream's bytes for a live owner, and each denial arrived after the 0.4 s for which it waited.

**Fix.** A denial that arrives within 8 s counts for the probes of the next 5 s. Letting the owner's direct reply decide was rejected: it is late
too if all its links are slow.

**Test.** `TestLateReplyOfAnOwnerEndsTheLeaseOfItsClosedSegment`. **Cost.** Such a seal takes one more probe than before K119.
