# Repair, deletion and archiving

## The problem

Without repair, a wiped node never got its segments back, so a second wipe lost acked bytes, and
`baton cluster remove` never finished. Nothing deleted a copy either. Repair has to work with no
owner, cost nothing per retained segment while the cluster is healthy, and stay out of a storm.

## Who repairs

The first two options were rejected on paper, and not built.

- **One acceptor per shard scans its own registers.** A round ends at a majority, so that acceptor
  can miss a descriptor permanently, and nothing would ever audit it.
- **Every acceptor audits, staggered by rank.** Under a long backlog the later ranks repeat the work,
  and each segment is counted five times.
- **Every acceptor reports, and one coordinator per stream inspects by quorum reads.** Chosen. A
  chosen value is on a majority, so some live acceptor reports it. The inspection is level-triggered,
  so retention, archiving, the reconnect window and sealing after a cold start share one retry loop.
  Five seals in a row cost one inspection, and the following 20 idle minutes none.

## Cost of a healthy seal

The first version read a quorum in every inspection, and each replica checked each closed segment.
In the simulator that was 36 quorum requests, their replies and 14 repair messages per seal: 86
messages, from 10 s after the seal, where a takeover needs about 26. Now:

- The coordinator audits from its own registers. Reports carry the reporter's revision and a flag, so
  a stale coordinator, a gap or any work still leads to a quorum read.
- Replicas do not check closed segments. A deletion is broadcast instead, and an abandoned tail
  waits for the sweep.
- Routine inspections wait 30 s, on aligned deadlines so that reports and audits share messages.
- Quorum inspections are limited to 10 per second while a node is absent.

Together they leave the 14 repair messages for a lone seal, all of them batchable; the parts were not
measured separately. The price is that a short replica is found after 30 to 100 s, not 10 to 30 s.

On `cellular-churn.yaml` for 75 s, 279 reconnects cost 1,260 repair messages, 4.5 each, and 2 quorum
inspections; inspections due after the run are not counted. That run also showed the first sweep and
scrub looking up segments written since the start. Listing before the delay cut the cluster's
descriptor list requests from 3,425 to 317 (one run each).

A restart still caused a quorum inspection of each retained stream that involves the node.
[history.md](history.md) replaces that, and the coordinator per stream.

## Deleting a copy that a repair may still list

The first design had a copy carry the descriptor version that will list it. That needs a synced
write per copy, and a rolled-back disk restores an old value. Instead, a node that wants to delete
an unlisted copy has the next version chosen with unchanged replicas. That defeats every swap that
any of its boots could have enabled, with no stored state, for one compare-and-swap. Trimmed,
abandoned and fully archived segments skip it, since those states are final.

Removing that swap, either half of the exclusion between a copy and a deletion, the check that the
segment is closed, or the check after a late copy each fails a test. Three of those five mutants
survived the first version of the tests.

## What the simulator found

With the production audit delay of 10 s, 1,000 seeds passed, but they ran only 258 inspections.
With 100 ms, 10 of 774 seeds failed. Nothing had swapped descriptors concurrently before.

1. `ListDescriptors` omitted a live register if its write-back lost the Accept round, because those
   replies carry no value. Replicas took the omission as proof that the segment was abandoned, and
   deleted acked data. The first guess, a target wiped between its copy and the swap, was wrong.
   The listing is fixed, and absence now needs contiguous neighbours as evidence.
2. A reader's write-back makes the register unconfirmed for the next reader, which starts its own.
   One swap drove a register to ballot 242. Readers now wait and read again first.

After both fixes, 9,994 of 10,000 seeds passed, with 287,502 inspections and 230,653 deletions. In
the other six, a removal that repair now completes made the simulator destroy a node in the phase
that it assumes to be free of faults.

## What a million seeds found

- **Two seeds never sealed a segment.** All its replicas restarted, a probe reply was lost, and the
  owner was reachable, so the inspection was not repeated. A restarted replica now causes a retry.
- **Six seeds kept an obsolete copy for over 40 s.** Each was an abandoned segment, which only the
  sweep finds, on a node with 145 to 373 copies. At 10 per second, the rest of one pass and the next
  took 41 to 57 s, and then deleted it. A fixed limit contradicts that rate: for such copies it has
  to be two passes. A faster sweep, or a check of each closed segment, would bring back the quorum
  reads removed above, only to free an uncommitted tail sooner.

## A count that did not reach 0

On real processes, with a 1 s audit delay, about 20 connections per second and bit flips in one
node's chunk files, the under-replicated count was never 0 for three polls in a row within 67 s.
The scrubber was still in its first pass: the node logged 64 corrupt records, the last one 2 s before
the timeout. The first guess was a segment for which two nodes found no source, but retention had
just trimmed it. The count itself was not recorded, and three more such faults did not repeat the timeout.

Sampling showed a second cause. Reconnects alone keep raising the count, and a repaired segment
stayed in it until the next inspection: 16.6 s in a test with default settings. That inspection now
runs a tenth of an audit delay after the stream's last repair. Without faults, all three nodes
reported 0 in 12 of 67 samples before and 27 of 68 after (one run each; the older binary also lacks
unrelated commits). Decrementing the count at each repair was rejected, since a concurrent inspection
could then produce a false 0. The earlier inspection merges fewer reports; that cost was not measured.

It still left 0 under reconnects alone. The segments do lack a copy: a takeover fences the
farthest replica before the last chunks arrive. They wait 30 to 100 s for an inspection, uncounted,
and are counted only while that inspection's repair runs. At 200 reconnects per second the count could
never be 0, so an operator could neither wait for it nor alert on it.

