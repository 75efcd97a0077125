# K1520: a disk whose sync time varies stopped third copies and repair

**Found by** a tester (a model), as a regression from 0.3. With syncs of 50 to 200 ms on one of three disks, 33 to 88% of the acked bytes had no third copy, and the healthy
owner refused 15 of 15 new streams. With 5 to 80 ms, repair copied 0.26 MB/s.

**Causes.**
- A latency counted as the disk's own only if it repeated within 3%, or stayed within 25% for 10 s. Any other was a queue, to which optional traffic yielded for good.
- The queue that a replica reports was its latency less twice the last sync, which for a varying disk is noise that shrinks windows.
- Senders voted a slow disk late because its third copies trailed, and third copies then yielded to that vote. A constant 200 ms sufficed.
- A late node started no repair at all.

**Fix.** The node [measures the latency without optional traffic](../disk-priority.md#a-latency-that-varies), and tolerates its peaks. A disk with slow syncs and no queue ignores the vote.
A node that stays late for 20 s keeps one batch of repair in flight, and the rate of waiting repair grows 32 times as fast between queues.

**Tests.** `TestThirdCopiesKeepUpWhenSyncTimesVary` and `TestRepairKeepsItsRateWhenSyncTimesVary`, on nine distributions. Both of the tester's scripts pass: 1 of 341 MB lacked a third copy, and repair took 11 s.

**Cost.** A measurement stops third copies for 3 s or more, so a node can refuse new sessions for a few seconds after a disk's behavior changes. On a device that optional traffic really fills, it recurs after 4, 16 and 64 s, and then every 2 minutes.
On a shared device with under 15% of spare throughput, the p99 of acks rises from 0.2 s to 0.4 to 0.9 s.

**Open.** If all disks are ten times as slow for 3 s in every 6, third copies trail in about half of the seeds, as before: a phase looks like a queue. So they can if the sync times of all disks drift over seconds. That is part of [K1270](k1270-third-copies-behind-a-standing-queue.md).
