# K1425: a stolen machine could forge a lost segment

**Found by** a tester (a model), who read the code. Whenever a segment had no complete copy, repair read it from any declared node that answered, and checked only checksums.

**Cause.** Nothing distinguished a wrong declaration from that of a stolen machine.

**Fix.** A lost node is a source only within 15 s of an operator's request, which `declare-lost --salvage` repeats while it waits. A waiting `declare-lost` without a flag was rejected as that
request: it is also the command for a stolen machine. Empty probes continue without it, so that the log shows when the node is reachable.

**Test.** `TestLostNodeSuppliesNothingWithoutACurrentRequest`. The other tests of a salvage, and three scripts that showed earlier bugs, now make the request, and assert the same.
**Cost.** One flag in the runbook. Coordinators of 0.4 still salvage by themselves.
