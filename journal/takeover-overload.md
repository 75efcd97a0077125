# Takeovers under overload

## Problem

A region with 3,900 of 4,600 small streams was killed, on ten nodes that shared four CPUs. Nodes that reached a quorum refused 12,323 resumes with `no_quorum`,
and the longest resume took 32 s ([K1720](bugs/k1720-refusals-beside-one-slow-peer.md)). On 600 nodes, a run with a cut-off region had 851,000 lease
retransmissions and 206,000 round timeouts.

All timeouts followed one reply margin, the upper quartile of the peers' pong delays. One slow peer leaves that near 0, although every takeover may need its
fence reply. On the slow node itself, the margin fell to 0 as soon as its pongs were a second apart.

## Design

**Each peer has a margin of its own** (`env/reply_tracker.go`), from the delay of its pongs, lease replies and fence replies. It lasts for a second after a reply, so an isolated
node has none. Only replies count: a peer's own requests also arrive over a link that works in one direction. A round or recovery goes on while the members that
are not overdue can complete its quorum. This replaced `awaitLateReplies`, the slow rounds and the lease layer's own record of queue progress. The general margin stays as the least margin
of every peer: in a large cluster a node asks most acceptors too rarely to measure them. An unreachable peer has no margin.

**A request is repeated only on evidence.** A lane keeps its order, so a reply to a later request shows that an earlier one was lost, refused, or waits for a disk. A silent peer gets
one copy per interval for all rounds together, and an unreachable one none. On 150 nodes, almost all retransmissions had come from the cut-off region, four per round timeout.

