# K1435: a node reports a lost disk after read errors and a long outage (open)

**Found by** the simulator, in seed 106813 at 31140df9.

**Cause.** The node's list of 256 damaged copies overflows, which counts as a lost disk. Seed 940000029713 fits that: it failed once repair had met 255 segments that the node could not copy,
during two minutes of read errors. A node cannot tell those from damage, and the simulator does not count them as damage, so its check may be what is wrong.

**Test.** None but that seed.
