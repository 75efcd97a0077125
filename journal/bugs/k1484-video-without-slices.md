# K1484: video without slices took quadratic time that nothing could cancel

**Found by** a tester (a model). 20,000 PES packets of filler and 32 abandoned thumbnail requests kept both CPUs busy. With one RTMP reader, the node did not exit after SIGTERM.

**Cause.** Data without a slice was copied and split again for each PES packet, up to 8 MiB, and no loop checked a context.

**Fix.** Only the new bytes are searched for a slice, and at most 256 KiB wait for one. The context is checked before each chunk and frame.

**Tests.** `TestWorkIsLinearInOddStreams` with "video without slices", `TestMP4WorkStopsAtTheFirstRefusedStep`.

**Cost.** None.
