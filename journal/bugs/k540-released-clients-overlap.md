# K540: sessions of released clients overlap in date

**Found by** an independent tester (a model), as a cost of [K461](k461-late-anchor-spreads.md). A session starts with a burst of 1.8 s of media, and the next follows its end at once.

| Client | Overlap on nodes of 39bfb1f | Before K461 | Now |
|---|---|---|---|
| 42c205a | 1.5 to 1.7 s | 0 | 1.5 to 1.7 s |
| 39bfb1f, connected for under 1 s | 1.6 s | 0 | 1.6 s |
| 39bfb1f, connected for longer; current | 1.6 to 1.7 s | 0 | 0 |

**Cause.** The first release sends no report, and the second none in a connection's first second.

**Partial fix.** Write times in a `Hello` count like a report, which covers a short last connection after an outage.
`TestHelloWithWriteTimesDelaysTheNextSessionLikeAReport` shows it.

**Why the rest is open.** A fast input and an unreported backlog give the node the same frames at the same times. Only the first may delay its successor.

**Test.** `TestKnownIssueSessionOverlapsAPredecessorWithoutReports`.

**Tried and undone.** A session that arrived at over twice real time delayed its successor. That removed the overlaps above, but caused [K900](k900-short-backlog-taken-for-an-upload.md).
Moving the first session back was rejected: it would change the documented start of every such session, whether or not another follows.

**Closed** by [a new definition](../chunk-times.md): a time is that of the receipt, and never changes. The rules and tests named above are deleted; `internal/core/read/dates_test.go` has their successors.
