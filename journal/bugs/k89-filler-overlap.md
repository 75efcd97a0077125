# K89: filler overlapped a delayed track

**Found by** an independent tester (a model): with video 1.5 s behind its audio, decode times stepped back by 0.36 s.

**Cause.** Filler covered the times of a segment that lacked a track, although a neighbor stored frames for those times.

**Fix.** Filler ends before the track's next stored frame, and silence starts after the previous one. Where no time is left before a
delayed track, the filler is compressed, not omitted: a browser needs both tracks in the first segment that it loads.

**Test.** `TestFillerPrecedesADelayedTrack`. **Cost:** such a segment reads up to 12 s of its neighbors.
