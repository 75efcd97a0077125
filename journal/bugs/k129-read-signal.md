# K129: `baton read` ignored a signal while its pipe was full

**Found by:** an independent tester (a model).

**Symptom:** After SIGTERM it kept running for as long as its consumer did not read.

**Cause:** The signal only closed the Reader, while the copy was blocked in a write.

**Fix:** The copy runs on its own goroutine, and is abandoned 1 s after the signal.

**Tests:** `TestInterruptEndsAReadWhoseOutputIsBlocked`.

**Cost:** None.
