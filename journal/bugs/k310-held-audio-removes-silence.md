# K310: an audio pause in MPEG-TS got no silence

**Found by** an independent tester (a model), as a regression of the fix of K89: hls.js stalled for good in 7 of 8 recordings whose audio paused or stopped.

**Cause.** The muxer of ffmpeg holds the last PES packet before a pause until the pause ends. Filler had to precede that packet, and so had no duration.

**Fix.** After earlier audio of the timeline, under 0.9 s of audio that a pause or the end follows sets no limit.
Rejected: limiting filler only at the start of a timeline, which would let it overlap audio that falls behind later.

**Test.** `TestAudioThatIsHeldDuringAPauseLeavesItsSilence`. The held packet is [omitted](k90-timestamp-steps.md).
