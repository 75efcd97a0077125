# K1922: `baton forward` could succeed after a failed read

**Found by** a tester (a model), by reading. No run of the program showed it.

**Cause.** The senders end when the read fails, and then cancelled the context. If they were first, `forward.Run` took the failure for a stop by the user.

**Fix.** They cancel it only if each has failed.

**Test.** `TestRunReportsAFailedReadIfItsSendersEndFirst`.

**Cost.** None.
