# Readers across a handoff

## Problem

A reader added 300 to 500 ms to the ack delay of a moved stream, and waited 1.4 s or more for a lost relay. Traces of
each subscription and push, in the load model and on packets, showed three causes. Times are in ms.

1. A source was replaced only after 900 of silence, and a relay after 1,400.
2. The new owner heard of a reader's node only after that node had seen the record.
3. Its read lane to that node did not exist. Such a lane has one socket until a backlog has waited, and five more three round
   trips later. At a round trip of 100, the first chunk took 480 and the next ones 100 each. At 120, a keyframe took about 900.

Wrong guess: the record was late. The watch on the acceptors delivers it about when the owner has it.

## Decision

| Mechanism | Replaces |
|---|---|
| A follower pings its source and the owner. A node is left when no chunk arrives and its pong is overdue. | The relay's answer timer. The two timeouts remain only for a node that answers pings and sends nothing. |
| While the owner is silent or an outlier, the other replicas are backups. A subscription continues into a segment that its node writes. | The subscription after the record |
| Pushes enter a region through a gateway, whose lane is always open. | One wide-area lane for each pair of source and relay |
| A source is kept until its successor has caught up. | |
| Readers leave a late outlier. | |

Pings belong to a pair of nodes and not to a stream, and also bring the outlier status. Pushes stay outside flow control: a
full link makes its node an outlier, which loses its readers and is avoided as a source, relay and gateway.

## Figures

All were measured together with the lateness signal and the standby as a replica, on which the rules about outliers depend.

The model has 300 streams on 30 nodes, each with a reader on a random node, and loses a region. Each cell is the range, over four
seeds, of the worst read delay. The worst ack delay of the moved streams was 710 to 880.

| | Start | Moved streams | Reader's node lost |
|---|---|---|---|
| Before | 1,117 to 1,158 | 1,104 to 1,267 | 1,295 to 1,508 |
| After | 786 to 809 | 758 to 1,085 | 689 to 927 |

One of 15 nodes becomes slow or is lost. These are the worst of two seeds, before and after.

| Fault | Readers of its streams (their acks) | Readers on it | Other readers in its site |
|---|---|---|---|
| Power loss | 1,217; 984 (733) | 1,120; 673 | 2,383; 828 |
| Outbound link | 1,852; 1,326 (1,207) | 1,966; 1,177 | 1,755; 769 |
| Inbound link | 2,207; 4,038 (3,486) | 3,982; 2,431 | 2,529; 1,013 |
| CPU | 2,508; 1,961 (2,160) | 2,330; 1,253 | 1,393; 659 |
| Syncs of 800 | 521; 503 (240) | 762; 389 | 947; 550 |

On packets, `reference-storm` ran with 48 streams, half of them moved, and its 60 readers; the busy host could not carry 300. One later run with 300, on an
idle host, had worst read delays of 1,138 and 1,184 at an ack delay of 1,017.
The runs alternated. A third run before the change was invalid for harness lag.

| Worst delay | Before | After |
|---|---|---|
| Ack, moved streams | 1,086; 886 | 874; 792; 799 |
| Read | 1,680; 1,390 | 907; 877; 916 |
| Read, node cut off | 1,921; 1,426 | 1,009; 1,047; 961 |
| Bytes between sites per acked byte | 2.51; 2.58 | 2.67; 2.66; 2.62 |
| CPU seconds | 95; 107 | 105; 113; 110 |

`reader-fan-out` had a lag p99 of 44 before and 46 after, and a maximum of 265 and 153, in one run each. A second pair had 44 and 44.
Its nodes took 16% more CPU time in both pairs. The padding, which an early standby had skipped, is 4.5% of a profile; the rest was not found.

## Steps

The first steps were measured while the model still gave a new read lane six sockets at once.

| Step | Alone |
|---|---|
| Pings after 150 of silence, and backups | Lost relay or replica in the single-fault runs: 1,159 to 452. Moved streams: no gain, while the standby was no replica. |
| The standby as a replica, with the other changes to flow control | Moved streams: 919 to 1,145, to 871 to 948 |
| Keeping the previous source | Steady state, when a relay stopped being an outlier: 1,010 to 267 |
| Pinging all the time, not only in a silence | Moved streams: 842 to 902, to 796 to 891 |
| A standby reads the record when it reports a failure | Reader's node lost: about 100 |
| The standby also reports an outlier | Readers behind a slow outbound link: 1,987 to 1,302. The advice had waited 1.8 s behind chunks. |
| The outlier tells the reader's next node to follow | Readers on a slow node: 60 to 150, and nothing behind a slow outbound link |
| Gateways, and padding that waits for the first chunk | On packets: 1,392 to 1,027, one run each. A standby that was dialed before the first chunk had got no padding. |

## Not chosen

- **A replica in the reader's region as the source.** It took 40 off the median start and nothing off the worst, since two of five regions
  have no replica, and a third copy may trail. It was measured and not committed.
- **Following the standby in steady state.** Its lane would be warm, but every chunk would wait 40 to 60 longer, and the loss of a
  standby's region would become a handoff for readers.
- **Permanent backups.** They triple the subscriptions, and their windows would still be cold.
- **Dialing six sockets at once.** By calculation it saves one round trip of about seven, and costs six sockets for each audio stream.

## What remains

- A gateway's window is cold unless it carries other pushes. A keyframe then takes two more round trips.
- A reader of a slow owner is as late as its publisher, and one on a slow node waits until that is found to be an outlier. With a
  slow inbound link that took 0.5 to 2 s, and in some runs of the model more than 6 s.
- Lanes within a region, and those of fetches, are still opened on demand.
- A region's gateway may be in another site than the reader, which then receives that copy too.
