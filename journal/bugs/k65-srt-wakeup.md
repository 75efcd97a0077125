# K65: an SRT caller hung after backpressure

**Found by** an independent tester (a model). An unpaced ffmpeg lost up to 363 of 1,800 frames in 15 of 18 uploads, and
exited with 0.

**Cause.** libsrt wakes its sender only when the acknowledged sequence number rises, and does so before it applies that
acknowledgement's window. A caller that had exhausted its window lost that wake-up, and no later acknowledgement rose.

**Fix.** An acknowledgement lags by up to three packets, and each further one rises by one until it has caught up.

**Test.** `TestAcknowledgementsKeepRisingAfterACallerHasExhaustedItsWindow`. **Cost:** the last packets are acknowledged 150
ms later.
