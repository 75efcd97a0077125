# K84: HLS omitted all video after an SRT reconnect

**Found by** an independent tester (a model). With SPS and PPS sent once, the replay had 152 of 599 stored frames.

**Cause.** A connection flagged no keyframe until it had seen the parameter sets itself.

**Fix.** If an SRT connection appends to an unfinished broadcast, directly or in the agent, its keyframes are flagged, and
HLS adds the earlier sets. Flagging them always would start a first connection's playlist with segments that cannot be
decoded.

**Test.** `TestConnectionWithoutParameterSetsGetsThoseOfTheOneBefore`. **Cost:** none.
