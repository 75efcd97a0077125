# K1021: Chromium's own player skips every fourth segment of 1 s

**Found by** a developer (a model), in the control run for [K580](k580-date-steps-skip-a-segment.md). With a keyframe interval of 1 s and no fault, it showed about 1,220 of
1,650 frames, also with 39bfb1f. hls.js showed all.

**Cause.** The default target duration is 4 s, so a reload brings four segments. If its queue is empty, Chromium keeps only the last three (`SkipEarlySegmentsForLiveStream`).

**Fix.** The default is 2 s while the longest segment is below 1.4 s; three longer ones cover 4 s. In 14 s of a live stream, the player then showed 411 frames without a stall, against 321 with 3.25 s of stalls.
Rejected: a default of 2 s for all, which would rise more often ([K43](k43-rfc-8216-departures.md)), and longer segments, which would renumber stored streams.

**Test.** `TestDefaultTargetDurationSpansAtMostThreeSegments`. **Cost:** the target changes when a stream of short segments gets a longer one.
