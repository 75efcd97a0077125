# K202: a slow node's tail copy blocks a reconnect elsewhere

Open, and also in 39bfb1f. **Found by** an independent tester (a model). A node with 2 Mbit/s began to copy a tail of 0.6 to 1.2 MB, for an
abandoned `Hello` or a status request. The reconnect on a healthy node then took 10 to over 60 s, and 0.3 s without that copy.

**Cause.** `reserveTail` admits one copy of a tail above 512 KiB, and renews it however slow it is. An abandoned takeover continues its copy.

**Not tried**, for lack of time: let an encoder's takeover copy a tail of a few pages concurrently, or preempt a copy that has no encoder.

**Workaround.** Stop the slow node.

`e2e/knownissues/testdata/handoff/k202_abandoned_tail_copy_blocks_reconnect.py` shows what remains.
