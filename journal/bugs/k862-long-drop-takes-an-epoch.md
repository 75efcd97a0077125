# K862: with webhooks, a drop of 7 to 10 s takes an epoch

**Found by** the author of [K35](k35-dead-encoder-behind-an-agent.md)'s fix, and measured by its tester (models). docs/protocol.md says that a `Join` after a drop of
under 10 s needs no takeover. After drops of 6.5 and 7 s the attempt did continue, with no `Hello` or `Resume`. But the stream had a new epoch,
`interrupted` and `resumed`, and a connection that ended with `timeout`. At 39bfb1f, or without webhooks, such a `Join` has none of these.

**Cause.** `broadcast.interrupted` is due within 8 s, when the node cannot know whether the link will return at 9 s. Receivers discard a `resumed`
that has the epoch of an `interrupted`.

**The two promises exclude each other**, given the documented order of events:

1. Until 9 s, a link that will return then and a dead one look the same: no byte arrives. So an `interrupted` within 8 s of a dead link is also sent for a drop of 9 s.
2. When the link returns, receivers need a `resumed`, or they show a live stream as interrupted.
3. They discard an event that is not above the highest epoch and type, and `resumed` precedes `interrupted` in an epoch. So it needs a higher epoch, which only a takeover gives.

The encoder's half of the promise holds: its `Join` succeeds, with no `Hello`, `Resume` or resend, and only its first ack waits for the takeover. The event was kept,
because a receiver that shows a dead link as live for 10 s has a wrong answer, and a drop of 7 s is a real interruption.

**Partial fix.** A silent link counts as down after 7 s instead of 6, which also covers TCP's retransmission at 6.2 s.

| Option for the rest | Flaw |
|---|---|
| `resumed` in the same epoch, or none | Receivers that follow docs/broadcasts.md show a live stream as interrupted. |
| Events get epochs of their own (not built) | An event would name an epoch that no chunk has, and bytes would follow the interruption of their epoch. The oracle and the promise check both call that a false event. Every takeover would have to skip those epochs; after a rollback none does, and receivers would discard its events. |
| No event before 10 s | That is K35. |

**Contract.** With webhooks, 7 s of silence is an interruption, and the manual says so.

**Tests.** `TestDropOfUnder7SecondsNeedsNoTakeover`, `TestDropOf9SecondsIsAnInterruptionThatNeedsNoHello`.

**Cost.** A dead link's event comes 1 s later.
