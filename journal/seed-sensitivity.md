# Two tests that depended on their seed

Both failed on intermediate builds whose random sequence had shifted. Neither failure is a regression.

| Failing seeds | 39bfb1f | e2a0f3e |
|---|---|---|
| `TestEventsFollowABroadcastAcrossDeadOwners` | 482 of 500 | 482 of 500 |
| `TestLookupCostIsLogarithmic` | 6 of 60 | 3 of 60 |

**Events: [K20](bugs/k20-reboot-during-an-outage.md).** The successor d opens its segment on a, which has just crashed. With 482 seeds it
had not rolled away when the script rebooted a and crashed d. The segment was blocked: a connection got `no_quorum` a minute later, and the missing
event came once d returned. Seed 1 rolled 34 ms before the crash. A delay of 0.2, 1 and 3 s before the reboot left 416, 105 and 0 failures.
The test now waits for the roll, with the same assertions, and `TestSuccessorPlacesNoReplicaOnTheCrashedOwner` has the other order.

**Lookup: the bound has no slack.** The test measures time, and a header read from the node's own replica takes none. With 32 segments only
one header read is remote, so the baseline is 4 round trips and the limit 14. With 1,024, seed 1 takes 13. Each of the three failing
seeds takes 15, through a register merge or more remote header reads. The two lookups together read
18 or 19 headers with all four seeds, so the cost is logarithmic. The failures on 39bfb1f were not traced. The test is unchanged, and can fail
again when the sequence shifts; counting reads in place of time was not tried.

`flow.TestRepairUsesSpareCapacityWithoutDelayingAcks/disk` failed in the same way, and was not traced.
