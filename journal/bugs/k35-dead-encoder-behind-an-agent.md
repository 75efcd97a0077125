# K35: a dead encoder behind an agent stayed `live`

**Found by** an independent tester (a model). The encoder died, its agent kept running, and the stream stayed `live` with no event.
`broadcast.interrupted` also took 10 s for a dead link, and 30 s for a silent direct encoder.

**Cause.** Only the end of a connection interrupted a broadcast.

**Fix.** An owner whose encoder is idle seals its segment as after a disconnect, but keeps the connection. The record is that of any
`disconnected` stream, so events, the timeout and nodes of earlier releases need no change. The next chunk or `End` makes the owner take the
stream over again. Meanwhile it reads the record twice a second, since no fence reaches it.

| Encoder | Is idle |
|---|---|
| `baton publish` with `--listen` or MPEG-TS, and `client/mpegts` | When it says so in a `Report` or `Hello`, after 6 s with no input and nothing unacked |
| Direct RTMP or SRT | After 6 s without a chunk |
| Any WebSocket | After 7 s ([K862](k862-long-drop-takes-an-epoch.md)) without a byte, if events are on. Otherwise a rejoin or the timeout of 10 s comes soon enough. |

The event came 0.1 to 0.3 s after that in each case, and none after a gap of 2 s. Before a broadcast's first byte the segment stays open, or a
waiting follower would get a timeout. The status then says `disconnected`, and the live list omits the stream.

**Rejected.**

| Option | Flaw |
|---|---|
| The agent disconnects (bc913e6) | It missed an end, a replacement and a revocation: [K610](k610-idle-agent-loses-the-next-broadcast.md), K611 and K620. |
| The node takes every publisher without a chunk for idle (the withdrawn e548b14) | It interrupts programs that rightly send now and then, and a large chunk on a slow link. |
| The owner closes the connection at the next chunk | A `Join` after a drop of under 10 s must continue the attempt. |

**Tests.** `TestIdlePublisherStaysConnected`, and in the simulator `TestSilentEncoderInterruptsItsBroadcastWithin8Seconds`,
`TestSeedsWithIdlePublishersKeepThePromises` and the others of `idle_test.go`.

**Cost.** The first chunk after a pause waits for a takeover, and has an epoch that no `Resume` named. An idle publisher costs two quorum reads
a second. An agent keeps a stream `live` while it or its node is of an earlier release.
