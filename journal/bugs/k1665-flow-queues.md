# K1665: on several connections, acks come in batches

**Found by** a review of the tests (by a model). An encoder that follows the recommended bitrate is sometimes over 2 s late, and `--max-backlog 2s` sometimes blocks a write for over 1.5 s.

**Cause.** On a full link that queues each connection by itself, the probe finds no queue. It also overtakes the other connections' pieces, which counts as loss. The pool grows to 20 or 24,
and later pieces take the rate from the oldest. In the Reno model that happened on 6 of 9 such links, and the stream then advanced in steps of up to 0.7 to 1.9 s.
The fake uplink of the client's tests is such a link. The delay of K48 in [its record](k48-fan-out.md) was measured on one too.

**Open.** No fix was built. Growth could require that the previous step has raised the rate, but when loss begins, the earlier rate is that of the media, which a few connections do not reach.
The kernel's counters tell the two links apart. With the default transport they already move such a path to QUIC, if UDP passes.

**Test.** `TestKnownIssueFullLinkWithFlowQueuesGetsFewConnections`.
