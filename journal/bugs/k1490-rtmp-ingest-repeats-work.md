# K1490: RTMP ingest parsed 64 KiB again for each small message

**Found by** a tester (a model). After a message with 1,000 PPSs and no slice, 3 MB of delimiters on each of eight connections kept two CPUs busy long after they had closed. Other acks took 0.15 s, and the node did not exit after SIGTERM. The agent did the same.

**Cause.** `flv.nalConverter` split, stored and encoded all units that wait for a slice again for each message without one. It also parsed a deferred sequence header again for each frame.

**Fix.** A message only appends its own units, and a sequence header is parsed once. The messages that a socket has buffered are still stored after a close or in a shutdown, as a drain requires, but now in linear time.

**Tests.** `TestWorkIsLinearInOddRTMPMessages` bounds the CPU time and the allocations of each kind of small message after each kind of large one.

**Cost.** None.
