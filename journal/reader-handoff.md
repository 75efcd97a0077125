# Readers across a handoff

The sections up to "What remains" describe e548b14. [The port](#the-port) has what changed since.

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

## The port

- Reads no longer pass their node's record, so a chunk that the new owner pushes ahead of it waits for the watch. The node keeps the
  pushed watermark until then; otherwise it would wait a round trip for the next subscription's answer.
- The lag check of a source, which came later, stays. It asks every 300 ms, not every second, and acts at 0.5 s, not 0.8. It now also covers a relay.
- The silence limits grow by `ReplyMargin`, since a change of source over a full link only repeats chunks.
- Backups, subscriptions without a record and `readerAdvice` wait for release 4. Release 3 answers pings, so pongs count for its nodes too.
- A push now carries the replica's watermark, not the end of its chunks, so a read does not return a chunk that a faulty replica published too early. The mutant
  "S6 push below the watermark" then survived its simulator script, and is now run against the replica's own test.
- The standby's padding no longer waits for the first chunk: the standby is dialed after 1 to 2 s anyway.

### Lags above 3 s

On separate machines readers were up to 4.2 and 5.3 s behind the ack. The model's reader had hidden two causes: its node wrote without
backpressure, and it took a long frame for silence. With both corrected, one of 20 nodes slowed to 25 or 100 Mbit/s showed four.

| Cause | Lag | Fix |
|---|---|---|
| The advice to move waits behind chunks on the full link. The standby called the node silent, which a client that still receives bytes ignores. | 6.0 s | The node sends each advice to the reader's standby too, and writes it between the chunks of a batch. |
| An outlier is on time again once its publishers have left, and then kept every new reader. | Grew without limit | It moves readers for as long as it is an outlier. |
| After the ejection, readers alone can fill the link. Lateness covers only copies. | Grew without limit | `LagMeter` samples each reader against the highest watermark that any replica has reported. |
| Pushes have no window, and six sockets against the one of the control lane. The node heard no pongs, so it never found itself an outlier, and its publishers stayed too. | 10.6 s; acks 12 s | A source pushes no chunks to a node whose pong is 300 ms overdue. |

A slow client must not be moved again and again. So a reader counts only if its backlog grows and has doubled, and only together with others.

On real processes, 11 nodes with 22 streams and 36 readers had one link cut to 10 Mbit/s, and then lost a region. The worst lag was 10,161 at 9c3aafe,
and 916 and 906 now. The host was too busy for `quick/slow-servers.yaml`.

### Each mechanism's absence

Two seeds of each scenario, with one mechanism off. The first two columns have a reader for each of 150 streams on 30 nodes, and give the p90 and the maximum of
the worst read delay. The others give the worst lag over a slow inbound link, outbound link (both 50 Mbit/s) and CPU, for the readers of the slow node, all others,
and ten that arrive there after the ejection. These three maxima vary by about 500 between seeds, and the last by more.

| Off | Start | Moved streams | Local | Others | Arriving | Verdict |
|---|---|---|---|---|---|---|
| Nothing | 430; 724 | 744; 940 | 2,107 | 2,161 | 4,128 | |
| Moves off an outlier | | | 10,013 | 3,788 | 4,060 | Kept |
| Moves for lag | | | 2,107 | 1,857 | 5,853 | Kept; without it that lag grows until the run ends |
| Both (loop 20) | | | 17,584 | 1,955 | 6,434 | Kept |
| The standby's repetition | | | 2,781 | 2,509 | 3,979 | Kept |
| Pausing pushes | | 744; 1,024 | 4,353 | 2,493 | 5,218 | Kept |
| Gateways | 808; 1,048 | 989; 1,111 | 3,594 | 1,890 | 5,154 | Kept |
| Backups | | 869; 1,057 | 2,641 | 3,652 | 3,743 | Kept |
| Pongs (loop 21) | | 1,003; 1,333 | 2,962 | 2,573 | 4,770 | Kept |
| Avoiding outliers (loop 21) | | | 2,759 | 2,301 | 4,859 | Kept; the weakest evidence |
| The lag check (loop 21) | | | 2,107 | 2,850 | 2,913 | Kept; `TestFollowerReplacesASourceThatIsSlowButNotSilent` needs it |
| The standby's early record read | | 777; 940 | 1,645 | 1,944 | 4,190 | Kept; the worst delay after the loss of a reader's node is 1,198 without it, and 991 with it |
| Announcing a moved reader to its next node | | | 2,294 | 2,840 | 3,952 | **Removed** |
| Ending a slow node's idle followers after 0.3 s | | | 2,385 | 2,160 | 4,128 | **Removed**; it had helped until pushes paused |

Loops 27 and 28 serve historical reads, which the load tests of `core/read` model.

| Off | Figure | With | Without |
|---|---|---|---|
| Read-ahead (27) | Duration of one fast read | 1.5 s | 24.7 s |
| The node's fetch window (27) | Longest wait on saturated disks | 1.2 s | 3.7 s |
| Refusal of read-ahead (28) | Longest wait on a saturated uplink; hedges | 2.8 s; 3 | 3.2 s; 20 |

### Still missed

`performance` has the scenarios; these are five seeds.

- With 2 of 20 nodes slow, readers that were already there lag by at most 2.2 s; after other changes of the engine, one seed had 2,964. Ten that arrive within 2 s behind a link of 50 Mbit/s lag by 1.3 to 5.6 s.
  They have no standby yet, and get their advice only after the record has crossed that link.
- With every link nearly full, three nodes short of CPU time, a lost region and clients 120 to 160 away, the worst of 150 readers lags by 2.2 to 4.3 s. A move starts at
  about 1 s. The dial then takes 0.4 s, the next node 0.5 to 1 s to fetch the backlog on a cold lane, and slow start 0.6 s. Moving a single lagging reader off a
  delayed node changed nothing (1.8 to 4.3 s), and was not committed. Pushing a backlog that lies in a sealed segment, through the gateway, is the next step.
