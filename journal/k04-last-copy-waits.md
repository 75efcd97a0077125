# K4: last copies waited while repair was idle (partly fixed)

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

**Open.** Repair leaves a third copy to a closed writer that still feeds it, however slowly. With the owner's uplink full, that took 6 minutes in the simulator,
and over 137 s on real nodes (an independent tester, a model). Without that rule it takes 100 s, but repair fetches bytes that the writer sends too, which
`TestRepairDoesNotFetchWhatAClosedWriterStillSends` forbids. A writer that gives its copy up after a minute was not built. `TestKnownIssueThirdCopyWaitsForItsOwnersFullUplink`.
