# K119: a waiting reader fenced a live owner (partly fixed)

**Found by** an independent tester (a model): a chunk that took over 1.4 s to replicate caused `lease_lost` on all streams of its owner.

**Cause.** Renewals queue behind the chunk, and two replicas' replies decided the probe before the owner's arrived.

**Fix.** The probe waits up to 0.4 s for an owner that heartbeats show to be reachable. Renewals on the control lane would need a message that earlier releases lack.

**Test.** `TestReaderAwaitsAnOwnerWhoseRenewalsAreQueued`. **Cost.** A reader can wait that much longer for the last chunk of an owner whose silence no heartbeat has shown yet.

**Still open.** `e2e/knownissues/testdata/handoff/k119_reader_fences_live_owner.py` passed its first runs, and then failed 7 of 12
concurrent ones. That was not traced. The owner's reply probably takes over 0.4 s on its saturated link, or its heartbeats lapse.
