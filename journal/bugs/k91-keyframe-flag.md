# K91: RTMP's keyframe flag alone started a segment

**Found by** an independent tester (a model). With the flag on every frame, 15 of 16 segments began at a P frame.

**Cause.** The remuxer added an SPS and `random_access_indicator` for the flag, and the chunker took these for two
independent indications.

**Fix.** The flag counts only on an intra slice. IDR frames and recovery points need no flag, as before.

**Test.** `TestKeyframeFlagCountsOnlyOnAnIntraSlice`. **Cost:** none.