A segment now does not count during its first 2 minutes if it has two complete copies, a repair is
possible, and none of its nodes restarted, is unreachable or has a full or failed disk. In the soak,
with 19,222 reconnects, the cluster's count was then 0 in all 120 samples. A wiped node's segments
count at once, as before. A second gauge for the age of the oldest segment was not built: it would
serve the alert, but not an operator who waits for 0.

## A last copy that waited

In `workloads/repair-tail.yaml`, one site returns with an old disk and then every process restarts, at 64 s. The count
stayed above 0 until 135 s with repair idle. The first guess was a job stuck at a low priority. A log of every task showed two
other causes: the count was unknown, not positive, while degraded segments awaited a routine inspection, and a scan that
found a last copy without a descriptor register left it to an inspection 10 to 20 s later. Reading the code for the same
kind found the guessed one too, and three more.

| A last copy waited for | Now |
|---|---|
| The routine inspection after a degraded seal, 30 to 100 s | An audit at the seal, and an urgent inspection if it finds one copy |
| The inspection that a scan requests, 10 to 20 s | It is urgent, and skips the pacing of an outage |
| Its own running job, which kept its priority at the coordinator, the target and the throttle | A later request raises all three |
| A slot that slower jobs held | Jobs of the first priority wait only for each other |
| The retry backoff, up to 320 s | A tenth of that |
| `unreachable_timeout`, 10 min, with two replicas down | One of them is replaced after the scan |

Inspecting every degraded seal at once would be simpler, but adds three lease rounds per stream to a storm. So a seal whose
replicas are all reachable is inspected at once, and one with an unreachable replica costs only a batched audit.

| Version | First sample with a count of 0 (every 5 s) |
|---|---|
| Before | 135 s |
| Early inspections | 90 s |
| Also counting a repair that a scan had queued toward its stream's recount | 75 s |

One run each, on a shared machine. Two more runs of the last version also had 0 at 75 s, and no unreadable stream after the loss of a site.

## Copy rate

A copy fetches from one source at a time, since hedged reads would double the traffic exactly when
the link is full. All copies to a node share a window of batches. A batch is congested if its append
takes over 40 ms, or its fetch over 80 ms plus two round trips. The first window was AIMD, up to 16.

One run of `workloads/large/wiped-node.yaml` with 20 live streams, five nodes on one disk, and other
load on the machine. The harness marked it invalid (lag p99 70 ms, limit 50), so it is indicative.

| | |
|---|---|
| Repaired | 11.3 GB in all, complete 42 to 47 s after the node started; the audit delay is 10 to 20 s of that |
| Sustained rate | 325 MB/s over 30 s |
| `dd`, 2 MiB direct writes, one sync at the end | 940 MB/s |
| `dd`, each write synced, beside a reader | 431, 443 and 475 MB/s |
| Live ack delay, p99 of each second | 89 to 92 ms before; at most 99 ms during the repair |

That is 35% of the first limit and about 72% of the second, which is closer to what repair does when
its sources share the disk.

The disk was a wrong guess. The window had been sized for batches of 2 MiB, and fetches were later cut
to 1 MiB: 16 of them per 50 ms are 335 MB/s. The harness lag did not recur once runs had CPU priority
over the machine's other work (p99 3 ms in each run below).

In the following runs only the restarted node was on the disk, and the other four on tmpfs, so that
sources do not compete with it. Other work did use the disk, and `dd` (2 MiB direct writes, before
and after each run) shows how much that varied. First, one run of 3.7 GB for each option:

| Window | MB/s over the middle 80% of the bytes | `dd` |
|---|---|---|
| AIMD up to 16 | 322; then it fell to 7 and did not finish, while another process also saw the disk stall | 662, 627 |
| AIMD up to 64 | 470 | 377, 528 |
| Up to 64, +1/8 per batch and -1/2 per congested batch (chosen) | 470 | 547, 475 |

Those runs do not separate the last two. The model in `throttle_test.go` does: with one batch in 20
slow at random, AIMD uses 15%, 55% and 88% of disks of 1,000, 250 and 50 batches per second, and the
chosen rule 98%, 98% and 91%. The price is a longer queue: at most 80 ms against 60.

Then `wiped-node.yaml`, with 12.3 GB repaired. All three runs were valid, without a violation.

| MB/s from first to last byte | From the node's start | `dd` | Highest ack p99 of a second during the repair |
|---|---|---|---|
| 516 | 340 | 627, 611 | 98 ms |
| 726 | 420 | 434, 524 | 98 ms |
| 495 | 331 | 662, 588 | 101 ms |

Ack p99 is 97 ms without repair, and 116 to 150 ms in the second of the kill. The first byte follows
the start by 12.4 s, which is the audit delay. With all five nodes on tmpfs, one run reached 880 MB/s.

## Archive

The simulator's seam is per segment and not per object. A seam per object would put the encoder in
the state machines, which may not checksum payloads, and would hold whole segments in memory.
The index precedes the payload in pages of 1,024 headers, so HLS reads no payload, and a read with
cached index blocks is one ranged GET. Verification reads the object back: it doubles the traffic,
but needs no checksum extension, and lets a repeated upload find that it has nothing to do.

An upload can complete after its segment was purged. The uploader first checked for that in memory
only, and in 4 of 40,000 seeds it crashed in between and left the object. Using the local copy as
the marker would keep trimmed copies on disk during an outage of the store, when space matters most.
The second version synced an intent before each upload. It still left an object in 4 of 200,000
seeds, because a wipe destroys the intent too. Only the bucket itself knows of such an object, so a
sweep of the bucket replaced the intents. Two other sweeps were rejected by estimate. Listing all
objects grows with retained bytes: 19 million objects a day at 40,000 streams. One listing per trimmed
record, on every acceptor, grows forever, since records are never removed. The sweep that runs skips
from each stream's first object to the next stream's: one listing and one record read per stream
that has objects, on one node.
