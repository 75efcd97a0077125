# Pooled payloads

## Problem

With 67 streams of 6 Mbps per node, three nodes allocated 95 KB in 100 objects for each chunk of 75 KB. Allocation, collection and page faults
were 0.9 of 10 CPU seconds per acked GB (s/GB). Replicas already recycled their receive buffers, but an owner allocated each payload, and copied it for each send.

## Method

Three nodes run on packets with client TLS. The figure is their CPU time over the acked bytes, in 6 s after all streams have started.
Runs in turn vary by 10% on a virtual machine, so two builds run at the same time on the same cores; two equal builds then differ by 1%.
For the gain of one change, a build patched for measurement keeps the batch intervals fixed, and replaces each chunk write by a short blocking call.
The host was busy, which raises all absolute figures.

Three things made early runs worthless. Three builds at once saturated four cores. Starved clients made the nodes refuse streams. And a run on tmpfs
that touched the virtual machine's memory for the first time had acks of seconds. The idle fault injector also cost both builds 1.4 s/GB, so a
run on packets without faults no longer has one.

## Options

| Option | Verdict |
|---|---|
| A callback that the writer calls once all replicas have synced a chunk | A prototype. A striped link may still resend the frame after that, and then reads another stream's bytes. |
| **A counted reference in each chunk** | **Chosen.** Each queue, message and disk write holds its own. |
| An arena outside the heap, with the count found by address | It leaves `protocol.Chunk` unchanged, but a forgotten release is then a leak. |

A forgotten release costs only an allocation, so failure paths do nothing, and code that counts nothing gets chunks whose reference is abandoned: live readers,
fence replies, tails, early data and rolls. A stream with readers thus allocates its payloads as before, on the nodes that feed them.

An early release is detected in production, since a test switch would leave real processes unchecked. A reference has the generation of its buffer, so a stale one panics,
and a replica releases the disk write's before it acks. A release also inverts the last four bytes, so a late read fails the chunk's checksum. The simulator pools its encoders'
payloads, and four mutants show that tests notice an early release for a disk write, a reader on either side, and a resend.

## Each change

| Change | CPU time |
|---|---|
| Pooled payloads, which the sends encrypt where they are | −6.1, −5.5, −3.2%. Allocation fell from 95 KB per chunk to 8. |
| [Sealed records](sealed-records.md) | −8.7, −8.7, −6.9% |
| No allocation per socket call, remote envelope or commit | −2.1, +1.2, −0.7%, which is within the noise. Allocations fell from 78 per chunk to 64. |

A byte is now copied four times in user space: out of crypto/tls at the owner, and into each copy's write buffer. A message that a striped link has split is copied once more.

## Memory

With 2,000 streams on one owner and trailing third copies, its RSS was 2.8 to 6.8 GiB. The pool was the first suspect, but each stream kept up to 1 MiB for its
trailing copy, without a bound for the node. All streams now share 512 MiB, which changes nothing up to 512 streams. Three later runs on tmpfs had 1.4, 1.4 and 3.1 GiB, the last
with a starved harness. The owner handed streams off in all three, so they do not show the memory of 2,000 streams, nor this change's own gain.

With 500 streams, the owner's RSS is 190 to 270 MiB until its third copies first trail. It then stays near 450, because the pool keeps its peak for two collections.

## Rejected

| Idea | Measurement |
|---|---|
| `pwritev` from the payloads, without the write buffer | Direct, synced writes of 20 chunks to a disk took 0.24 to 0.25 s/GB per copy, against 0.26 to 0.30 with the copy: pinning small pages takes most of the gain. That is at most 2% of the total, and records would need 2.7% of padding on the resource that runs out first. |
| Huge pages for pooled buffers | `MADV_COLLAPSE` at each new buffer stalled the node for seconds, in one run. Slabs would let one abandoned buffer keep 2 MiB. |
| One index entry per run of chunks | Pebble takes 0.16 s/GB with its compactions, and an earlier build without any entry saved 2%. Every read, scrub and compaction would change. |
| `fstat` in place of the two `stat` calls of a batch | They take about 0.05 s/GB, and only the path shows a file that was replaced. |
| Larger reads of client sockets | Further reads of a chunk take 0.12 s/GB, and a buffer below crypto/tls would add a copy of about the same. |

## Against release 3

With [the tick](ticks.md), three pairs without a disk gave 0.75, 0.77 and 0.76 of release 3's CPU time. [The record of that time](earlier-figures.md#cpu) has the runs with
storage: 1.2 to 1.4 times the streams per core, which misses both the goal of 2 and the minimum of 1.6.

With 500 streams, two of three runs had slow acks near second 13. In a longer run, third copies trailed by 200 MB at second 15, and acks were slow at second 22.
The cause was [BBR's probe of the round trip](bbr-probe.md). Release 3 showed no such peak.

## What remains

This is one profile at 67 streams per node, without a disk.

| Cause | Share |
|---|---|
| AES-GCM, five passes | 22% |
| Socket calls | 17% |
| WebSocket, TLS records, acks and polling of clients; the emulated links' interrupts | 17% |
| Go's scheduler and wake-ups | 15% |
| State machines | 11% |
| Copies in user space | 6% |
| Allocation, collection and page faults | 4% |
| Checksums and unmasking | 3% |
| Pebble | 2% |

Encryption, socket calls, copies and checksums, half of the total, are what the computed floor consists of. Twice release 3's streams per core would need
two thirds of the other half gone. That half has no function above 1%: it is the cost of
running each chunk's code with cold caches, a few chunks per wake-up.
