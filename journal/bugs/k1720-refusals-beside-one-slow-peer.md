# K1720: nodes with a quorum refused resumes in a storm

**Found by:** a tester (a model), with a storm of small streams whose standbys and copies were mostly in one city.

**Symptom:** Thousands of `no_quorum` while seven of ten sites ran, and resumes of up to 32 s. With more streams the cluster never recovered.

**Cause:** A takeover gave up after 1.5 s unless most peers were late, so it discarded its work beside one slow replica. The slow node marked peers unreachable whose
pongs were late although their other replies arrived. Every round and fence was repeated on a timer.

**Fix:** Each peer has its own reply margin, any reply keeps it reachable, and requests are repeated only on evidence of a loss.
[Takeovers under overload](../takeover-overload.md) has the design and each change's gain.

**Tests:** flow/late_peer_test.go, flow/blocked_takeover_test.go and `loadmodel.TestStormOnASlowRegionRefusesNoResume`.

**Cost:** A refusal is later while an awaited node answers other requests late.
