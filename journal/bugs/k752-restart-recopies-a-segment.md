# K752: a takeover after a restart copied a whole intact segment

**Found by** an independent tester (a model). With one of three sites down and another restarted, resumes took 9 to 13 s, and sent over 100 MB.

**Cause.** A restarted replica has no watermark, so a recovery that counts only its reply takes the whole two-copy segment for the tail. That happened when its reply came first,
and, since [K109](k109-takeover-awaits-old-owner.md), when the owner's reply was ignored for a slow unacked tail.

**Fix.** An ignored replica still counts as a copy up to the second length; `A-slow-tail` models that. A tail that is a whole segment of over one page waits up to 0.2 s
for the missing replies, and a later reply that shortens the copy starts it again. Keeping only the ignored watermark would not cover two restarts.

The first version took the second length even if a late reply had made it the longest, and so sealed bytes that had one copy. Seed 328 of the simulator showed that.
The seal on full disks, from which the code came, had the same mistake. It can now find a second tail, and so takes a new epoch after a discarded copy (seeds 30086 and 31555).

**Tests.** `TestRestartedReplicaDoesNotCopyAnIntactSegment`, `TestIgnoredReplicaIsNoCopyOfALongerLateReply`.

**Cost.** 0.2 s before the copy of such a segment if its other replica is down.