**Every takeover starts at once.** From 2e748b8c on, a node ran at most 384 for encoders. Later ones waited, resumes first, and started under a limit that fell with the general margin, to 128.
The tables call this the final limit. It is [removed](#the-queue-and-the-unproven-margin-are-removed).

## Each change alone

Real processes, on a host with a load average of 60 to 220. Each figure is one run, and the runs differ more by the host than by the limit.

| Build | Moved streams | CPUs busy before | `no_quorum` | Resume p50; max, in s |
|---|---|---|---|---|
| 702b67e3 | 3,900 | 64% | 12,323 | 11.3; 31.8 |
| Margins and retransmissions | 3,900 | 67%; 75% | 0; 0 | 2.3; 5.6, and 1.3; 7.0 |
| And a constant limit of 128 | 3,900 | 86% | 0 | 2.0; 6.6 |
| The final limit, with the node's event queue | 4,400 | 65% | 0 | 1.4; 4.1 |
| The same | 5,000; 5,600 | 77%; 88% | 70; 648 | 2.4; 16.1, and 3.1; 15.7 |
| d377db22, which also awaits delayed peers and paces connections and repair | 3,900, five runs | 72 to 84% | 0 in each | 0.9 to 1.5; 2.1, 3.1, 5.1, 3.7, 2.3 |
| e3016393 | 4,900 | 89% | 0 | 1.8; 6.3 |

Five further runs with 5,000 to 6,000 streams were late before the storm, and so do not count. The first, without the limit, had 618 `no_quorum`, and the others none.

In the load model, eight nodes lose a region, and the nearest one has less CPU time than the others. Delays are each stream's worst, in s, for two seeds.

| 2,500 streams; 0.2 and 0.4 cores | `no_quorum` | Retransmissions | Moved p50 | Moved p99 |
|---|---|---|---|---|
| 702b67e3 | 289, 306 | 6,889, 7,310 | 3.6, 3.4 | 16.2, 19.6 |
| Margins and retransmissions | 0, 0 | 3,303, 4,044 | 2.7, 2.5 | 9.4, 13.2 |
| And a constant limit of 128 | 0, 0 | 1,919, 2,954 | 2.9, 2.8 | 10.1, 9.7 |
| And a constant limit of 32 | 0, 0 | 2,047, 2,912 | 3.5, 4.0 | 15.8, 18.2 |

| 5,000 streams; 0.5 and 0.6 cores, with the event queue | Moved p50 | Moved p99 | Established p50 | Rolls | Handoffs |
|---|---|---|---|---|---|
| No limit | 3.0, 3.2 | 6.0, 6.5 | 2.3, 2.2 | 1,779, 1,187 | 5,000, 5,155 |
| The final limit | 2.6, 2.6 | 6.2, 6.0 | 1.0, 1.0 | 1,055, 881 | 6,507, 6,630 |

So the margins end the refusals, and the limit mainly protects established streams. It does not shorten the storm, and in that run nodes moved more sessions on.
With 2,500 streams and the event queue, its effect was within the spread of the seeds.

## The queue and the unproven margin are removed

Blocked takeovers filled the queue and delayed healthy streams ([K1730](bugs/k1730-blocked-resumes-delay-others.md)). The margin of d377db22 delayed refusals to 3.5 s
([K1731](bugs/k1731-late-refusal-beside-a-slow-peer.md)): a peer whose replies all stop looks the same as one that receives nothing, so a bound of 2 s leaves it at most 0.3 s more.
The load model ran again with the event queue's priorities and the pacing of connections and moves. No run had a refusal, and the two changes of the margins altered no figure.

| Streams | Queue | Moved p50 | Moved p99 | Established p50 | Established p99 | Handoffs |
|---|---|---|---|---|---|---|
| 2,500 | With | 3.0, 2.8 | 9.4, 9.6 | 0.9, 1.2 | 8.7, 8.4 | 2,659, 2,982 |
| 2,500 | Without | 2.9, 3.0 | 10.9, 9.5 | 0.8, 1.3 | 7.3, 8.0 | 3,308, 2,843 |
| 5,000 | With | 1.9, 1.9 | 4.1, 4.3 | 0.6, 0.7 | 2.1, 2.4 | 5,129, 5,259 |
| 5,000 | Without | 2.2, 2.1 | 3.7, 3.5 | 1.5, 1.4 | 2.4, 2.6 | 5,000, 5,000 |

The queue's one clear gain was the median of established streams in the larger storm, where it also lengthened the moved streams' p99. A queue that frees the slots of blocked takeovers was not built.

With real processes, before and after b5f66d00, no run below had a refusal or a violation. The host's load varied, and so did the CPUs' use before the storm.

| Moved streams | Build | CPUs busy before | Resume p50; p99, in s | Handoffs |
|---|---|---|---|---|
| 3,900 | Before | 71% | 1.3; 3.0 | 3,921 |
| 3,900 | After | 91%, 66% | 1.5; 3.6, and 1.4; 3.0 | 3,900, 3,910 |
| 4,900 | Before | 87%, 71% | 1.7; 5.2, and 1.2; 3.6 | 4,908, 4,959 |
| 4,900 | After | 70%, 80% | 1.7; 2.7, and 1.8; 3.9 | 6,033, 4,941 |

The 6,033 handoffs were not traced. A third run after the change, with 3,900 streams, does not count: at a load average of 109 its CPUs were saturated before the storm, and resumes took up to 51 s.
b5f66d00 passed the simulator's seeds 1 to 1,000.

## Wrong guesses, and what is not built

- **A lower limit seemed safer.** With 32, streams that had resumed took the CPU time of those that waited, and the waiting streams' leases expired, which cost a second takeover each.
- **A peer's margin first followed only its latest reply.** A prompt pong then ended the wait for a request that it had overtaken at the disk. The highest margin now stays for a second.
- **Replies alone seemed enough.** With 5,000 and 5,600 streams there were still 70 and 648 refusals. The 70 all awaited the fence of the busiest node, whose pong delay
  can jump from 0 to 1.4 s with no reply between. A peer that still sends and reports that it is delayed therefore got the margin of its overdue pong, for 2 s (d377db22). That is removed too.
- **A takeover's work is not handed to the client's next connection.** Without refusals, a client that gives up goes to another node. A new attempt needs its own Prepare anyway, beside which the
  fence costs no time, and the copy of a large tail already outlives its connection.
- **The lease layer is not the storm's cost.** With its decoding and its store it took about 0.55 ms per takeover on all nodes together, 13% of their CPU time in the first 6 s. Decoding records was 5%.
  A cache of 2,048 decoded records instead of 256 took the decodings per takeover from 21 to 16 in the model. That is about 1% of the storm's CPU time, so it was not kept.

## Simulator

702b67e3 failed 1 of 3,000 seeds, and the first change 3 of 4,000: [K1721](bugs/k1721-missing-object-during-an-outage.md), and once an oracle that overlooked a deletion on which a chosen record built.
With the limit, 1 of 5,000 failed: at 0e70185d, in seed 4368, a healthy node moved its two sessions 3 s after another's power loss. That was not traced. d377db22 passed 3,000 other seeds.
No seed has enough streams for the queue, so 2,000 more ran with a limit of 1, and passed.

## Cost

A node whose slow peer still answers other requests refuses later: by up to six times that peer's delay, and 8 s at most for each step. A peer that stops answering loses its own margin within a second, and the general one once it is unreachable. A request that is lost on the way to an unreachable
peer is repeated only after its next pong or connection, up to 0.4 s later than before.
