# K131: a reader stayed on a slow source

**Found by** an independent tester (a model): with one link at a third of the bitrate, reads were 6 to 18 s late beside two healthy replicas.

**Cause.** Only a silent source was replaced, and every late push counted as a sign of life.

**Fix.** Each second a follower asks another replica for its watermark. A source that has not pushed that within 0.8 s is avoided for
15 s, for fetches too. That includes the node's own trailing copy. The last remaining source is kept: if the node's own link is the
cause, each change only repeats chunks. Rejected: timestamps in pushes, which need a new format and equal clocks.

**Test.** `TestFollowerReplacesASourceThatIsSlowButNotSilent`. **Cost:** one small request per second for each followed stream and site.
