# K1523: pauses at a full buffer shifted a browser's tracks against each other

**Found by** a tester (a model). After 25 pauses at 10 frames per second the audio led by 1.2 s. A camera without frames during a pause stayed late by that whole pause, as in 0.4.

**Cause.** Each of Mediabunny's sources subtracted the intervals of the samples that it had dropped, which differ among tracks.

**Fix.** The sources are never paused. `TrackCapture` drops the samples, and all tracks subtract one sum of pauses. The tester's scripts now measure at most 31 ms.

**Test.** "every track omits the same pauses, whatever its samples".
