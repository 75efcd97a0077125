# Two layers, not a Raft group per stream or a central lease table

## Problem

A regional outage moves 8,000 broadcasters in 10 s. Each needs a new owner and the exact committed
offset, within 2 s, from a server that has never seen the stream.

## Options

| Design | Takeover | Evidence |
|---|---|---|
| Central lease table (ZooKeeper or etcd) in front of a log | 5 to 7 round trips in BookKeeper and LogDevice, most of them through one leader, after a 3 to 20 s session timeout | Counted from their protocol documents; not built |
| One Raft group per stream | An election timeout, then 2 round trips; the group's members are fixed, so a broadcaster who moves 800 km writes through a far leader | NATS JetStream on this job: 8 to 14 s at p99 after a server dies |
| A leaderless register per stream for ownership, single-writer segments for bytes | 2 round trips, no timeout | Chosen |

The deciding observation is that the encoder is a better failure detector than any timer: its
`Hello` is proof that the old connection is over. A design with elections throws that away.

Separating the layers also lets their quorums differ. Ownership is a few hundred bytes, so it can
afford five copies in five regions. Media is 240 Gbit/s, so it gets three copies near the
broadcaster and commits on the nearest two.

## Decisions within the design

**Callbacks under a mutex, not an event goroutine.** The state machines are single-threaded so that
the simulator can run them. A dedicated goroutine would add a thread wake-up to every message, and
wake-ups were 30% of JetStream's profile on this machine. Events run on the caller's goroutine.

**CBOR structs, not protobuf.** Generated types would have needed a conversion layer to keep `Epoch`
and `Offset` distinct. Only the two messages sent per chunk have their own encoding.

**The writer never retransmits.** TCP loses an append only when a connection breaks, and a roll
already handles a broken replica. Dropping retransmission removed a retained window per replica and
a second recovery path. The cost is one roll per stream when a media connection is reset.

**Appends renew the lease.** The first design had one heartbeat per pair of nodes. That cannot tell
a replica that a live node has abandoned one segment, say after a failed takeover, so it needed a
per-segment query as well. A live stream sends ten appends a second anyway; only an idle one pays,
with an empty append every 0.8 s, batched with the rest.

**A later attempt starts at a higher epoch.** With `token epoch + 1` for every `Hello`, an abandoned
attempt that won its `Prepare` costs the next one a round trip, and the two can duel. The first
epoch is now the token's plus the number of attempts since, at most 16. L1 allows any epoch.

**Rejected: the encoder's acked offset as a watermark.** It would shorten some tail copies, but a
wrong client could then get single-copy bytes sealed.
