# K816: the example backend reported finished jobs as failed

**Found by** an independent tester (a model). After an idle agent's broadcast timed out, both files were written, and both jobs logged `incomplete`.

**Cause.** A reader ends with that error after the last byte of such a broadcast. The example took it for a failure.

**Fix.** It reports the file as written and incomplete. That `ended_at` is the time of the interruption, not of the last frame, is as documented.

**Test.** `TestExampleBackendFinishesItsJobsAfterABroadcastTimeout`. **Cost:** none.
