# K70: an interrupt with a full buffer dropped the end of a closed pipe

**Found by:** an independent tester (a model).

**Symptom:** The encoder closed its pipe during an outage, SIGINT followed, and the 50 kB in the pipe were lost.

**Cause:** The 2 s that the input gets after an interrupt included the time that the copy was blocked by the buffer.

**Fix:** Only waits for input count. An input that never makes the reader wait is cut 16 MiB after those 2 s.

**Tests:** `TestInterruptWithAFullBufferKeepsTheEndOfAClosedInput`, `TestInterruptEndsAnEndlessOrSilentInput`.

**Cost:** An interrupted file sends up to 16 MiB more.
