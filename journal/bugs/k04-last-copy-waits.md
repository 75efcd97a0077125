# K4: last copies waited while repair was idle

Found by a review of the project (by a model).

**Symptom.** A third copy lagged for 7 min 40 s. In `workloads/repair-tail.yaml`, the count stayed above 0 for 70 s after all
processes restarted.

**Cause.** A last copy waited for six things: the routine inspection after a degraded seal, the inspection that a scan requests,
its own running job at a lower priority, slots that slower jobs held, the retry backoff, and `unreachable_timeout`.

**Fix.** A degraded seal is audited at once, and one copy makes its inspection urgent and exempt from the pacing of an outage. A
later request raises the priority of a running job at the coordinator, the target and the throttle. Such jobs wait only for each
other, retry ten times as often, and replace one absent replica at once. Inspecting every degraded seal at once would be simpler,
but adds three lease rounds per stream to a reconnect storm.

In one run of that workload, the count was then 0 within 11 s of the restart, and no stream was unreadable after the loss of a site.

**Tests.** `internal/core/repair/last_copy_test.go`, `TestMostUrgentJobWaitsOnlyForOthersOfItsPriority`.

**Cost.** One batched audit per degraded seal. With two replicas down for over 10 s, their segments are copied once even if they
return.

**A third copy behind a full uplink.** Repair left a third copy to a closed writer that still fed it, however slowly. With the owner's uplink full, that took
6 minutes in the simulator, and over 137 s on real nodes (an independent tester, a model). A closed writer now stops after 60 s, and repair continues
(`TestRepairCompletesAThirdCopyBehindItsOwnersFullUplink`). The figures are from the simulator, with 40 streams on an uplink for 50 copies.

| Option | Result |
|---|---|
| Repair never waits for the writer | It fetches bytes that the writer sends too, which `TestRepairDoesNotFetchWhatAClosedWriterStillSends` forbids. |
| The writer marks the replica as failed after 60 s | It forgets the chunks in flight, and counted 2.6 MB as unsent that arrived. The p99 ack delay was 2.9 s. |
| The writer only stops sending | The p99 was 1.2 s, against a limit of 0.6 s. Repair fetched from the owner too, where it always keeps a tenth of the uplink. |
| As before, and the owner is the last source of a copy that it did not complete | Chosen. The p99 stays below 0.6 s. A separate experiment without the owner as a source had 4,768 s of video trailing after 370 s, against 10,708 s without the stop. |
