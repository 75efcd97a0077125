# K1624: a live reader ran into the next broadcast

**Found by** a tester (a model), with a live-first session that had bytes only in its live log when the stream was ended.

**Cause.** A reader names its broadcast by an offset. One without a byte in the stream is not in the history, and starts where the next does.

**Fix.** The entry of a closed live log says whether an end or a timeout preceded the next session. A reader that comes from that log stops there.

**Test.** `TestLiveReaderStopsAtTheEndOfASessionWithoutAnAck`. **Cost.** Two bytes per closed log. A node of 0.4 drops them, so the bug remains until the upgrade is complete.
