# K1435: a node reports a lost disk after read errors and a long outage (open)

**Found by** the simulator, in seed 106813 at 31140df9.

**Cause.** Not fully traced. From 426 s into the run, while a shard has no majority, the node requests an audit every second. That fits an overflow of its list of
256 damaged copies, which counts as a lost disk. The simulator does not count injected read errors as damage, so its check may be what is wrong.

**Test.** None but that seed.
