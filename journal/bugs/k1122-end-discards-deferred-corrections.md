# K1122: an end discards deferred corrections

**Found by** an independent tester (a model), as the cost of [T5](k803-sealed-segment-keeps-a-delay.md). An encoder ran at 70% of real time for 29 s, then at 100%, and ended 30 s later.
Its last 42 s stayed up to 8.6 s early, as with 39bfb1f. Before T5 the error was at most 4.2 s through `baton publish`. A discontinuity or a sleep within 110 s has the same effect on the video before it.

**Cause.** An end cannot confirm a deferred correction: a delay before a pipe that ends without a catch-up has the same arrivals. Adding it there would bring back K803, so that was not built.

**Test.** `TestKnownIssueEndDiscardsDeferredCorrections`.

**Closed** by [a new definition](../chunk-times.md): a time is that of the receipt, and never changes. The rules and tests named above are deleted; `internal/core/read/dates_test.go` has their successors.
