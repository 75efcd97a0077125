# K1452: a reconnect from another address moved the backlog out of the stream

**Found by** a tester (a model). Behind a slow link, 96 of 200 frames entered the stream, against about 190 in 21b13ca5. The rest was in a remainder, which no player or follower reads.

**Cause.** With remainders, the wait for a busy link ([K290](k290-absent-backlog.md)) seemed unnecessary, and was deleted.

**Fix.** The wait and its tests are restored. A remainder keeps the input after a wrong guess. **Cost.** That of [K50](k50-slow-direct-takeover.md), as in 21b13ca5.
