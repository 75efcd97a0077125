# K1605: pictures after a pause of the video were late by its length

**Found by** a tester (a model). After a pause of 24 s, two pictures were presented 24 s after the end of the stream.

**Cause.** The clock restarted at each flagged chunk, so it took the returning video for a new track, and moved its old decode times up to the audio.
The presentation delay, which spans the pause, was then added again. A pause of all tracks, which the clock removes, had the same effect.

**Fix.** The clock restarts only with a session. A picture whose presentation time jumps waits for the decode times, and loses what the clock removes from those.

**Tests.** `TestPicturesAfterAVideoPauseKeepTheirTimes`, `TestPauseOfAllTracksIsRemovedFromThePresentationTimesOfBFrames`.

**Wrong guess.** The restarts had also hidden that a demultiplexer which starts in an audio pause misdates the audio that ffmpeg has held. `TestFramesDoNotDependOnTheStartingKeyframe` now has that case.
