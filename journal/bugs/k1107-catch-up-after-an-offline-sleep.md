# K1107: a catch-up after an offline sleep moves its correction to a later chunk

**Found by** an independent tester (a model). A publisher woke after 20 s without an uplink, and its first frames were 1.8 s late. The next 2 to 12 s of video were dated before the sleep.

**Cause.** A gain of 1 s withdraws the whole pause, and the remaining lag counts as a new pause at the current chunk.

**Tried and undone** (c9272ff). The pause kept its chunk and only got shorter, which passed the script. But until a catch-up ends, a stalled input looks the same.
In a second tester's runs (a model), an input that stalled during an outage, and ended at 70% of its catch-up, was then 3 to 10 s late in 30 of 30 streams, against 6 before.
A handoff during the catch-up left 33 of 40 segments up to 17 s late.

**Test.** `TestKnownIssueCatchUpAfterAnOfflineSleepMovesItsCorrection`.

**Closed** by [a new definition](../chunk-times.md): a time is that of the receipt, and never changes. The rules and tests named above are deleted; `internal/core/read/dates_test.go` has their successors.
