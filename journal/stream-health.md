# Stream health

## Problem

The status blamed the creator for the cluster's faults. A killed owner read `reconnected`, and a drain or a move `closed`. A connection ended
when its end was recorded, so a 27 s outage counted as connected time. Behind a slow link, a backlog of 21 s read "8.9 s, reported 0.3 s ago".

## Why a connection ended

| Option | Result |
|---|---|
| The encoder says so in its `Hello` | RTMP and SRT encoders cannot, and no encoder can tell a dead node from its own dead link. Not built. |
| The new owner's heartbeats | A killed owner resets its connections, and the client moves long before a heartbeat is missed. Used only where the standby has already said `silent`. |
| Ask the old node when the status is read | No record version, but a node that restarts a day later looks like one that died. Not built. |
| Ask the old node after the takeover, and correct the record | Chosen. It costs one message per handoff, and a record version only if the answer changes something. No ack waits for either. |

The first version asked only after an encoder's takeover. After a pause of all nodes the owner renewed its lease once, lost its
quorum and expired, and the pause counted as connected. An expiry now asks too.

The time comes from the old node, or else from the replicas' last append. If the owner and both other replicas have restarted, it
is the date of the last stored chunk, whose header the fence reads anyway: 27 s with all nodes down had still counted as connected. A backlog makes that date
too early. Without timestamps nothing has the time, and the connection ends at its seal.

## Backlog

A report queues behind the media that it describes. A timestamp from the encoder would date it, but only for new clients. Its
`acked_offset` already does: it was written before the next ack. The owner keeps its commits to the second, and subtracts what it has committed
since, at the reported rate. In `TestBacklogIncludesTheDelayOfItsReport` the estimate stays within 2 s of backlogs of up to 50 s.
