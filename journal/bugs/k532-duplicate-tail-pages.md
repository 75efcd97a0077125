# K532: duplicate pages kept a tail from being copied

**Found by** a tester of fixes (a model), in the simulator; new with the [fix of K202](k202-slow-tail-copy-blocks-reconnect.md). A stream with a tail of
4 MiB on a node with 2 Mbit/s did not resume within 400 s.

**Cause.** The source answered each repeated request with the whole page. The next page queued behind those duplicates, and behind those of a second copy.
It missed its deadline, and the retry queued another.

**Fix.** A repetition asks for an empty reply on the lane of the pages, and the page is requested again only if that reply arrives first. The deadline allows for
two copies; a silent source still fails after 21 s. Never repeating was rejected, because a lost page would cost the whole deadline.

| Resume with 4 MiB: the encoder stays, or changes nodes | Before K202 | With K202 | With this fix |
|---|---|---|---|
| 4 Mbit/s | 13 s, 13 s | 13 s, 23 s | 9 s, 14 s |
| 2 Mbit/s | 52 s, 70 s | Over 400 s | 17 s, 32 s |
| 1.5 Mbit/s | 127 s, over 400 s | Over 400 s | 44 s, 45 s |
| 1 Mbit/s | Over 400 s | Over 400 s | Over 400 s (not traced), 70 s |

On real processes with 1.8 Mbit/s per link, not per node, one run of each took 148 s, 78 s and 29 s.

**Tests.** `TestSlowSourceSendsEachPageOncePerCopy`, `TestCopyFromADeadSourceFailsBeforeItsDeadline`.

**Cost.** A lost page takes one more round trip. A source of an earlier release still sends duplicates.
