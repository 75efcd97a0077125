# K872: promisecheck flagged a refusal that promise 5 allows

**Found by** an independent tester (a model). In seed 75003 one replica was erased while another was paused. Four `Hello`s got `no_quorum`, and violated `resume_within_2s`.

**Cause.** The checker took a fault for over once its node was ready. The open segment stays blocked until the other replica returns (K20).

**Fix.** A `no_quorum` is exempt only if it names a replica whose outage continues, and another node lost its disk or witness during that outage. The output counts
those as `resumes_blocked_by_a_reboot`. Extending the fault to the end of the outage was rejected: it would exempt every other stream and rule too.

**Test.** `TestOnlyARebootDuringAnOutageMayBlockAResume`. The recorded history now passes.

**Review** by a second tester of fixes (a model). The refusals are right: the segment was on the paused and the erased node, so promise 5's quorum was missing. But the
exemption was wider than that limit. It now also requires that every awaited node is down, that the stream has committed nothing since the reboot, and that the rebooted
node is a replica of the segment, if a status lists that. It still exempts the same five `Hello`s of the recorded history.
