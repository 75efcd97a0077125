# K2071: one keyframe that was 30 s behind made a segment of 31 s

**Found by** a tester (a model). The segment of `live.m3u8` also had an assumed stereo format in place of its mono audio.

**Cause.** The keyframe started a session. Until audio arrives, the clock has one track, which may pause for 60 s, so it kept the step to the second picture.

**Fix.** If the program declares audio and none has arrived, a first step above 10 s moves the first picture to the second, unless the time of receipt shows a pause.
The previous session would be better evidence, but a node that starts at the discontinuity lacks it.
The timestamps of the chunks keep the step, and would raise the target duration for a minute. Ingest therefore makes the next keyframe a discontinuity if the first audio finds a segment of over 10 s.

**Test.** `llhls.TestPicturesWithWrongTimesExtendNoSegment`.

**Cost.** In a file whose audio starts late, a first picture that really lasts over 10 s is shortened. Audio that starts over 10 s into the first segment adds a discontinuity, as later audio does.

**Open.** A step of up to 10 s remains a pause.
