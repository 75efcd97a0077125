# K86: a pipe restarted on its spool had no discontinuity

**Found by:** an independent tester (a model).

**Symptom:** HLS had a step of -7.47 s without a tag, a segment of 1 ms, and dates 10 s early.

**Cause:** The node flags only the first chunk of a session, and the spool resumed the old one.

**Fix:** `mpegts.Writer` flags its first chunk if that has an MPEG-TS packet. A repeated file (K79) skips that chunk,
and so continues without a flag.

**Tests:** `TestPipeThatRestartsOnItsSpoolIsADiscontinuity`.

**Cost:** A pipe that continues at the exact byte gets a needless discontinuity.
