# K125: a Reader that polled with a short deadline never reconnected

**Found by:** an independent tester (a model).

**Symptom:** `ReadChunk` in a loop with a deadline of 250 ms returned only deadline errors, long after the stream had
ended.

**Cause:** Each deadline closed the link and counted as a failure. The retry delay then exceeded the deadline.

**Fix:** The deadline ends only the wait. The receive goes on, and the next call takes its result.

**Other options:** Not counting the deadline as a failure still closes the link, so a deadline below four round trips
never gets a chunk.

**Tests:** `TestReaderCanPollWithADeadlineBelowTheRoundTrip`.

**Cost:** One goroutine per call with a context. The callbacks may run between calls.
