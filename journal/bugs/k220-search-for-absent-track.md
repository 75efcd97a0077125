# K220: every one-track segment searched all connections

**Found by** an independent tester (a model), as a regression of the fix of K88: after 40 reconnects without audio, a distant node took 17 s for its first segment and 4 s for each further one.

**Cause.** The search for a track that never existed visited the timelines one after another, and did not cache that result.

**Fix.** The absence of a track from a finished timeline is cached. A search visits 32 timelines at once, and reads only the last segment
of one whose tables lack the track. Rejected: a time limit, with which the tracks of a segment would depend on the node's load.

**Test.** `TestSearchForAnAbsentTrackTakesNoRoundTripPerConnection`. **Cost:** a node reads one segment of each of those connections once. The case now takes 1.7 s and then 0.2 s.
