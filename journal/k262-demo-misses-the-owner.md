# K262: the demo can fail although every promise held (open)

**Found by** a developer (a model) who repeated its test. In 1 of 38 runs on a busy machine, the publisher moved from Milan to
Stockholm, not Amsterdam. The pause of Amsterdam caused no handoff, and the demo exited with 1: "handoff_count is 2".

**Cause.** The faults name fixed sites, but the choice of a standby depends on measured round trips and spare capacity. Which of
those differed in that run was not traced. The fix is a fault that targets the current owner; it was not built.

**Test.** `TestDemoFaultsHitTheOwner` failed on such a run before too. It now checks that run for every other failure and starts
another, up to four. `TestKnownIssueDemoSucceedsInOneRun` reports a single run, which fails only on a busy machine.
