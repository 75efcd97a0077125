# Copying a large recovery tail

## Problem

When one disk of a two-copy segment is lost, the whole segment is its tail. The takeover read all of
it and sent it at once. 98 MiB overflowed the send queue, and 50 MiB at 100 Mbit/s exceeded the 3 s
lag limit. Each retry, each reader and each lease expiry then began again at zero, because the new
segment's ID is its epoch and any `Prepare` takes the epoch away.

## Options

| Option | Verdict |
|---|---|
| Commit the copy in pieces, one record each | Not built. The old segment would appear in two descriptors. |
| Extend the old replicas in place | Not built. It breaks S1. |
| Send the durable offset as a watermark, so that replicas free their memory | Unsafe. Readers cache pushed chunks by stream, and a later recovery may drop that tail. The writer and the replicas free durable chunks without committing them. |
| Keep competitors from preparing | Impossible for a `Hello`, whose `Prepare` is its first step. |
| Let the copy survive a higher epoch, and let the source replica admit one copier | Chosen. |

A later epoch may list the copy if its `Prepare` finds the same open segment: no record that abandons
the copy can have been chosen then. It lists it as sealed, and opens a further segment for the encoder.

## Measurements

Three processes, disks in memory, on a shared machine; one run each. The time runs from ready nodes
to a status that covers the tail.

| Tail | Before | After | Copies started |
|---|---|---|---|
| 90 MiB | 0.6 s, 166 to 175 MB resident | 1.0 s, 119 to 136 MB | 1 |
| 120 MiB | not run | 1.3 s, 128 to 142 MB | 1 |
| 50 MiB at 100 Mbit/s | never | 4.5 s; the link needs 4.2 | 1 |
| 10 streams of 20 MiB at 100 Mbit/s | not run | 17.1 s; the link needs 16.8 | 10 |
| 67 streams of 2 MiB | not run | 11.5 s; 11.2 | 67 |
| 40 streams of 6 MiB | not run | 20.8 s; 20.1 | 40 |

## Wrong guesses

- The first version admitted four tails above 8 MiB per replica, and any number of smaller ones. The
  last row was then still stuck after 70 s. Admission by bytes, from 512 KiB on, made that 29.5 s
  with 58 copies.
- Tails below 8 MiB still had no single copier, and ended with their encoder's connection. Two seeds in
  20,000 then restarted a tail of 2.3 and of 6 MiB forever. One threshold of 512 KiB now decides all three.
- A page's timeout first doubled up to 24 s. With pages of 100 bytes, one seed in 10,000 then had a
  request without a reply after 40 s. The timeouts now add up to 21 s.
