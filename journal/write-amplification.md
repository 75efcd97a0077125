# Disk writes under retention

Ingest alone writes 3.02 disk bytes per acked byte. With retention it wrote 6 to 18, and 7.6 in the soak.

The first guess was compaction of chunk files. But that copies fewer bytes than it frees, so it can
at most double the writes. Separate counters showed a second, larger cause in the index.

1. **Index.** Deletions ran in rounds 20 ms apart, and each round flushed the index. A flush spans the
   keys of all streams, and Pebble merges level 0 after two flushes, so every second round rewrote the
   whole base level. One node of the soak made 759 flushes of an 11 MB index in its first 4 minutes.
2. **Compaction.** A file was compacted as soon as half of it was dead, and again at each further half.
   Its other segments were as old, and expired seconds later.

## Options

200 streams of 200 kbps that drop every 20 s, retention of 60 s, five nodes, 300 s. One run each, all
five at the same time; the figures are counters, per acked byte. Records and padding are 3.25.

| Option | Compaction | Index and registers | Total |
|---|---|---|---|
| Before | 2.14 | 5.49 | 10.88 |
| A: a base level of 4 MiB instead of 64, merged after 6 flushes | 2.15 | 1.72 | 7.12 |
| B: rounds 2.5 s apart | 0.81 | 0.53 | 4.59 |
| C: compaction 10 minutes after a file's last deletion | 0 | 6.06 | 9.31 |
| A, B and C (chosen) | 0 | 0.20 | 3.45 |

B delays each deletion by up to 2.5 s. Repair therefore frees its slot before the deletion; with 8
slots it would otherwise delete 3 copies per second.

C keeps dead bytes for longer, though only those that holes cannot free. They are limited to an eighth
of the free space above the full threshold, so a nearly full disk compacts at once, as before.
A restart starts the 10 minutes again.

Not built: telling the store when each segment expires. It cannot know of archiving or of a size
limit in advance, and the time since the last deletion predicts both.

With all three, `large/soak.yaml` wrote 3.18 bytes per acked byte: 0 by compaction, and 0.11 to the
index and the registers. Its five nodes held 12.8 to 13.7 GB (medians of 5 minutes, after the first).
