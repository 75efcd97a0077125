# K1021: Chromium's own player skips every fourth segment of 1 s (open)

**Found by** a developer (a model), in the control run for [K580](k580-date-steps-skip-a-segment.md). With a keyframe interval of 1 s and no fault, it showed about 1,220 of
1,650 frames, also with 39bfb1f. hls.js showed all.

**Cause.** The default target duration is 4 s, so a reload brings four segments. If its queue is empty, Chromium keeps only the last three (`SkipEarlySegmentsForLiveStream`).

**Workaround.** With `target_duration` 1 or 2 it showed every frame.

**Why it is open.** The default is documented, and a lower one would rise more often ([K43](k43-rfc-8216-departures.md)). Longer segments would renumber stored streams.

**Test.** `TestKnownIssueDefaultTargetDurationSpansOverThreeSegments`.
