# K1626: a listed duration included an outage

**Found by** a tester (a model). A broadcast of 9 s whose backlog arrived after an outage was listed with 34 s, and its middle third had no frame.

**Cause.** `started_at` was the time of the first chunk, but `ended_at` that of the end's commit.

**Fix.** `ended_at` is 1 ms after the time of the last chunk, so a read between the two has every chunk. Events keep the time of their commit.

**Test.** `TestListedDurationExcludesAnOutageAfterTheLastFrame`. **Cost.** None. Broadcasts that an earlier release ended keep their times.
