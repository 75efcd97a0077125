# K1841: clocks that are ahead delete recordings before the uptime counter runs (open)

**Found by** a developer (a model), as the remainder of [K1540](k1540-fast-clocks-delete-recordings.md).

**Cause.** Below the minimum release 5, age is measured by the calendar alone. The counter then starts from the calendar, which thus dates the segments that exist by then.

**Why it is open.** A coordinator of 0.4 deletes by its own rule, and no message or record makes it wait for a counter. Pausing expiry on the upgraded nodes would protect only their
streams, and fill disks for as long as an upgrade stays incomplete. Counting every existing segment from the counter's start would keep it for one more `max_age`, also when that is first set to free disks.

**Tests.** `TestKnownIssueFastClocksAdvanceNoExpiryBesideRelease4`, `TestKnownIssueFastClocksAdvanceNoExpiryWhenMaxAgeIsFirstSet`.
