# K41: a receiver that hung for some streams delayed the events of others

**Found by** an independent reviewer (a model): a delay of 64 s. Events also kept using a silent HTTP/2 connection, and ignored `Retry-After`.

**Cause.** Each hanging request held one of 64 slots for 15 s, and first attempts and retries shared one queue.

**Fix.** Retries use at most half of the slots, and fewer failures go first. Among equals, the oldest and the newest take turns. HTTP/2
connections are pinged, a timeout closes the idle ones, and `Retry-After` is obeyed for up to an hour.

**Still open.** A first attempt is not known to hang. If 64 of them start at once, a later event waits for their timeout, and one
within the burst may wait for several. No order avoids that while a node has at most 64 requests and each may take 15 s.

| Other option | Result |
|---|---|
| A request gives up its slot after 1 s | Built: the delay is 2 s, but a slow receiver gets 1,024 requests from each node, against the documented 64. |
| A shorter timeout, or canceling slow requests | Breaks receivers that use the documented 15 s. Not built. |

**Tests.** `TestRetriesOfHangingStreamsDelayNoOthers`, `TestBurstOfHangingStreamsDelaysLaterEventsByOneTimeout`, `TestSenderLeavesSilentConnections`,
`TestRetryWaitsForTheDelayThatTheReceiverNames`, and `TestKnownIssueBurstOfHangingStreamsDelaysOtherEvents`.

**Cost.** The backlog after an outage of the receiver is sent with 32 requests at a time.
