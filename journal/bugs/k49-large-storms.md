# K49: slow resumes in large storms, and the streams of a slow server (open)

**Found by** earlier runs at scale: resumes took 3.8 s on 120 servers and 21 s on 180, and one slow server left its streams 10 s behind.

**The storm** does not reproduce in the simulator, where computing is free: with 180 nodes and 1,800 streams the worst ack delay is 0.9 s.
`TestStormOn180NodesDelaysNoAckByTwoSeconds` runs it with fewer streams. The loops of [K17](k17-redials-of-a-slow-owner.md) would explain those times,
but checking that takes one machine per node.

**The slow server** reproduces: `TestKnownIssueStreamsOfASlowServerFallBehind`. Its uplink carries the commit copies with 10% to spare. The streams
stay about 4 s behind for a minute, while segment moves resend bytes. Then the repair of the missing third copies starts, commits fall to 85 to 95% of
the input, and the backlog is 51 s after 4 minutes. With 25% to spare no stream falls behind.

**No fix was tried.** Repair probably reads from the slow owner, where bulk traffic always keeps a tenth of the uplink. It should prefer the other copy.

The [new load policy](../load-control-port.md) fixed the slow server. Its test is now `TestStreamsOfASlowServerKeepUp`.
