# Tails in a storm, without a change of rule S4

## Problem

The load control was ported without `CanResend` and `RebuildTail`. In the model's reference storm, the moved streams' p99 was then
1.09 to 1.83 s on eight seeds, against 0.96 to 1.07 s on three at e548b14. A trace of each takeover's states showed two groups in the slowest 1%:

| Group | Times after the outage, in ms |
|---|---|
| The standby lacks the last chunk of the other replica | `Hello` at 350, recovered at 470, **tail read at 1,070 to 1,420**, written 50 to 100 later, chosen 110 later |
| The new owner's uplink is full | Resumed at 600, worst ack at 2,400 to 3,000, while third copies probe that uplink |

Up to a quarter of the takeovers have a tail. The two replicas are rarely partners, so its page waits for a dial and for slow start.
`CanResend` would not help: it needs a reply from the dead owner. The gain of e548b14 came from `RebuildTail`.

## Options

Each row is the mean of the moved streams' p99 on the same eight seeds, and includes the second row.

| Change | Seconds | Decision |
|---|---|---|
| None | 1.58 | |
| The fence says how much its sender has, and the reply has the rest, up to 64 KiB | 1.39 | **Kept.** It only changes which bytes a reply carries. |
| The standby is the replica that commits wait for when it is named | 1.19 | It divided the sessions 248 to 152 between two equally near regions. |
| The standby is the replica that placement chose second | 1.28 | Up to 314 to 111 |
| Of two equally near copies, the standby's is the one that commits wait for | 1.18 | **Kept.** The sessions stay evenly divided. |
| That, and optional traffic pauses for 0.5 s at each takeover by a standby | 1.23 | The median gained 25 ms, and the p99 nothing. |

**Cost:** a reply of 64 KiB delays other lease messages between those two nodes by up to two round trips on a cold connection.

**Remains:** a tail with a keyframe, or at a standby in a farther region, is still fetched in 0.35 to 0.9 s. Only a change of S4 removes that. [Rebuilt tails](rebuilt-tails.md) did, and replaced the replies of 64 KiB.
