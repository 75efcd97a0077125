# K75: a follower missed the end, and appended the next broadcast

**Found by** an independent tester (a model): a follower that was behind, 120 ms away, or reconnecting while its stream was ended
and published again got the bytes of both broadcasts, and kept running.

**Cause.** A read was bound to the stream's name. It ended only if the *latest* record said so, and a reconnect named only an offset.

**Fix.** A following read carries an offset in the broadcast that was the latest when it opened. `FollowBroadcast` ends at that
broadcast's end, from the record or else the broadcast log, and returns only chunks below the watermark of the node's own record.
The reply's `Baton-Broadcast-Offset` header gives that offset, and the client repeats it in each reconnect.

| Option | Result |
|---|---|
| A query parameter | The previous release refuses unknown ones, so a reconnect would fail during an upgrade. It ignores a header. |
| Look the end up at each discontinuity | Outside the simulator, and a quorum read per reader. Not built. |
| Bind to the node's cached record | A node that has not seen the next broadcast begin would end a new reader with the previous one. |

**Tests.** `TestFollowerStopsAtAnEndThatItsNodeMissed`, `TestFollowerThatIsBehindStopsAtTheEndOfItsBroadcast`,
`TestFollowerFindsItsEndInTheBroadcastLog`, `TestFollowerThatReconnectsStopsAtTheEndOfItsBroadcast`.

**Cost.** The first request of a follower by offset or time waits for one shared quorum read, even if its node already receives the stream.
