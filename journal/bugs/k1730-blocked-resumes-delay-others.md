# K1730: resumes of blocked streams delayed healthy ones

**Found by:** a tester (a model), with 1,200 streams that had lost two replicas, and retried on a node whose peers replied 60 to 140 ms late. No release has it.

**Symptom:** With idle CPUs, other streams took up to 3.7 s to resume there, and new sessions 7.3 s. Release 0.4 took 0.6 s.

**Cause:** A node ran at most 384 takeovers (2e748b8c), and any reply margin lifted the bound on the wait of the others. A blocked takeover needs no CPU time, but kept its slot until its refusal.

**Fix:** The queue is removed, and every takeover starts at once. The slowest resume took 0.39 s, and the slowest new session 0.64 s.
[Takeovers under overload](../takeover-overload.md#the-queue-and-the-unproven-margin-are-removed) compares both designs.

**Tests:** `TestBlockedTakeoversDelayNoOthers` and `TestStormTakesTwoRoundTrips` in flow/blocked_takeover_test.go.

**Cost:** In a modelled storm of 5,000 streams, the median of the established streams' worst delays is 1.4 s instead of 0.65 s.
