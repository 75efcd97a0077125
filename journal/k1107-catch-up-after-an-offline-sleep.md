# K1107: a catch-up after an offline sleep moved its correction to a later chunk

**Found by** an independent tester (a model). A publisher woke after 20 s without an uplink, and its first frames were 1.8 s late. The next 2 to 12 s of video were dated before the sleep.

**Cause.** A gain of 1 s withdrew the whole pause, and the remaining lag counted as a new pause at the current chunk.

**Fix.** While over 2 s of the lag remain, the pause keeps its chunk and only gets shorter.

**Test.** `TestCatchUpAfterAnOfflineSleepKeepsItsCorrection`.

**Cost.** An input that stalled and is still catching up when the uplink returns has its earlier chunks dated late by the remaining lag, as in [K803](k803-sealed-segment-keeps-a-delay.md).
